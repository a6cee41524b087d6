package transact

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

const (
	// maxForgotten bounds the records that one step forgets.
	maxForgotten = 1024
	// passingFlushes is how many calls of Flush a leg's record waits for a step that goes to its range. A node makes
	// them in half a second, which is well within a holder's patience.
	passingFlushes = 10
)

// forgets has the committed parts whose transactions have ended, and whose records are yet to be deleted.
type forgets struct {
	// steps has one for each group with parts other than legs, and ofGroup finds it.
	steps   []*api.Step
	ofGroup map[string]*api.Step
	// passing has the legs, range by range and oldest first, and ofRange finds those that more can join.
	passing []*passingLegs
	ofRange map[string]*passingLegs
	flushes int
	// resolvedBy is at least the timestamp of every resolution of those transactions. Records are
	// forgotten above it, or a restore to some moment could have an open part and no sign of its commit.
	resolvedBy int64
}

// passingLegs are forgotten by the next step for a leg in their range, and so cost no entry of their own.
type passingLegs struct {
	rangeName string
	names     []*api.PartName
	// due is the flush that sends them by themselves.
	due int
}

func newForgets() forgets {
	return forgets{ofGroup: map[string]*api.Step{}, ofRange: map[string]*passingLegs{}}
}

// add takes a part of a run that has ended.
func (f *forgets) add(r *run, p *part) {
	if r.ofLegs {
		legs := f.ofRange[p.rangeName]
		if legs == nil || len(legs.names) == maxForgotten {
			legs = &passingLegs{rangeName: p.rangeName, due: f.flushes + passingFlushes}
			f.passing, f.ofRange[p.rangeName] = append(f.passing, legs), legs
		}
		legs.names = append(legs.names, &api.PartName{Group: slices.Clone(p.group), Id: slices.Clone(r.id[:])})
		return
	}
	step := f.ofGroup[string(p.group)]
	if step == nil || len(step.Forget) == maxForgotten {
		step = &api.Step{Verb: api.Verb_VERB_FORGET, Group: slices.Clone(p.group)}
		f.steps, f.ofGroup[string(p.group)] = append(f.steps, step), step
	}
	step.Forget = append(step.Forget, slices.Clone(r.id[:]))
}

// forgetInPassing adds to a leg's step, which is about to be sent, whatever its range has to forget.
func (d *Driver) forgetInPassing(rangeName string, req *api.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if legs := d.forgets.ofRange[rangeName]; legs != nil && len(legs.names) > 0 {
		batch.StepOf(req.Batch).AlsoForget, legs.names = legs.names, nil
		req.After = max(req.After, d.forgets.resolvedBy)
	}
}

// flush removes the steps that are due.
func (f *forgets) flush() (steps []*api.Step) {
	steps, f.steps = f.steps, nil
	clear(f.ofGroup)
	for f.flushes++; len(f.passing) > 0 && f.passing[0].due <= f.flushes; f.passing = f.passing[1:] {
		legs := f.passing[0]
		if f.passing[0] = nil; f.ofRange[legs.rangeName] == legs {
			delete(f.ofRange, legs.rangeName)
		}
		if len(legs.names) > 0 {
			steps = append(steps, &api.Step{Verb: api.Verb_VERB_FORGET, Group: legs.names[0].Group, AlsoForget: legs.names})
		}
	}
	return steps
}

// Flush deletes the records of the transactions that have ended, with one write for each key group, or for
// each range if they are legs. If that fails, the leaseholders will have it done again.
// It also vouches for the large transactions that are still being prepared.
func (d *Driver) Flush() {
	d.vouch()
	d.mu.Lock()
	steps, resolvedBy := d.forgets.flush(), d.forgets.resolvedBy
	d.mu.Unlock()
	for _, step := range steps {
		var id txn.ID
		if len(step.Forget) > 0 {
			id = txn.ID(step.Forget[0])
		}
		req := txn.Request(id, step)
		req.Background, req.After = true, resolvedBy
		d.cfg.Send(req, func(*api.Response) {})
	}
}
