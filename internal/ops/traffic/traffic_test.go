package traffic

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func TestTheHottestCallerAndGroupStandOutOfASmallSampleAndAreThenForgotten(t *testing.T) {
	began := time.Now()
	m := NewMeter(began)
	hot := &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("east/{7}/balance")}}}}}}
	const each = 100_000
	for i := range each {
		cold := &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: fmt.Append(nil, i)}}}}}}
		m.Observe(&auth.Caller{Name: fmt.Sprint("cold", i%50), Addr: "10.0.0.1:1"}, cold)
		m.Observe(&auth.Caller{Name: "hot", Addr: fmt.Sprint("10.0.0.2:", i%9)}, hot)
	}
	top := m.Top(began.Add(2*time.Second), 3)
	caller, group := top.Callers[0], top.Groups[0]
	// The estimate's standard deviation is under 6%.
	if caller.Caller != "hot" || caller.Host != "10.0.0.2" || string(group.Group) != "east/{7}" || group.Reads != 0 || math.Abs(group.Writes/(each/2)-1) > 0.4 {
		t.Errorf("the hottest are %v and %v", caller, group)
	}
	if m.current.samples > 3000 {
		t.Errorf("it took %d samples", m.current.samples)
	}
	m.Turn(began.Add(Window))
	for range 2 * each {
		m.Observe(auth.Unknown, hot)
	}
	if m.current.samples < wanted/3 || m.current.samples > 4*wanted {
		t.Errorf("at a steady load it took %d samples", m.current.samples)
	}
	m.Turn(began.Add(2 * Window))
	m.Turn(began.Add(3 * Window))
	if top := m.Top(began.Add(3*Window), 3); len(top.Callers)+len(top.Groups) > 0 {
		t.Errorf("two windows later it has %v", top)
	}
}
