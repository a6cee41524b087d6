package ranges

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// RecoveryEpoch numbers the histories of a key. It is zero until an operator overrides the
// rules that keep a range from losing writes, and each such override starts a higher one.
//
// An epoch is the time of its override in Unix microseconds, or more if that would not be
// above every epoch that the override knew of. The time orders two overrides that know
// nothing of each other. A range's generation starts again from each new epoch, so whatever
// prefers the higher generation, as caches and the directory do, prefers the higher epoch.
type RecoveryEpoch uint64

// epochLeap passes the generations and leases that a history can have used unseen.
const epochLeap = 1 << 21

// NextRecoveryEpoch returns the epoch of an override at the given time. seen is the highest
// epoch, generation or lease sequence that is known to have been used.
func NextRecoveryEpoch(now time.Time, seen uint64) RecoveryEpoch {
	return RecoveryEpoch(max(uint64(max(now.UnixMicro(), 0)), seen+epochLeap))
}

// GenerationLeap is the least that an override adds to a range's generation, with or without an epoch.
const GenerationLeap = 1 << 20

// Overrides reports whether d has been through an override that other has not. Two histories that
// no override has parted differ by far fewer changes than half its leap.
func (d *Descriptor) Overrides(other *Descriptor) bool {
	return d.RecoveryEpoch() > other.RecoveryEpoch() || d.Generation >= other.Generation+GenerationLeap/2
}

// Recovery records one override: the epoch that it started, and where it continued from.
type Recovery struct {
	Epoch RecoveryEpoch
	// Parent is the epoch of the log that it continued, and Term and Index name the entry.
	// They are zero if no other copy can be taken for a part of that log.
	Parent      RecoveryEpoch
	Term, Index uint64
	// Dropped covers the keys that it went on without, because no copy in reach had them. A copy
	// that returns may be the only one of those keys, however early its log ends.
	Dropped []keys.Span
}

// maxDroppedBytes bounds what one Recovery's Dropped adds to a descriptor, which travels in routes.
const maxDroppedBytes = 1 << 10

// maxRecoveries bounds a descriptor's size. A copy that has missed more is simply kept.
const maxRecoveries = 4

// RecoveryEpoch returns the epoch of the range's history.
func (d *Descriptor) RecoveryEpoch() RecoveryEpoch {
	if len(d.Recoveries) == 0 {
		return 0
	}
	return d.Recoveries[0].Epoch
}

// StartEpoch puts d, which nobody else may have yet, in a new epoch. That continues from the
// given entry of parent's log. parent is nil for keys that start empty.
func (d *Descriptor) StartEpoch(epoch RecoveryEpoch, parent *Descriptor, term, index uint64) {
	recoveries := []Recovery{{Epoch: epoch, Term: term, Index: index}}
	if parent != nil {
		recoveries[0].Parent, d.Merged = parent.RecoveryEpoch(), parent.Merged
		recoveries = append(recoveries, parent.Recoveries[:min(len(parent.Recoveries), maxRecoveries-1)]...)
	}
	d.Generation, d.Recoveries = uint64(epoch), recoveries
}

// NoteDropped follows StartEpoch, and records the keys that the new epoch starts without.
// A list that is too long becomes the span of all keys, which only causes more copies to be kept.
func (d *Descriptor) NoteDropped(spans []keys.Span) {
	if (&api.RangeRecovery{Dropped: spansProto(spans)}).SizeVT() > maxDroppedBytes {
		spans = []keys.Span{{}}
	}
	d.Recoveries[0].Dropped = spans
}

// DroppedSince returns the keys that d's history has gone on without since an older epoch.
func (d *Descriptor) DroppedSince(older RecoveryEpoch) (dropped []keys.Span) {
	for _, r := range d.Recoveries {
		if r.Epoch > older {
			dropped = append(dropped, r.Dropped...)
		}
	}
	return dropped
}

// Continues reports whether d's history has every acknowledged write of a copy from an older
// epoch, apart from the dropped keys, given the last entry that changed that copy's keys. As in
// an election, a log that ends no earlier than another has all of the other's committed entries.
func (d *Descriptor) Continues(older RecoveryEpoch, term, index uint64) bool {
	for _, r := range d.Recoveries {
		if r.Parent == older {
			return term < r.Term || term == r.Term && index <= r.Index
		}
	}
	return false
}

func recoveriesProto(all []Recovery) (ps []*api.RangeRecovery) {
	for _, r := range all {
		ps = append(ps, &api.RangeRecovery{Epoch: uint64(r.Epoch), ParentEpoch: uint64(r.Parent), Term: r.Term, Index: r.Index, Dropped: spansProto(r.Dropped)})
	}
	return ps
}

func spansProto(spans []keys.Span) (ps []*api.KeySpan) {
	for _, span := range spans {
		ps = append(ps, &api.KeySpan{Start: span.Start, End: span.End})
	}
	return ps
}

func recoveriesFromProto(ps []*api.RangeRecovery) (all []Recovery) {
	for _, p := range ps {
		r := Recovery{Epoch: RecoveryEpoch(p.GetEpoch()), Parent: RecoveryEpoch(p.GetParentEpoch()), Term: p.GetTerm(), Index: p.GetIndex()}
		for _, span := range p.GetDropped() {
			r.Dropped = append(r.Dropped, keys.Span{Start: span.GetStart(), End: span.GetEnd()}.Clone())
		}
		all = append(all, r)
	}
	return all
}
