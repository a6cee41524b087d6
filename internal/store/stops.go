package store

import (
	"errors"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// stop is a range whose stored keys stand just before an entry of format 1, because that entry
// depends on records that are damaged here. Going on would cost the replica every key that the entry
// can change, and if each replica did that at some entry, a balance would be left on none.
//
// The replica goes on voting and following its log, as any damaged one does. Only its tasks wait, and with
// them those of any range that it splits off. Nothing of a stop is saved: the progress on the disk is from
// before the entry, and the log is kept, so a restart comes to the same place.
type stop struct {
	// desc is the range as it was at the entry, and index is the entry's.
	desc  *ranges.Descriptor
	index uint64
	why   *state.UnreadableError
	// held has the entry's task and all later ones for those keys. Only the apply worker uses it.
	held []task
}

func (p *stop) overlaps(desc *ranges.Descriptor) bool {
	return p.desc.Space == desc.Space && p.desc.Span.Overlaps(desc.Span)
}

// taskWriter runs the applier's tasks. It belongs to the apply worker while that is busy.
type taskWriter struct {
	*state.Writer
	// stops is empty on any node that has no damage.
	stops []*stop
}

func (w *taskWriter) write(tasks []task) error {
	for i := range tasks {
		if err := w.take(&tasks[i]); err != nil {
			return err
		}
	}
	return w.Commit()
}

// take runs t, unless it has to wait behind a stop.
func (w *taskWriter) take(t *task) error {
	if t.onStops != nil {
		return t.onStops(w)
	}
	for p := w.stopIn(t.state.Desc); p != nil; p = w.stopIn(t.state.Desc) {
		if t.replica != nil && t.proposed == nil && len(t.effects) == 0 {
			t.superseded = false
			p.held = append(p.held, *t)
			return nil
		}
		// A later write shows that another replica has finished the log. A change from outside the
		// log, such as a snapshot or a recovery, expects the engine to have every task before it.
		if err := w.force(p); err != nil {
			return err
		}
	}
	err := w.run(t, (*state.Writer).Replay)
	if why, stopped := errors.AsType[*state.UnreadableError](err); stopped {
		w.stops = append(w.stops, &stop{desc: t.state.Desc, index: t.state.Applied.Index, why: why, held: []task{*t}})
		return nil
	}
	return err
}

func (w *taskWriter) stopIn(desc *ranges.Descriptor) *stop {
	for _, p := range w.stops {
		if p.overlaps(desc) {
			return p
		}
	}
	return nil
}

// end returns the tasks that p held, or none if it has ended already.
func (w *taskWriter) end(p *stop) (held []task) {
	w.stops = slices.DeleteFunc(w.stops, func(other *stop) bool { return other == p })
	held, p.held = p.held, nil
	return held
}

// resume tries p's tasks again. They may come to another stop.
func (w *taskWriter) resume(p *stop) error { return w.write(w.end(p)) }

// force runs p's tasks, at the cost of every key that an entry which cannot be evaluated might have changed.
func (w *taskWriter) force(p *stop) error {
	for _, t := range w.end(p) {
		if err := w.run(&t, (*state.Writer).ForceReplay); err != nil {
			return err
		}
	}
	return nil
}

// borrow resumes p, if it still stands, with records that another replica has lent.
func (w *taskWriter) borrow(p *stop, piece state.Piece) error {
	if !slices.Contains(w.stops, p) {
		return nil
	}
	if taken, err := w.Borrow(p.why.Need, piece); !taken {
		return err
	}
	return w.resume(p)
}

// lend returns needed records of desc's keys, as they would be just before the entry with the given index.
// The right half of a split goes on from its parent's index, so the indexes of one key's entries only rise.
func (w *taskWriter) lend(p *stop, desc *ranges.Descriptor, need state.Need, index uint64) (state.Piece, error) {
	var between [][]byte
	for i := range p.held {
		if t := &p.held[i]; t.request != nil && t.state.Applied.Index < index && t.state.Desc.Span.Overlaps(desc.Span) {
			between = append(between, t.request)
		}
	}
	return w.Lend(desc, need, between)
}
