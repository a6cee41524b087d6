package recovery

import (
	"cmp"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// The lost nodes may have gone further than any survivor saw, by up to these leaps.
const (
	// The term also starts the lease sequence, where clients are promised a leap of 2^20.
	termLeap     = 1 << 21
	revisionLeap = 1 << 32
)

// revisionEvery is faster than any range uses revisions up, and slower than the time in
// microseconds, which so catches up with a cluster that was ahead of it.
const revisionEvery = 2 * time.Microsecond

// clocksAgree is how far a holder's clock may be ahead of the command's, with both taken to be right.
const clocksAgree = time.Second

// outset is where the counters of a rebuilt range begin: past all that the lost nodes can have used.
//
// Those may have been through a recovery that no survivor knows of, and leapt just as far. Only
// the time tells the two recoveries apart, so no counter begins below it.
type outset struct {
	// term makes the range the newest copy in any later recovery.
	term uint64
	// revision keeps a condition on a lost write's revision from holding by chance.
	revision int64
	// timely is the revision that the time alone gives. No range has reached it, unless a clock is wrong.
	timely int64
	epoch  ranges.RecoveryEpoch
	// books keeps a range whose source has missed the close of a period from taking an entry for it. A close
	// goes to every range that can have an account, so any survivor of any of them may know of it.
	books *account.Books
}

// outsetAt returns the outset of a range that has no copy.
func outsetAt(now time.Time) outset {
	micros := max(now.UnixMicro(), 1)
	return outset{term: uint64(micros), revision: micros, timely: micros}
}

// passRestore raises o above all that a restored cluster can have reached by now, which matters while that is
// ahead of the clock. What each copy shows depends on its age, so a later recovery could begin below an earlier one.
func (o *outset) passRestore(r placement.Restore, now time.Time) {
	if r.Revision != 0 {
		restored := time.Unix(0, int64(cmp.Or(r.Planned, r.FirstID))) // Earlier versions recorded only the second.
		o.timely = max(o.timely, r.Revision+int64(now.Sub(restored)/revisionEvery))
		o.revision = max(o.revision, o.timely)
		o.term = max(o.term, uint64(o.revision))
	}
}

// pass raises o above all that the copy's range can have reached by now. It follows passRestore.
func (o *outset) pass(held *api.RangeCopy, now time.Time) {
	o.term = max(o.term, held.GetLast().GetTerm()+termLeap)
	if terms := held.GetBooks(); terms != nil {
		o.books = o.books.With(terms)
	}

	// A leap would take the revision past the start of the next restore or recovery.
	// It is kept for a copy that shows this clock to be behind.
	switch heard := time.UnixMilli(held.GetHeardUnixMilli()); {
	case held.GetHeardUnixMilli() != 0 && heard.Before(now):
		o.revision = max(o.revision, held.GetRevision()+int64(now.Sub(heard)/revisionEvery))
	case held.GetRevision() >= o.timely, held.GetRevision() >= now.UnixMicro() && heard.Sub(now) > clocksAgree:
		o.revision = max(o.revision, held.GetRevision()+revisionLeap)
	}
	// A restored cluster's terms begin at its revision, which can be ahead of the clock. The leap
	// alone would then give two recoveries the same term.
	o.term = max(o.term, uint64(o.revision))
}

// highestEpoch returns the highest recovery epoch that any host knows of.
func (c *Census) highestEpoch() (highest uint64) {
	for _, h := range c.Hosts {
		highest = max(highest, h.GetHighestEpoch())
	}
	return highest
}

// startEpoch follows pass, and gives the recovery an epoch.
// generation is the highest of any copy. The term, which also starts the
// lease sequence, is the epoch, so that programs can compare the two.
func (o *outset) startEpoch(c *Census, generation uint64) {
	o.epoch = max(ranges.NextRecoveryEpoch(c.Taken, max(generation, c.highestEpoch())), ranges.RecoveryEpoch(o.term))
	o.term = uint64(o.epoch)
}

// begin gives a range its epoch. r.Damaged must be final.
func (o *outset) begin(r *Rebuild) {
	switch source := r.Source; {
	case source == nil:
		r.Desc.StartEpoch(o.epoch, nil, 0, 0)
	case r.Forked:
		r.Desc.StartEpoch(o.epoch, ranges.FromProto(source.GetRange()), 0, 0)
	default:
		r.Desc.StartEpoch(o.epoch, ranges.FromProto(source.GetRange()), source.GetLast().GetTerm(), source.GetLast().GetIndex())
	}
	r.Desc.NoteDropped(r.dropped())
}

// dropped returns the users' keys that the range would start without.
func (r *Rebuild) dropped() []keys.Span {
	switch {
	case r.Desc.System():
		return nil
	case r.Source == nil:
		return []keys.Span{r.Desc.Span}
	}
	return r.Damaged
}

// countersLeap returns what a rebuilt system range adds to the cluster's counters and versions. It
// is about the time in milliseconds, so it is greater in each recovery, and keeps range IDs short.
func countersLeap(desc *ranges.Descriptor) uint64 {
	if epoch := desc.RecoveryEpoch(); epoch != 0 {
		return max(uint64(epoch)/1000, ranges.GenerationLeap)
	}
	return desc.Generation
}
