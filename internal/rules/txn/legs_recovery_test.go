package txn_test

import (
	"maps"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// TestModelOfLegsWithARecovery rebuilds the first account's range from a replica that was cut off, whose last entry never
// committed. If that entry is a last leg, the recovery posts it, though the range may since have voted no.
// The other ranges must still agree with each other, and with what the callers were told.
func TestModelOfLegsWithARecovery(t *testing.T) {
	t.Parallel()
	revived := 0
	for seed := range *walks / 2 {
		m := newLegsModel(seed)
		m.splits, m.recovers = []int{1}, true
		if err := m.walk(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if m.epoch != 0 {
			revived += m.survivor.last
		}
	}
	if t.Logf("%d recoveries posted a last leg that had not committed", revived); revived == 0 {
		t.Error("the model tests too little")
	}
}

// rebuiltSpan has the keys of the range that is recovered.
var rebuiltSpan = keys.Span{End: []byte(accountGroups[1])}

// epochOf returns the recovery epoch of a group's range.
func (m *legsModel) epochOf(group []byte) ranges.RecoveryEpoch {
	if rebuiltSpan.Contains(group) {
		return m.epoch
	}
	return 0
}

// mayCutOff sometimes has a holder log a step that no other replica ever gets. The step's sender may or may not try again.
func (m *legsModel) mayCutOff(msg message) (lost bool) {
	step := batch.StepOf(msg.req.Batch)
	if !m.recovers || m.survivor != nil || !rebuiltSpan.Contains(step.Group) || !step.Last && m.random.IntN(16) > 0 {
		return false
	}
	m.survivor = &legsModel{
		random: m.random, drivers: m.drivers, splits: m.splits, histories: map[txn.ID]*partsHistory{},
		keys: maps.Clone(m.keys), memory: maps.Clone(m.memory), parts: maps.Clone(m.parts), clocks: maps.Clone(m.clocks),
	}
	m.survivor.step(msg.req)
	if lost = m.random.IntN(4) > 0; lost && msg.done != nil {
		msg.done(&api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}})
	}
	return lost
}

// rebuild goes back to the replica that was cut off, if there is one.
func (m *legsModel) rebuild() {
	if m.survivor != nil && m.epoch == 0 {
		m.epoch = slowEpoch
		takeRebuilt(m.keys, m.survivor.keys)
		takeRebuilt(m.memory, m.survivor.memory)
		takeRebuilt(m.parts, m.survivor.parts)
	}
}

func takeRebuilt[V any](present, survivor map[string]V) {
	maps.DeleteFunc(present, func(key string, _ V) bool { return rebuiltSpan.Contains([]byte(key)) })
	for key, value := range survivor {
		if rebuiltSpan.Contains([]byte(key)) {
			present[key] = value
		}
	}
}

func TestARevivedLegIsJoinedOnlyIfNoPartWasAborted(t *testing.T) {
	const inquire, fence = api.Verb_VERB_INQUIRE, api.Verb_VERB_FENCE
	type answer struct {
		part  int
		asked api.Verb
		vote  *api.Vote
	}
	revived, committed := &api.Vote{Standing: txn.Committed, Revived: true, Time: 9, Day: 9}, &api.Vote{Standing: txn.Committed, Time: 7, Day: 7}
	fenced, refused := &api.Vote{Standing: txn.Fenced, Time: 1, Day: 1}, &api.Vote{Standing: txn.Refused}
	for _, c := range []struct {
		name    string
		answers []answer
		want    api.Verb
		// at is the time and the day of a commit.
		at int64
	}{
		{"it decides nothing alone", []answer{{0, fence, revived}, {1, fence, fenced}}, fence, 0},
		{"the others are all open", []answer{{0, inquire, revived}, {1, fence, fenced}, {2, fence, fenced}}, api.Verb_VERB_SETTLE_COMMIT, 9},
		{"another was aborted", []answer{{0, inquire, revived}, {1, fence, refused}, {2, fence, fenced}}, api.Verb_VERB_SETTLE_ABORT, 0},
		{"another followed a later yes", []answer{{1, fence, committed}, {0, fence, revived}}, api.Verb_VERB_SETTLE_COMMIT, 7},
		{"a no is asked for again", []answer{{0, inquire, refused}, {1, fence, fenced}, {2, fence, fenced}}, fence, 0},
		{"that no has been replaced", []answer{{0, inquire, refused}, {1, fence, fenced}, {2, fence, fenced}, {0, fence, revived}}, api.Verb_VERB_SETTLE_COMMIT, 9},
	} {
		poll := txn.NewPoll(3)
		for _, a := range c.answers {
			poll.Hear(a.part, a.asked, a.vote)
		}
		if got := poll.Verdict(); got != c.want || c.at != 0 && (int64(poll.CommitTime()) != c.at || poll.CommitDay() != c.at) {
			t.Errorf("%s: got %v at %d on day %d, want %v at %d", c.name, got, poll.CommitTime(), poll.CommitDay(), c.want, c.at)
		}
	}
}
