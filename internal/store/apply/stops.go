package apply

import (
	"errors"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Stop is a range whose stored keys stand just before an entry of format 1, because that entry
// depends on records that are damaged here. Going on would cost the replica every key that the entry
// can change, and if each replica did that at some entry, a balance would be left on none.
//
// The replica goes on voting and following its log, as any damaged one does. Only its tasks wait, and with
// them those of any range that it splits off. Nothing of a stop is saved: the progress on the disk is from
// before the entry, and the log is kept, so a restart comes to the same place.
type Stop struct {
	// Desc is the range as it was at the entry, and Index is the entry's.
	Desc  *ranges.Descriptor
	Index uint64
	Why   *state.UnreadableError
	// held has the entry's task and all later ones for those keys. Only the apply worker uses it.
	held []Task
	// dryRuns has the latest few, since a peer asks again each second and a long log is slow to
	// evaluate. Only the apply worker uses it.
	dryRuns []dryRun
}

// maxDryRuns is one for each of a range's other replicas.
const maxDryRuns = 4

// dryRun covers the first entries that a stop holds for one range's keys.
type dryRun struct {
	*state.DryRun
	desc    *ranges.Descriptor
	entries int
}

// Overlaps reports whether the stop holds back any of desc's keys.
func (p *Stop) Overlaps(desc *ranges.Descriptor) bool {
	return p.Desc.Space == desc.Space && p.Desc.Span.Overlaps(desc.Span)
}

// TaskWriter runs the applier's tasks. It belongs to the apply worker while that is busy.
type TaskWriter struct {
	*state.Writer
	// Stops is empty on any node that has no damage.
	Stops []*Stop
}

func (w *TaskWriter) write(tasks []Task) error {
	fetched := 0
	for i := range tasks {
		for ; fetched < min(i+1+tasksAhead, len(tasks)); fetched++ {
			tasks[fetched].prefetch()
		}
		if err := w.take(&tasks[i]); err != nil {
			return err
		}
	}
	return w.Commit()
}

// take runs t, unless it has to wait behind a stop.
func (w *TaskWriter) take(t *Task) error {
	if t.onStops != nil {
		return t.onStops(w)
	}
	for p := w.StopIn(t.State.Desc); p != nil; p = w.StopIn(t.State.Desc) {
		if t.cursor != nil && t.Proposed == nil && len(t.Effects) == 0 {
			t.superseded = false
			p.held = append(p.held, *t)
			return nil
		}
		// A later write shows that another replica has finished the log. A change from outside the
		// log, such as a snapshot or a recovery, expects the engine to have every task before it.
		if err := w.Force(p); err != nil {
			return err
		}
	}
	err := w.run(t, (*state.Writer).Replay)
	if why, stopped := errors.AsType[*state.UnreadableError](err); stopped {
		w.Stops = append(w.Stops, &Stop{Desc: t.State.Desc, Index: t.State.Applied.Index, Why: why, held: []Task{*t}})
		return nil
	}
	return err
}

// StopIn returns a stop that holds back some of desc's keys, or nil.
func (w *TaskWriter) StopIn(desc *ranges.Descriptor) *Stop {
	for _, p := range w.Stops {
		if p.Overlaps(desc) {
			return p
		}
	}
	return nil
}

// end returns the tasks that p held, or none if it has ended already.
func (w *TaskWriter) end(p *Stop) (held []Task) {
	w.Stops = slices.DeleteFunc(w.Stops, func(other *Stop) bool { return other == p })
	held, p.held = p.held, nil
	return held
}

// Resume tries p's tasks again. They may come to another stop.
func (w *TaskWriter) Resume(p *Stop) error { return w.write(w.end(p)) }

// Force runs p's tasks, at the cost of every key that an entry which cannot be evaluated might have changed.
func (w *TaskWriter) Force(p *Stop) error {
	for _, t := range w.end(p) {
		if err := w.run(&t, (*state.Writer).ForceReplay); err != nil {
			return err
		}
	}
	return nil
}

// BorrowAtStop resumes p, if it still stands, with records that another replica has lent.
func (w *TaskWriter) BorrowAtStop(p *Stop, piece state.Piece) error {
	if !slices.Contains(w.Stops, p) {
		return nil
	}
	if taken, err := w.Borrow(p.Why.Need, piece); !taken {
		return err
	}
	return w.Resume(p)
}

// GiveUpAtStop resumes p, if it still stands, without the first record that it needs.
func (w *TaskWriter) GiveUpAtStop(p *Stop) error {
	if !slices.Contains(w.Stops, p) {
		return nil
	}
	w.GiveUp(p.Why.Need)
	return w.Resume(p)
}

// LendAtStop returns needed records of desc's keys, as they would be just before the entry with the given index.
func (w *TaskWriter) LendAtStop(p *Stop, desc *ranges.Descriptor, need state.Need, index uint64) (state.Piece, error) {
	run, err := w.dryRunBefore(index, p, desc)
	if err != nil {
		return state.Piece{}, err
	}
	return run.Lend(desc, need)
}

// PieceAtStop returns a piece of the range as it would be in st, once all of p's tasks had run.
func (w *TaskWriter) PieceAtStop(p *Stop, st *replica.State, from []byte) (state.Piece, error) {
	run, err := w.dryRunBefore(math.MaxUint64, p, st.Desc)
	if err != nil {
		return state.Piece{}, err
	}
	return run.Piece(st, from)
}

// dryRunBefore covers the requests for desc's keys that p holds, up to the entry with the given index.
// The right half of a split goes on from its parent's index, so the indexes of one key's entries only rise.
func (w *TaskWriter) dryRunBefore(index uint64, p *Stop, desc *ranges.Descriptor) (*state.DryRun, error) {
	var entries []state.OldEntry
	for i := range p.held {
		if t := &p.held[i]; t.Request != nil && t.State.Applied.Index < index && t.State.Desc.Span.Overlaps(desc.Span) {
			entries = append(entries, state.OldEntry{Request: t.Request, At: &t.State})
		}
	}
	for _, kept := range p.dryRuns {
		if kept.entries == len(entries) && kept.desc.Span.Covers(desc.Span) && desc.Span.Covers(kept.desc.Span) {
			return kept.DryRun, nil
		}
	}
	run, err := w.DryRun(entries)
	if err != nil {
		return nil, err
	}
	if p.dryRuns = append(p.dryRuns, dryRun{run, desc, len(entries)}); len(p.dryRuns) > maxDryRuns {
		p.dryRuns = slices.Delete(p.dryRuns, 0, 1)
	}
	return run, nil
}

// OnStops has the apply worker call use, once it has taken every earlier task for desc's keys.
func (a *Applier) OnStops(desc *ranges.Descriptor, use func(*TaskWriter) error) Ticket {
	return a.add(Task{State: replica.State{Desc: desc}, onStops: use})
}

// ForceStops ends the stops that hold back tasks for desc's keys.
func (a *Applier) ForceStops(desc *ranges.Descriptor) {
	a.add(Task{State: replica.State{Desc: desc}})
}
