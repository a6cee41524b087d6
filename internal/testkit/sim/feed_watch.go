package sim

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A mark waits for the slowest range, and five nodes have each write's history. That hides most
// breaches of two rules from a consumer, so this file checks them at each replica.

// closingWatch checks that no range closes a time at which a transaction's part later commits.
type closingWatch struct {
	// samples has the replicas' progress, each time that some range was seen to have closed more.
	samples []replicas.Progress
	highest map[ranges.ID]clock.Timestamp
}

func (c *closingWatch) sample(running []*process) {
	if c.highest == nil {
		c.highest = map[ranges.ID]clock.Timestamp{}
	}
	for _, p := range running {
		for _, e := range p.store.Replicas.Published() {
			if now := e.Replica.Progress(); !e.Desc.System() && now.Closed > c.highest[e.Desc.ID] {
				c.samples, c.highest[e.Desc.ID] = append(c.samples, now), now.Closed
			}
		}
	}
}

func (c *closingWatch) check(change *api.Change) {
	if change.TransactionId == nil || len(change.Puts) == 0 {
		return
	}
	i := slices.IndexFunc(c.samples, func(s replicas.Progress) bool {
		return int64(s.LastWrite) < change.Timestamp && int64(s.Closed) >= change.CommitTime && s.Desc.Span.Contains(change.Puts[0].Key)
	})
	if i >= 0 {
		violated(c.samples[i].Desc.ID, "range %d had closed the time %d before it applied %v", c.samples[i].Desc.ID, c.samples[i].Closed, change)
	}
}

// recordedWrite names a record of history by its range's first key, and its timestamp.
type recordedWrite struct {
	start string
	time  clock.Timestamp
}

func (p *process) recordedWrites() map[recordedWrite]bool {
	writes, reader := map[recordedWrite]bool{}, p.history.NewReader()
	reader.Rewind(0)
	for r := reader.Next(); r != nil; r = reader.Next() {
		writes[recordedWrite{string(r.Span.Start), r.Time}] = true
	}
	return writes
}

// checkHistory follows a start. A write that the engine has kept will not be applied again, so the history must have kept it too.
func (p *process) checkHistory() {
	kept := p.recordedWrites()
	for _, e := range p.store.Replicas.Published() {
		last := recordedWrite{string(e.Desc.Span.Start), e.Replica.Progress().LastWrite}
		if !e.Desc.System() && p.disk.recorded[last] && !kept[last] {
			violated(e.Desc.ID, "%v has kept the write at %d, and lost its history", p, last.time)
		}
	}
	p.disk.recorded = nil
}
