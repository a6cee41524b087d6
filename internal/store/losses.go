package store

import (
	"errors"
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

var errLost = errors.New("the engine has lost some of its keys")

// lossWatch turns the keys that the engine has lost into damaged replicas. The engine
// refuses to read those keys by itself, so nothing wrong is served in the meantime.
type lossWatch struct {
	// restoring means that the replicas' records are being saved again.
	restoring bool
	// serial and installs are as of the last look. An install clears only the losses that it
	// knew of, so the replica that it leaves may be damaged already.
	serial, installs uint64
}

// watchLosses runs on each beat.
func (s *Store) watchLosses() {
	w, engine := &s.losses, s.cfg.Engine
	s.fail(engine.MustReopen())
	if w.serial != engine.LossSerial() || w.installs != s.counters.SnapshotsInstalled {
		s.noteLosses()
	}
	// A replica that a snapshot is replacing is closed, so its records cannot be saved from memory.
	if engine.RecordsLost() && !w.restoring && len(s.snapshots.installs) == 0 {
		s.restoreRecords()
	}
}

// noteLosses also runs once at the start, when every stored replica has been opened.
func (s *Store) noteLosses() {
	s.losses.serial, s.losses.installs = s.cfg.Engine.LossSerial(), s.counters.SnapshotsInstalled
	for space, spans := range s.cfg.Engine.Losses() {
		s.noteLostSpans(api.Space(space), spans)
	}
}

func (s *Store) noteLostSpans(space api.Space, spans []keys.Span) {
	all := s.index.all()
	for _, span := range spans {
		next, _ := all.search(space, span.Start)
		// The replica before the next may have the span's start.
		for i := max(next-1, 0); i < len(all); i++ {
			if desc := all[i].desc; desc.Space == space && desc.Span.Overlaps(span) {
				all[i].replica.noteDamage(span, errLost)
			} else if i >= next {
				break
			}
		}
	}
}

// restoreRecords saves every descriptor, progress, list of births and tombstone again from memory,
// so that a bad block among them costs no replica anything.
func (s *Store) restoreRecords() {
	s.losses.restoring = true
	mend := s.cfg.Engine.MendingRecords()
	for _, e := range s.index.all() {
		desc, births := e.replica.state.Desc, e.replica.upkeep.births
		s.applier.forceStops(desc)
		e.replica.enqueue(task{run: func(w *state.Writer) {
			w.SaveDescriptor(desc)
			w.SaveBirths(desc.ID, births)
		}})
	}
	tombstones := maps.Clone(s.tombstones)
	gone := slices.Collect(maps.Keys(tombstones))
	for key := range s.leftovers.logs {
		gone = append(gone, key.Range)
	}
	gone = slices.DeleteFunc(gone, func(id ranges.ID) bool { return s.replicas[id] != nil })
	// The system space's tasks go first, so no later change to any of these ranges overtakes this.
	s.edit(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, func(w *state.Writer) {
		for id, through := range tombstones {
			w.SaveTombstone(id, through)
		}
		for _, id := range gone {
			w.DeleteReplica(id) // A lost deletion may have uncovered it.
		}
	})
	s.saveBurials()
	s.applier.afterAll(func() { s.work(ChoreLane, mend, func() { s.losses.restoring = false }) })
}
