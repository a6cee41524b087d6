package txn

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Data is a key group as one step finds it. Its errors are the disk's.
type Data interface {
	batch.View
	// Recall returns what the group remembers under the transaction's ID.
	Recall() (Memory, error)
	// Try evaluates a batch as batch.Voting, and discards its writes. headroom is how much its result may yet grow.
	Try(*api.Batch) (_ *api.Response, headroom int, _ error)
	// Run evaluates it as batch.Committing, and keeps its writes. A step runs at most one.
	Run(*api.Batch) (*api.Response, error)
}

// Memory is what a group remembers under one request ID, which it does for ten minutes.
type Memory struct {
	// Found means that something is remembered. Vote is nil if that was an ordinary write.
	Found  bool
	Digest uint64
	Vote   *api.Vote
	// TooOld means that something may have been forgotten, and TooNew that the range takes no ID so far ahead.
	TooOld, TooNew bool
	// PresentUnixMilli is then the time to give a new ID.
	PresentUnixMilli int64
}

// Holder is what a step needs to know of its range.
type Holder struct {
	// Time is the timestamp of the step's entry.
	Time  clock.Timestamp
	Epoch ranges.RecoveryEpoch
	// Now is the store's clock, as the step's batch will read it, in Unix milliseconds.
	Now int64
}

// Decision is what a holder does about one step.
type Decision struct {
	// Vote is the answer. It is nil if the step must wait, and then nothing changes.
	Vote *api.Vote
	// Rivals are the open parts that it waits for.
	Rivals []*Record
	// Remember means that Vote is to be stored under the transaction's ID.
	Remember bool
	// Save is a record to store, or nil, and Drop has those to delete.
	Save *Record
	Drop []*Record
}

// Decide decides a step that has passed batch.Check. It does not change t.
func (t *Table) Decide(id ID, step *api.Step, h Holder, data Data) (d Decision, err error) {
	if step.Verb == api.Verb_VERB_FORGET {
		d.Vote = new(api.Vote)
		for _, id := range step.Forget {
			t.forget(step.Group, id, &d)
		}
	} else if d, err = t.decide(id, step, h, data); d.Vote == nil {
		return d, err
	}
	for _, name := range step.AlsoForget {
		t.forget(name.GetGroup(), name.GetId(), &d)
	}
	return d, err
}

func (t *Table) decide(id ID, step *api.Step, h Holder, data Data) (Decision, error) {
	s := stepper{Step: step, Holder: h, id: id, data: data, crowd: t.crowds[string(step.Group)]}
	record := t.Find(step.Group, id)
	switch {
	case record != nil && record.Digest != step.Digest:
		return s.reused(), nil
	case record != nil && record.Open():
		return s.resolve(record)
	}
	memory, err := data.Recall()
	switch {
	case err != nil:
		return Decision{}, err
	case memory.Found:
		return s.repeat(memory), nil
	case record != nil:
		return Decision{Vote: s.voteOf(record, Committed)}, nil
	case memory.TooOld:
		// This is logged too, since by the next holder's clock the ID may be young enough.
		vote := s.vote(Lost, 0)
		vote.Error = &api.Error{Code: api.Code_CODE_ID_TOO_OLD, IdUnixMilli: memory.PresentUnixMilli}
		return Decision{Vote: vote, Remember: true}, nil
	case !s.inExpectedEpoch():
		// This is logged too, so that a driver which knows of the recovery cannot get a yes afterwards.
		return Decision{Vote: s.vote(Lost, 0), Remember: true}, nil
	case step.Verb != api.Verb_VERB_PREPARE:
		// A part that has not voted votes no, so a prepare that is still on its way will be refused.
		return s.refuse(nil), nil
	case memory.TooNew:
		return s.refuse(&api.Error{Code: api.Code_CODE_ABORTED, Message: "the transaction's ID is from the future: make IDs from the cluster's time"}), nil
	}
	return s.prepare(t.OpenIn(step.Group))
}

// forget has d drop the record of a part, if that has committed.
func (t *Table) forget(group, id []byte, d *Decision) {
	if len(id) != len(ID{}) {
		return
	}
	if r := t.Find(group, ID(id)); r != nil && !r.Open() {
		d.Drop = append(d.Drop, r)
	}
}

// stepper is one step and its surroundings.
type stepper struct {
	*api.Step
	Holder
	id   ID
	data Data
	// crowd is nil unless the group has many open parts.
	crowd *crowd
}

