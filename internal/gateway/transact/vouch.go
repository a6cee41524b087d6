package transact

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// A holder takes a part that stays open for a sign that its driver has died, and its inquiries abort
// the parts that have not voted. The prepares of a large transaction can take longer than that just to
// arrive, on every attempt. So its driver tells the holders that it is alive until they have.
const (
	// largeBytes is about what a link carries in one round trip from a standing start.
	largeBytes = 64 << 10
	// vouchEvery is a third of a holder's patience, so a word that is late or lost costs nothing.
	vouchEvery = 150 * time.Millisecond
)

// vouchIfLarge takes a run that is about to start, and the size of its parts. Each prepare also names every group.
func (d *Driver) vouchIfLarge(r *run, size int) {
	for i := range r.parts {
		size += len(r.parts) * len(r.parts[i].group)
	}
	if r.vouched = r.began; size >= largeBytes {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.large = append(d.large, r)
	}
}

func (d *Driver) vouch() {
	d.mu.Lock()
	runs := d.large
	d.large = nil
	d.mu.Unlock()
	runs = slices.DeleteFunc(runs, func(r *run) bool { return !r.preparing() })
	for _, r := range runs {
		if now := d.cfg.Now(); now.Sub(r.vouched).Abs() >= vouchEvery {
			r.vouched = now
			for i := range r.parts {
				step := &api.Step{Verb: api.Verb_VERB_FORGET, Group: r.parts[i].group, StillPreparing: true}
				d.cfg.Send(txn.Request(r.id, step), func(*api.Response) {})
			}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.large = append(d.large, runs...)
}

// preparing reports whether some prepare is on its way, which none is for longer than StepTimeout.
func (r *run) preparing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.ended && slices.ContainsFunc(r.parts, func(p part) bool {
		return p.sent <= api.Verb_VERB_PREPARE && p.answer == nil && p.failure == nil
	})
}
