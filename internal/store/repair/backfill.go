package repair

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// maxMatching bounds the users' ranges that a node compares at once before it acquires them.
	maxMatching = 8
	// matchAgainAfter follows a comparison in which no replica agreed.
	matchAgainAfter = 500 * time.Millisecond
	// BackfillBytes is what a node reads in one step to give records checksums. At a step a tick, that is 5 MiB a second.
	BackfillBytes = 512 << 10
	// noteBackfilledEvery spaces out the flushes that take keys off the engine's list.
	noteBackfilledEvery = time.Minute
)

// backfill deals with records of format 1, which have no checksum. A replica that may have any
// first rewrites them with checksums, and then must match another before it acquires the lease.
// Otherwise it would serve a changed value, and a write that built on that would reach every
// replica. The order leaves no gap: the match finds a change from before the rewriting, and the
// checksum any change after it.
type backfill struct {
	// waiting has the leaders that must match before they acquire, and comparing those that are trying.
	waiting   []awaitingMatch
	comparing []*Upkeep
	// queued has the replicas to rewrite at a pace, so that a later acquisition finds that done.
	queued []*Upkeep
	// matched has the ranges, as they then were, that the engine has yet to take off its list, which it
	// last did at notedAt.
	matched []*ranges.Descriptor
	notedAt clock.Mono
	busy    bool
	// roomy means that the disk was last found to have room for old records beside their copies.
	roomy bool
}

// full reports whether another user range must wait to be matched. Without room they go one
// at a time, or each compaction that frees old records would rewrite the tables of them all.
func (q *backfill) full() bool {
	return len(q.comparing) >= maxMatching || !q.roomy && slices.ContainsFunc(q.comparing, (*Upkeep).needsBackfill)
}

// backfillPlace is how far one replica's records have been rewritten.
type backfillPlace struct {
	// from is the next key, or nil before the first step.
	from []byte
	// endedAt is the entry that the replica had applied when the last step ended, or zero.
	endedAt uint64
}

type awaitingMatch struct {
	replica *Upkeep
	due     clock.Mono
}

// unmatched reports whether the replica may have a changed record that its reads would not notice.
func (r *Upkeep) unmatched() bool {
	s, desc := r.service, r.State.Desc
	covers := func(other *ranges.Descriptor) bool {
		return other.Space == desc.Space && other.Span.Contains(desc.Span.Start) &&
			(len(other.Span.End) == 0 || len(desc.Span.End) > 0 && slices.Compare(desc.Span.End, other.Span.End) <= 0)
	}
	return s.loop.Engine.Inherited(desc) && !slices.ContainsFunc(s.backfill.matched, covers)
}

// noteAgreed follows a comparison at the given entry, in which another replica agreed with this one.
func (r *Upkeep) noteAgreed(index uint64) {
	if endedAt := r.backfill.endedAt; endedAt == 0 {
		r.queueBackfill()
	} else if index > endedAt {
		r.noteMatched()
	}
}

func (r *Upkeep) queueBackfill() {
	if q := &r.service.backfill; r.unmatched() && !slices.Contains(q.queued, r) {
		q.queued = append(q.queued, r)
	}
}

// noteMatched follows an agreement on records that had all been rewritten.
func (r *Upkeep) noteMatched() {
	if !r.Damaged() && r.unmatched() {
		r.service.backfill.matched = append(r.service.backfill.matched, r.State.Desc)
		r.Poke()
	}
}

// AwaitsMatch reports whether the replica must not acquire its lease yet. It is poked when it may.
func (r *Upkeep) AwaitsMatch() bool {
	if !r.unmatched() {
		return false
	}
	q := &r.service.backfill
	if !slices.Contains(q.comparing, r) && !slices.ContainsFunc(q.waiting, func(w awaitingMatch) bool { return w.replica == r }) {
		q.waiting = append(q.waiting, awaitingMatch{replica: r})
	}
	return true
}

