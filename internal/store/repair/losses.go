package repair

import (
	"errors"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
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

// WatchLosses runs on each tick.
func (s *Service) WatchLosses() {
	w, engine := &s.losses, s.loop.Engine
	s.loop.Fail(engine.MustReopen())
	if w.serial != engine.LossSerial() || w.installs != s.loop.Counters.SnapshotsInstalled {
		s.noteLosses()
	}
	// A replica that a snapshot is replacing is closed, so its records cannot be saved from memory.
	if engine.RecordsLost() && !w.restoring && len(s.lifecycle.Installs) == 0 {
		s.restoreRecords()
	}
}

func (s *Service) noteLosses() {
	s.losses.serial, s.losses.installs = s.loop.Engine.LossSerial(), s.loop.Counters.SnapshotsInstalled
	for space, spans := range s.loop.Engine.Losses() {
		s.noteLostSpans(api.Space(space), spans)
	}
}

func (s *Service) noteLostSpans(space api.Space, spans []keys.Span) {
	all := s.replicas.All()
	for _, span := range spans {
		next, _ := all.Search(space, span.Start)
		// The replica before the next may have the span's start.
		for i := max(next-1, 0); i < len(all); i++ {
			if desc := all[i].Desc; desc.Space == space && desc.Span.Overlaps(span) {
				Of(all[i].Replica).noteDamage(span, errLost)
			} else if i >= next {
				break
			}
		}
	}
}

// restoreRecords saves every descriptor, progress, list of births and tombstone again from memory,
// so that a bad block among them costs no replica anything.
func (s *Service) restoreRecords() {
	s.losses.restoring = true
	mend := s.loop.Engine.MendingRecords()
	for _, e := range s.replicas.All() {
		desc, births := e.Replica.State.Desc, e.Replica.Births
		s.applier.ForceStops(desc)
		e.Replica.Enqueue(apply.Task{Run: func(w *state.Writer) {
			w.SaveDescriptor(desc)
			w.SaveBirths(desc.ID, births)
		}})
	}
	s.lifecycle.SaveRemovals()
	s.applier.AfterAll(func() { s.loop.Work(loop.ChoreLane, mend, func() { s.losses.restoring = false }) })
}
