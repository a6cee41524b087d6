package scrub

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	// paceStep is how much is read between pauses.
	paceStep = 1 << 20
	// retryPause follows a failure that is not damage, such as a shortage of file descriptors.
	retryPause = time.Minute
)

func totalBytes(tables []state.Table) (total int64) {
	for _, t := range tables {
		total += t.Bytes
	}
	return total
}

// between returns the tables that are numbered above after, and up to last.
func between(tables []state.Table, after, last uint64) []state.Table {
	return slices.DeleteFunc(slices.Clone(tables), func(t state.Table) bool { return t.Number <= after || t.Number > last })
}

// scrubTables makes one pass after another.
func (s *Scrubber) scrubTables(ctx context.Context) {
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		pause = retryPause
		if err := s.continuePass(ctx); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("the scrub cannot read a table, and will try again", "error", err)
		}
	}
}

// continuePass finishes the present pass, or makes a new one if that is due.
func (s *Scrubber) continuePass(ctx context.Context) error {
	all, err := s.cfg.Engine.Tables(nil)
	if err != nil || len(all) == 0 {
		return err
	}
	s.mu.Lock()
	p, now := &s.place, s.cfg.Now()
	if p.Through >= p.Last && rested(p.Began, now, rest) {
		p.Began, p.Through, p.Last, p.Covered = now, 0, all[len(all)-1].Number, cmp.Or(p.Covered, now)
	}
	left := between(all, p.Through, p.Last)
	s.mu.Unlock()

	if len(left) > 0 {
		if _, err := s.cfg.Engine.CheckManifest(ctx); err != nil {
			return err
		}
	}
	total, toDo := totalBytes(all), totalBytes(left)
	limiter := rate.NewLimiter(rate.Limit(max(float64(total)/passTime.Seconds(), slowestRate)), paceStep)
	for _, t := range left {
		s.mu.Lock()
		s.share = 1 - float64(toDo)/float64(total)
		s.mu.Unlock()
		if _, err := s.checkTable(ctx, t, limiter); err != nil {
			return err
		}
		toDo -= t.Bytes
		s.mu.Lock()
		p.Through = t.Number
		s.mu.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p.Through, p.Covered, s.share = p.Last, p.Began, 1
	return nil
}

func (s *Scrubber) checkTable(ctx context.Context, t state.Table, limiter *rate.Limiter) (bad int, err error) {
	unpaid, pacer := 0, s.cfg.Admission.NewPacer()
	pay := func(bytes int) error {
		unpaid -= bytes
		s.mu.Lock()
		s.counted.Bytes += uint64(bytes)
		s.mu.Unlock()
		return cmp.Or(limiter.WaitN(ctx, bytes), pacer.Yield(ctx))
	}
	bad, err = s.cfg.Engine.CheckTable(t.Number, func(bytes int) (err error) {
		for unpaid += bytes; unpaid >= paceStep && err == nil; {
			err = pay(paceStep)
		}
		return err
	})
	if err == nil {
		err = pay(unpaid)
	}
	return bad, err
}
