package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// maxOpen bounds the open parts of one group, since a prepare may be compared with them all.
// It is enough for 32,000 transactions a second that each last a quarter of a second. A leg that
// is a credit is compared with none, so it does not wait for room.
const maxOpen = 8192

// copyGroups returns a copy of groups, and that of the one among them which is given.
func copyGroups(groups [][]byte, one []byte) (copied [][]byte, copyOfOne []byte) {
	all, copied := slices.Concat(groups...), make([][]byte, len(groups))
	for i, group := range groups {
		if copied[i], all = all[:len(group):len(group)], all[len(group):]; bytes.Equal(group, one) {
			copyOfOne = copied[i]
		}
	}
	return copied, copyOfOne
}

// prepare votes on a new part, given those that are open in its group.
func (s *stepper) prepare(open []*Record) (Decision, error) {
	// The record outlasts the request's memory.
	part := batch.CopyPart(s.Part)
	groups, group := copyGroups(s.Groups, s.Group)
	// A condition on the clock keeps the present reading, since a later one could fail a part that has voted yes.
	for _, c := range part.Batch.Conditions {
		batch.FixClock(c, s.Now)
	}
	r := &Record{
		Age: Age{s.BeganUnixMilli, s.id}, Standing: Prepared, Group: group, Groups: groups, Digest: s.Digest,
		Time: s.Time, Epoch: s.Epoch, ExpectedEpochs: slices.Clone(s.ExpectedEpochs), Part: part,
	}
	if batch.LegOf(r.Part) != nil {
		return s.prepareLeg(r, open)
	}
	r.footprint = footprintOf(r.Part)
	if rivals, err := s.conflicts(r, open); err != nil || len(rivals) > 0 || len(open) >= maxOpen {
		return Decision{Rivals: rivals}, err
	}
	trial, headroom, err := s.data.Try(s.Part.Batch)
	if err != nil {
		return Decision{}, err
	}
	if !r.locked() && !succeeded(s.Part, trial) && !outOfRange(trial.Error) {
		// Another group may already show a transaction whose part here is still open.
		if rivals := writingWhatIsRead(open, s.Part.Batch.ElseOps); len(rivals) > 0 {
			return Decision{Rivals: rivals}, nil
		}
	}
	// One response carries every part's result.
	share := batch.MaxResultBytes / len(s.Groups)
	switch {
	case s.Part.Otherwise && trial.Error.GetCode() == api.Code_CODE_NOT_INTEGER:
		return s.unreadable(trial.Error)
	case trial.Error == nil && trial.Result.SizeVT()+headroom > share:
		return s.refuse(&api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf(
			"each of %d parts may return %d bytes, and the one in key group %q would return more: ask for less", len(s.Groups), share, s.Group)}), nil
	case trial.Error != nil:
		return s.undone(r, open, trial.Error)
	case !succeeded(s.Part, trial):
		return s.refuseWith(trial), nil
	case r.locked():
		return s.accept(r), nil
	}
	return s.reserve(r, open)
}

// prepareLeg is prepare for a leg of a transfer. What that relies on is known only once it has been tried.
func (s *stepper) prepareLeg(r *Record, open []*Record) (Decision, error) {
	leg := batch.LegOf(r.Part).GetLeg()
	trial, _, err := s.data.Try(r.Part.Batch)
	if err != nil {
		return Decision{}, err
	} else if trial.Error != nil {
		return s.refuse(trial.Error), nil
	}
	if leg.Terms = trial.Result.Results[0].Posted.Terms; leg.Terms == nil {
		return s.refuseWith(trial), nil // Its sender reads the account, so this need wait for no open part.
	}
	r.Day, r.footprint = leg.Terms.Day, footprintOf(r.Part)
	if rivals, err := s.conflicts(r, open); err != nil || len(rivals) > 0 || len(open) >= maxOpen && !r.footprint.credit {
		return Decision{Rivals: rivals}, err
	}
	switch {
	case !trial.Result.Succeeded:
		return s.unlessFunded(r, open, s.refuseWith(trial))
	case len(open) == 0:
		return s.accept(r), nil
	}
	return s.reserve(r, open)
}