// inExpectedEpoch reports whether the range is in the epoch whose vote the driver asks for.
// If it is not, it cannot say what that vote was, since a recovery may have lost or replaced it.
func (s *stepper) inExpectedEpoch() bool { return uint64(s.Epoch) == s.ExpectedEpoch }

func (s *stepper) vote(standing api.Standing, at clock.Timestamp) *api.Vote {
	return &api.Vote{Standing: standing, Time: int64(at), RecoveryEpoch: uint64(s.Epoch)}
}

// voteOf returns the vote of a part that has a record.
func (s *stepper) voteOf(r *Record, standing api.Standing) *api.Vote {
	vote := s.vote(standing, r.Time)
	vote.Day = r.Day
	return vote
}

func (s *stepper) refuse(why *api.Error) Decision {
	vote := s.vote(Refused, 0)
	vote.Error = why
	return Decision{Vote: vote, Remember: true}
}

// reused refuses a transaction whose ID belongs to another request. That request's own record
// keeps the refusal in force.
func (s *stepper) reused() Decision {
	if !s.inExpectedEpoch() {
		return Decision{Vote: s.vote(Lost, 0)}
	}
	why := &api.Error{Code: api.Code_CODE_INVALID, Message: "the request ID was already used for a different request: give each write an ID of its own"}
	return Decision{Vote: s.refuse(why).Vote}
}

func (s *stepper) repeat(memory Memory) Decision {
	switch vote := memory.Vote; {
	case vote.GetStanding() == Lost:
	case vote == nil || memory.Digest != s.Digest:
		return s.reused()
	case vote.Standing == Refused && (vote.RecoveryEpoch != uint64(s.Epoch) || !s.inExpectedEpoch()):
		// A recovery applies entries that never committed, so this no may have been replaced by a yes.
		return Decision{Vote: s.vote(Lost, 0)}
	}
	return Decision{Vote: memory.Vote}
}

// resolve decides a step for a part that is open.
func (s *stepper) resolve(r *Record) (Decision, error) {
	standing := r.Standing
	if r.Epoch != s.Epoch {
		standing = Fenced // A recovery may equally have brought back a yes that a no had replaced.
	}
	verb := s.Verb
	settles := verb == api.Verb_VERB_SETTLE_COMMIT || verb == api.Verb_VERB_SETTLE_ABORT
	if !settles && !slices.Equal(s.ExpectedEpochs, r.ExpectedEpochs) {
		// This driver counts other votes than the one that prepared the part, so the two could disagree.
		verb = api.Verb_VERB_FENCE
	}
	switch {
	case verb == api.Verb_VERB_SETTLE_COMMIT, verb == api.Verb_VERB_COMMIT && standing == Prepared:
		return s.commit(r)
	case verb == api.Verb_VERB_SETTLE_ABORT, verb == api.Verb_VERB_ABORT && standing == Prepared:
		d := s.refuse(nil)
		d.Drop = []*Record{r}
		return d, nil
	case verb == api.Verb_VERB_FENCE && standing == Prepared:
		fenced := *r
		fenced.Standing = Fenced
		return Decision{Vote: s.voteOf(r, Fenced), Save: &fenced}, nil
	}
	return Decision{Vote: s.voteOf(r, standing)}, nil
}

// commit runs the part. Its record stays until every part has been resolved, since one that
// is still open may ask after the request ID has been forgotten.
func (s *stepper) commit(r *Record) (Decision, error) {
	resp, err := s.data.Run(r.BatchOn(s.CommitDay))
	if err != nil {
		return Decision{}, err
	}
	done := *r
	done.Standing, done.Time, done.Day, done.Part, done.footprint = Committed, clock.Timestamp(s.CommitTime), s.CommitDay, nil, nil
	vote := s.voteOf(&done, Committed)
	switch ops, _ := batch.Branches(r.Part); {
	case !succeeded(r.Part, resp):
		// The locks rule this out, unless a recovery has taken keys from under them.
		vote.Error = &api.Error{Code: api.Code_CODE_KEYS_LOST, Message: fmt.Sprintf("key group %q has lost keys that its part relied on", r.Group)}
	case len(resp.Result.Results) == len(ops):
		vote.Result, vote.Revision = resp.Result, resp.Revision
	}
	return Decision{Vote: vote, Remember: true, Save: &done}, nil
}

func succeeded(p *api.Part, resp *api.Response) bool {
	return resp.Error == nil && resp.Result.Succeeded != p.Otherwise
}
