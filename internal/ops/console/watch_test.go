package console

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

// twoNodes serves 20 ranges, half on each node.
type twoNodes struct {
	watch
	paused atomic.Bool
	calls  atomic.Int64
}

func newTwoNodes(t *testing.T) *twoNodes {
	c := new(twoNodes)
	c.ctx = t.Context()
	c.pulses = func(_ context.Context, pulseTimeout time.Duration) []admin.NodePulse {
		c.calls.Add(1)
		pulse := &api.PulseResponse{Vitals: &api.NodeVitals{Leases: 11}, System: 1, Away: 2}
		nodes := []admin.NodePulse{{Node: membership.Node{ID: 1}, Pulse: pulse}, {Node: membership.Node{ID: 2}, Pulse: pulse}}
		if c.paused.Load() {
			time.Sleep(pulseTimeout)
			nodes[1].Pulse, nodes[1].Silence = nil, "paused"
		}
		return nodes
	}
	c.survey = func(context.Context) (*api.StatusResponse, error) {
		c.calls.Add(1)
		if c.paused.Load() {
			return &api.StatusResponse{User: &api.RangeCounts{Total: 10}}, nil
		}
		return &api.StatusResponse{User: &api.RangeCounts{Total: 20}}, nil
	}
	return c
}

func TestASilentNodeLeavesNoHoleInTheSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTwoNodes(t)
		c.look()
		time.Sleep(time.Second + pulseEvery/2)
		c.paused.Store(true)
		time.Sleep(1200 * time.Millisecond)
		if c.silent(1) != nil || c.silent(2) == nil {
			t.Errorf("silent gives %v and %v, want only node 2 to be skipped", c.silent(1), c.silent(2))
		}
		c.paused.Store(false)
		time.Sleep(time.Second)

		samples, down := c.look().samples, 0
		for i, s := range samples[1:] {
			home, away := uint64(16), uint64(4)
			if slices.Equal(s.Down, []ranges.NodeID{2}) {
				home, away, down = 8, 2, down+1
			}
			if s.At-samples[i].At != pulseEvery.Milliseconds() || s.Home != home || s.Away != away || s.Of != 20 {
				t.Errorf("%+v follows %+v", s, samples[i])
			}
		}
		if down != 12 {
			t.Errorf("%d samples show a pause of 1.2 s", down)
		}
	})
}

func TestNodesAreAskedOnlyWhileSomebodyLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTwoNodes(t)
		asked := func(during func()) int64 {
			before := c.calls.Load()
			during()
			synctest.Wait()
			return c.calls.Load() - before
		}
		idle := func() { time.Sleep(time.Hour) }
		if n := asked(idle); n != 0 {
			t.Errorf("%d calls before the first look", n)
		}
		const seconds = 300
		crowd := func() {
			for range 50 * seconds {
				c.look()
				time.Sleep(time.Second / 50)
			}
		}
		for range 2 {
			if n := asked(crowd); n < 10*seconds || n > 12*seconds {
				t.Errorf("%d calls a second, want ten pulses and a survey for any number of readers", n/seconds)
			}
			if n := len(c.look().samples); n != maxSamples {
				t.Errorf("%d samples are kept, want %d", n, maxSamples)
			}
			time.Sleep(linger + time.Second)
			if n := asked(idle); n != 0 {
				t.Errorf("%d calls after the last reader had gone", n)
			}
		}
	})
}
