package system

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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

func TestAReadThatFailedDoesNotStand(t *testing.T) {
	var outcomes []bool
	read := Pace{Nodes: func() int { return 1e6 }, Current: func() bool { return true }}.Limit(func(context.Context) error {
		if outcomes = append(outcomes, len(outcomes) > 0); len(outcomes) == 1 {
			return errors.New("the range is down")
		}
		return nil
	})
	for range 3 {
		_ = read(t.Context())
	}
	if !slices.Equal(outcomes, []bool{false, true}) {
		t.Errorf("three calls made the reads %v", outcomes)
	}
}