// refuseWith votes no with the result of a trial that has not succeeded.
func (s *stepper) refuseWith(trial *api.Response) Decision {
	d := s.refuse(nil)
	d.Vote.Result, d.Vote.Revision = trial.Result, trial.Revision
	return d
}

func (s *stepper) accept(r *Record) Decision {
	return Decision{Vote: s.voteOf(r, Prepared), Save: r}
}

// conflicts returns the open parts beside which r cannot even be tried.
func (s *stepper) conflicts(r *Record, open []*Record) (rivals []*Record, err error) {
	if r.locked() || len(open) == 0 {
		return slices.Clone(open), nil
	}
	found := map[string]bool{}
	exists := func(key []byte) bool {
		if _, known := found[string(key)]; !known {
			record, failure := s.data.Get(key)
			found[string(key)], err = record.Exists(), cmp.Or(err, failure)
		}
		return found[string(key)]
	}
	if s.crowd != nil && !s.crowd.disturbs(r.reach(), exists) {
		return nil, err
	}
	// As a crowd of one, the part can be compared with another by one lookup for each of that one's keys.
	alone := newCrowd()
	alone.change(r.reach(), 1)
	for _, other := range open {
		if other.locked() || alone.disturbs(other.reach(), exists) {
			rivals = append(rivals, other)
		}
	}
	return rivals, err
}

// reserve follows a commuting part's successful trial. The part votes yes only if its bounds,
// and those of the open parts, hold for every outcome of the others.
func (s *stepper) reserve(r *Record, open []*Record) (Decision, error) {
	for _, mine := range r.reach().sums {
		value, err := s.present(mine)
		if err != nil {
			return Decision{}, err
		}
		if s.crowd != nil && s.crowd.admits(mine, value) || escrowAt(open, mine.field).admits(mine, value) {
			continue
		}
		if rivals := addingTo(open, mine.field); len(rivals) > 0 {
			return Decision{Rivals: rivals}, nil
		}
		return s.refuse(&api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf(
			"whether the part can add to key %q depends on the time at which it commits", mine.key)}), nil
	}
	return s.accept(r), nil
}

// unreadable follows the trial of a part that needs a condition to fail, and has met a value that is no
// integer. If a condition met it, then none has failed, and the error is not that of the part's branch.
func (s *stepper) unreadable(why *api.Error) (Decision, error) {
	tested, _, err := s.data.Try(&api.Batch{Conditions: s.Part.Batch.Conditions})
	if err != nil || tested.Error == nil {
		return s.refuse(why), err
	}
	d := s.refuse(nil)
	d.Vote.Result, d.Vote.Revision = &api.BatchResult{Succeeded: true}, tested.Revision
	return d, nil
}

func outOfRange(why *api.Error) bool {
	return why.GetCode() == api.Code_CODE_OUT_OF_BOUNDS || why.GetCode() == api.Code_CODE_OVERFLOW
}

// undone follows a trial that an operation has undone.
func (s *stepper) undone(r *Record, open []*Record, why *api.Error) (Decision, error) {
	if r.locked() || !outOfRange(why) {
		return s.refuse(why), nil
	}
	return s.unlessFunded(r, open, s.refuse(why))
}

// unlessFunded returns the refusal of a commuting part, unless the open parts could yet make
// room for one of its adds. It then waits to see whether they do.
func (s *stepper) unlessFunded(r *Record, open []*Record, refusal Decision) (Decision, error) {
	var rivals []*Record
	for _, mine := range r.reach().sums {
		value, err := s.present(mine)
		if err != nil {
			return Decision{}, err
		}
		failed := mine.fails(widen(value), low) != neither
		if failed && !escrowAt(open, mine.field).dooms(mine, value) {
			rivals = append(rivals, addingTo(open, mine.field)...)
		}
	}
	if len(rivals) > 0 {
		return Decision{Rivals: rivals}, nil
	}
	return refusal, nil
}

// present returns the value that a sum's field has now.
func (s *stepper) present(of *sum) (int64, error) {
	record, err := s.data.Get(of.adds[0].Key)
	value, _ := of.in(record) // If it is no integer, the trial fails.
	return value, err
}

func addingTo(open []*Record, at field) []*Record {
	return slices.DeleteFunc(slices.Clone(open), func(r *Record) bool { return r.reach().sumAt(at) == nil })
}
