package system

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// ring runs nodes that follow one stored version, each hearing its two neighbours on either side in three regions.
type ring struct {
	stored, reads atomic.Int64
	known, told   []atomic.Int64
}

func runRing(t *testing.T, nodes int) *ring {
	r := &ring{known: make([]atomic.Int64, nodes), told: make([]atomic.Int64, nodes)}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range nodes {
		pace := Pace{Nodes: func() int { return nodes }, Current: func() bool {
			r.told[i].Store(r.known[i].Load())
			for step := -6; step <= 6; step++ {
				if r.told[(i+step+nodes)%nodes].Load() > r.known[i].Load() {
					return false
				}
			}
			return true
		}}
		running.Go(func() {
			Repeat(t.Context(), slog.New(slog.DiscardHandler), "", time.Second, pace.Limit(func(context.Context) error {
				r.reads.Add(1)
				r.known[i].Store(r.stored.Load())
				return nil
			}))
		})
	}
	return r
}

func TestNewsIsQuickAndReadsDoNotGrowWithTheCluster(t *testing.T) {
	for _, nodes := range []int{30, 100, 300, 1000} {
		synctest.Test(t, func(t *testing.T) {
			r := runRing(t, nodes)
			time.Sleep(time.Minute)
			r.reads.Store(0)
			time.Sleep(time.Minute)
			rate := r.reads.Load() / 60
			r.stored.Store(1)
			began := time.Now()
			for i := range r.known {
				for r.known[i].Load() == 0 {
					time.Sleep(100 * time.Millisecond)
				}
			}
			t.Logf("%d nodes read %d times a second, and all have a change after %v", nodes, rate, time.Since(began))
			if rate > 55 || time.Since(began) > 9*time.Second {
				t.Fail()
			}
		})
	}
}

func TestAReadThatFailedIsNeitherTakenForASuccessNorRepeatedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads, current := 0, true
		pace := Pace{Nodes: func() int { return 1000 }, Current: func() bool { return current }}
		read := pace.Limit(func(context.Context) error {
			if reads++; reads == 1 {
				return errors.New("the range is down")
			}
			return nil
		})
		for _, current = range []bool{true, true, false} {
			if err := read(t.Context()); err == nil || reads != 1 {
				t.Fatalf("after %d reads, a call gave %v", reads, err)
			}
		}
		time.Sleep(2 * pace.Spacing())
		if err := read(t.Context()); err != nil || reads != 2 {
			t.Errorf("after %d reads and a pause, a call gave %v", reads, err)
		}
		if current = true; read(t.Context()) != nil || reads != 2 {
			t.Error("the success that followed does not stand")
		}
	})
}
