package measure

import (
	"cmp"
	"log/slog"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Step is one part of the time for which a range goes unserved, as its next holder sees that.
type Step uint8

const (
	// Detection lasts from when the last holder was heard until it was missed.
	Detection Step = iota
	// Turn is the wait for other replicas' turns to campaign, and for the node's other campaigns.
	Turn
	// Election lasts from the replica's first campaign until it has won one.
	Election
	// Promises is the wait for the voters' promises to the last holder to run out.
	Promises
	// Commit lasts until the acquisition has committed.
	Commit
	// CatchUp is the wait for the engine to have every earlier write.
	CatchUp
	Steps
)

func (s Step) String() string {
	return [Steps]string{"detection", "turn", "election", "promises", "commit", "apply"}[s]
}

// Takeover times the steps by which one replica comes to serve its range.
type Takeover struct {
	// Began is when the range was last served, or zero while it is.
	Began clock.Mono
	// took is zero from the step next on.
	took      [Steps]time.Duration
	next      Step
	Campaigns uint8
}

// Finish notes that the step has ended, unless it had already. Any that were skipped took no time.
func (t *Takeover) Finish(step Step, now clock.Mono) {
	if t.Began != 0 && step >= t.next {
		t.took[step], t.next = now.Sub(t.Began)-t.total(), step+1
	}
}

func (t *Takeover) total() (sum time.Duration) {
	for _, took := range t.took {
		sum += took
	}
	return sum
}

// AddTo counts each step's time in its histogram.
func (t *Takeover) AddTo(steps *[Steps]Histogram) {
	for step, took := range t.took {
		steps[step].Add(took, 1)
	}
}

// Takeovers sums up those that end at about the same time, since a failure brings too many to log
// each. Unlike the rest of the package it belongs to one goroutine, as a Takeover does.
type Takeovers struct {
	since            clock.Mono
	count, contested int
	slowest, busiest takenRange
}

type takenRange struct {
	Takeover
	id     ranges.ID
	load   int
	waited time.Duration
}

// Add takes one that has ended, of a range with the given requests a second. waited is how long its
// oldest request had been parked. The slowest is chosen by that first, since ranges with no callers go last on purpose.
func (all *Takeovers) Add(t Takeover, id ranges.ID, load int, waited time.Duration) {
	taken := takenRange{t, id, load, waited}
	if all.count == 0 {
		all.since = t.Began.Add(t.total())
	}
	if all.count++; t.Campaigns > 1 {
		all.contested++
	}
	if cmp.Or(cmp.Compare(waited, all.slowest.waited), cmp.Compare(t.total(), all.slowest.total())) >= 0 {
		all.slowest = taken
	}
	if load >= all.busiest.load {
		all.busiest = taken
	}
}

// Log writes one line about those that have been added since the last, once the first of them is a second old.
func (all *Takeovers) Log(log *slog.Logger, now clock.Mono) {
	if all.count > 0 && now.Sub(all.since) >= time.Second {
		log.Info("took over ranges that had lost their holders", "ranges", all.count, "campaigned_again", all.contested,
			all.slowest.group("slowest"), all.busiest.group("busiest"))
		*all = Takeovers{}
	}
}

func (r *takenRange) group(name string) slog.Attr {
	attrs := []slog.Attr{slog.Uint64("range", uint64(r.id)), slog.Int("load", r.load), slog.Duration("parked", r.waited.Round(time.Millisecond))}
	for step := range Steps {
		attrs = append(attrs, slog.Duration(step.String(), r.took[step].Round(time.Millisecond)))
	}
	return slog.GroupAttrs(name, attrs...)
}