// tendBackfill runs on each tick.
func (s *Service) tendBackfill() {
	s.startMatching()
	q := &s.backfill
	for len(q.queued) > 0 && !q.queued[0].needsBackfill() {
		q.queued = q.queued[1:]
	}
	switch {
	case q.busy || s.peers.Self.DiskFull:
	case len(q.matched) > 0 && (len(q.queued) == 0 || s.loop.Now.Mono.Sub(q.notedAt) >= noteBackfilledEvery):
		matched := slices.Clone(q.matched)
		q.busy, q.notedAt = true, s.loop.Now.Mono
		s.loop.Work(loop.ChoreLane, func() error { return s.loop.Engine.NoteBackfilled(matched) }, func() { q.busy, q.matched = false, q.matched[len(matched):] })
	case len(q.queued) > 0:
		q.busy = true
		q.queued[0].backfillStep(func(error) { q.busy = false })
	}
}

func (s *Service) startMatching() {
	q := &s.backfill
	waiting := q.waiting
	q.waiting = nil
	for _, w := range waiting {
		switch r := w.replica; {
		case r.Closed || r.Leadership() == nil || r.Damaged() || !r.unmatched():
		case s.loop.Now.Mono < w.due || q.full() && !r.State.Desc.System():
			q.waiting = append(q.waiting, w)
		default:
			q.comparing = append(q.comparing, r)
			r.match()
		}
	}
}

// match rewrites what is left with no pause, since the range has no lease meanwhile. It then makes the
// same check as precedes a snapshot, so a replica that has the only sound copy serves it.
func (r *Upkeep) match() {
	s, q := r.service, &r.service.backfill
	end := func(err error) {
		q.comparing = slices.DeleteFunc(q.comparing, func(other *Upkeep) bool { return other == r })
		if err != nil {
			q.waiting = append(q.waiting, awaitingMatch{r, s.loop.Now.Mono.Add(matchAgainAfter)})
			return
		}
		r.noteMatched()
		s.loop.Post(s.startMatching, nil)
	}
	switch {
	case r.needsBackfill():
		r.backfillStep(func(err error) {
			if err != nil {
				end(err)
			} else {
				r.match()
			}
		})
	case r.Closed || r.Damaged():
		end(errUnconfirmed)
	default:
		r.confirmCopy(0, func(snap *state.Snapshot, err error) {
			if err == nil {
				snap.Close()
			}
			end(err)
		})
	}
}

func (r *Upkeep) needsBackfill() bool {
	return r.backfill.endedAt == 0 && !r.Closed && !r.Damaged()
}

// backfillStep rewrites some records, once the disk has room for them.
func (r *Upkeep) backfillStep(done func(error)) {
	var roomy bool
	var err error
	r.service.loop.Work(loop.ChoreLane, func() error {
		roomy, err = r.service.loop.Engine.MakeRoomToBackfill()
		return nil
	}, func() {
		if r.service.backfill.roomy = roomy; err == nil && r.needsBackfill() {
			r.backfillChecksums(done)
		} else {
			done(err)
		}
	})
}

// backfillChecksums goes through the applier, as a task of the replica. No write or snapshot can then come
// between the reading of a record and its rewriting.
func (r *Upkeep) backfillChecksums(done func(error)) {
	s, place, desc := r.service, &r.backfill, r.State.Desc
	from := place.from
	if !desc.Span.Contains(from) {
		from = desc.Span.Start // After a split that leaves it outside, the left half is read again.
	}
	var next []byte
	var err error
	r.Enqueue(apply.Task{Alone: func() { next, err = s.applier.Writer.BackfillChecksums(desc, from, BackfillBytes) }})
	s.applier.After(r.Cursor.Ticket, func() {
		// The task of a damaged replica may be waiting behind a stop.
		if r.noteReadError(err); err == nil && !r.Damaged() {
			if place.from = next; next == nil {
				place.endedAt = r.State.Applied.Index
			}
		}
		done(err)
	})
}

// announceAgreement follows a comparison in which no replica differed. It spares each of them a
// comparison of its own when it next acquires the lease.
func (c *comparison) announceAgreement() {
	if !c.confirmed() {
		return
	}
	c.replica.noteAgreed(c.at.Index)
	for _, a := range c.answers[1:] {
		if a.finding == summed {
			c.replica.Correspondent(a.replica).Send(peer.AgreedTopic, c.at.Index, nil)
		}
	}
}
