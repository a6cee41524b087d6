package state

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
)

const (
	// maxLittered bounds the spans that wait for a sweep. The cheapest is forgotten first.
	maxLittered = 64
	// minSweep is the least waste that is worth a flush and a compaction.
	minSweep = 20 * time.Millisecond
)

// waste estimates, in nanoseconds, what a request spent on deleted keys.
func waste(w admission.Work) int { return 100*w.DeletedKeys + w.DeletedBytes/2 }

// sweeps lists the spans in which requests have been stepping over deleted keys. Pebble drops
// those only when new writes push a compaction through them, which may be never.
type sweeps struct {
	mu    sync.Mutex
	spans []littered
	// price is how long the last sweep took. The next waits until as much time has been
	// wasted, so sweeping never costs more than the requests that it saves were costing.
	price time.Duration
}

type littered struct {
	extent
	wasted time.Duration
}

func (s *sweeps) note(x extent, nanos int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.spans, func(l littered) bool { return bytes.Compare(l.lo, x.hi) < 0 && bytes.Compare(x.lo, l.hi) < 0 })
	if i < 0 {
		if len(s.spans) == maxLittered {
			s.sort()
			s.spans = s.spans[:maxLittered-1]
		}
		i, s.spans = len(s.spans), append(s.spans, littered{})
	}
	l := &s.spans[i]
	if l.lo == nil || bytes.Compare(x.lo, l.lo) < 0 {
		l.lo = bytes.Clone(x.lo)
	}
	if bytes.Compare(x.hi, l.hi) > 0 {
		l.hi = bytes.Clone(x.hi)
	}
	l.wasted += time.Duration(nanos)
}

// sort puts the costliest span first.
func (s *sweeps) sort() {
	slices.SortFunc(s.spans, func(a, b littered) int { return cmp.Compare(b.wasted, a.wasted) })
}

// due returns the span that is worth a sweep, if any is.
func (s *sweeps) due() (x extent, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sort(); len(s.spans) == 0 || s.spans[0].wasted < max(s.price, minSweep) {
		// A price that never fell would keep one slow sweep from ever being followed by another.
		s.price -= s.price / 64
		return x, false
	}
	return s.spans[0].extent, true
}

// swept also forgets what was wasted in x while its sweep was running.
func (s *sweeps) swept(x extent, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.price, s.spans = took, slices.DeleteFunc(s.spans, func(l littered) bool { return l.contains(x.lo) })
}

// Sweep compacts the span whose deleted keys have cost requests the most, if they have cost
// enough. It should be called several times a second.
func (e *Engine) Sweep(ctx context.Context) error {
	x, ok := e.sweeps.due()
	if !ok {
		return nil
	}
	began := time.Now()
	err := e.db.Compact(ctx, x.lo, x.hi, false)
	e.sweeps.swept(x, time.Since(began))
	return err
}
