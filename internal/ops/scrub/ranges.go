package scrub

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// minGap spaces the comparisons of small ranges.
	minGap = time.Second
	// idlePause is how soon the node looks again when no range is due.
	idlePause = 10 * time.Second
	// recheckEvery is how often a range is compared while its replicas differ, and so how long
	// the alarm outlasts the repair.
	recheckEvery = 5 * time.Second
	// compareTimeout allows for a large range that waits behind others on a busy follower.
	compareTimeout = 2 * time.Minute
)

// scrubRanges compares the ranges that the node holds, one at a time, and the one that has
// waited longest first. A lease that has just come here counts as the longest, so a range
// cannot escape by moving between nodes.
func (s *Scrubber) scrubRanges(ctx context.Context) {
	var (
		due      []*ranges.Descriptor
		held     int
		listedAt time.Time
	)
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		// Each list takes a pass over every replica, which costs far more than comparing a small range.
		if len(due) == 0 || time.Since(listedAt) >= idlePause {
			due, held = s.dueRanges()
			listedAt = time.Now()
		}
		if pause = idlePause; len(due) == 0 {
			continue
		}
		desc := due[0]
		due = due[1:]
		began := time.Now()
		if _, err := s.compare(ctx, desc.ID); err != nil {
			s.cfg.Logger.Debug("a comparison of replicas failed", "range", desc.ID, "error", err)
		}
		// Where damage hides the size, the range gets the longest gap.
		gap := passTime / time.Duration(held)
		if size, err := s.cfg.Engine.Estimate(desc); err == nil {
			gap = min(gap, max(time.Duration(size/slowestRate)*time.Second, minGap))
		}
		pause = gap - time.Since(began)
	}
}

// dueRanges returns them with the longest wait first. It also counts the node's leases.
func (s *Scrubber) dueRanges() (due []*ranges.Descriptor, leases int) {
	replicas, held, now := s.cfg.Replicas(), s.cfg.Held(), s.cfg.Now()
	here := make(map[ranges.ID]bool, len(held))
	for _, desc := range held {
		here[desc.ID] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.place.Ranges
	for _, desc := range replicas {
		if c, ok := known[desc.ID]; ok && !here[desc.ID] && rested(c.Since, now, passTime) {
			c.Since = now // Another node answers for the range while it has the lease.
			known[desc.ID] = c
		}
		here[desc.ID] = true
	}
	maps.DeleteFunc(known, func(id ranges.ID, _ compared) bool { return !here[id] })
	waits := make(map[ranges.ID]time.Duration, len(held))
	for _, desc := range held {
		c, ok := known[desc.ID]
		if !ok {
			known[desc.ID] = compared{Since: now}
		}
		if waited := now.Sub(c.Tried).Abs(); waited >= rest {
			due, waits[desc.ID] = append(due, desc), waited
		}
	}
	slices.SortStableFunc(due, func(a, b *ranges.Descriptor) int { return cmp.Compare(waits[b.ID], waits[a.ID]) })
	return due, len(held)
}

// compare compares a range that the node holds, and takes note of the outcome.
func (s *Scrubber) compare(ctx context.Context, id ranges.ID) (*api.CompareRangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	began := s.cfg.Now()
	outcome, err := s.cfg.Compare(ctx, id)
	s.mu.Lock()
	defer s.mu.Unlock()
	c, known := s.place.Ranges[id]
	if c.Tried = began; !known || err == nil && sound(outcome) {
		c.Since = began
	}
	s.place.Ranges[id] = c
	if err != nil {
		return nil, err
	}
	s.counted.Comparisons++
	switch {
	case len(outcome.Differing) > 0:
		s.place.Diverged[id] = true
	case sound(outcome):
		delete(s.place.Diverged, id)
	}
	return outcome, nil
}

// sound reports whether every replica gave the same checksum.
func sound(c *api.CompareRangeResponse) bool {
	return len(c.Differing)+len(c.Unchecked) == 0
}

// followDivergence compares each range whose replicas differed, until they agree. If the lease
// has moved, the new holder compares it, and so takes the alarm over.
func (s *Scrubber) followDivergence(ctx context.Context) {
	for pause := recheckEvery; system.Pause(ctx, pause); {
		s.mu.Lock()
		left := maps.Clone(s.place.Diverged)
		s.mu.Unlock()
		if pause = recheckEvery; len(left) == 0 {
			continue
		}
		began := time.Now()
		for _, desc := range s.cfg.Held() {
			if left[desc.ID] {
				delete(left, desc.ID)
				_, _ = s.compare(ctx, desc.ID) // After a failure the range is still diverged.
			}
		}
		for _, desc := range s.cfg.Replicas() {
			if left[desc.ID] && !s.handOver(ctx, desc) {
				delete(left, desc.ID)
			}
		}
		// The rest are another node's now, or have no replica here any more.
		s.mu.Lock()
		maps.DeleteFunc(s.place.Diverged, func(id ranges.ID, _ bool) bool { return left[id] })
		s.mu.Unlock()
		// Ranges that cannot be repaired get a tenth of the node's time.
		pause = max(pause, 9*time.Since(began))
	}
}

// handOver reports whether the range's holder has found out for itself how it stands.
func (s *Scrubber) handOver(ctx context.Context, desc *ranges.Descriptor) bool {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	outcome, err := s.cfg.CompareAtHolder(ctx, desc)
	return err == nil && (sound(outcome) || len(outcome.Differing) > 0)
}
