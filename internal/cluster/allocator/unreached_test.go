package allocator

import (
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// cutOff is a store that does not hear one node, though that reports to the liveness range.
type cutOff struct {
	fakeStore
	from ranges.NodeID
}

func (s cutOff) mark(r stats.Report) stats.Report {
	for i := range r.Followers {
		if f := &r.Followers[i]; f.Replica.Node == s.from {
			f.Healthy, f.CaughtUp = false, false
		}
	}
	return r
}

func (s cutOff) Report(id ranges.ID, done func(stats.Report, bool)) {
	s.fakeStore.Report(id, func(r stats.Report, ok bool) { done(s.mark(r), ok) })
}

func (s cutOff) Survey(done func([]stats.Report)) {
	s.fakeStore.Survey(func(reports []stats.Report) {
		for i := range reports {
			reports[i] = s.mark(reports[i])
		}
		done(reports)
	})
}

func TestRepairsGoElsewhereIfTheHolderCannotReachTheHeir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(9)
		w.join(0)
		w.node(4).ReplacedBy = 10
		f := newFake(w)
		for range 100 {
			f.acquire("1 4 2 5 3")
		}
		cfg := f.config()
		cfg.Store = cutOff{fakeStore{f}, 10}
		f.run(t, cfg)
		time.Sleep(4 * unfitTimeout)
		for id := ranges.ID(1); id <= 100; id++ {
			if got := f.nodes(id); got != "[1 2 5 3 7]" {
				t.Fatalf("range %d is on %s", id, got)
			}
		}
	})
}
