package txn_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// TestModelOfLegsWithARecovery rebuilds the first account's range from a replica that was cut off, whose last entry never
// committed. That is often the yes that would have decided a transfer, to which the range may since have said no.
// The recovery must post no leg of a transfer that did not happen, and the other ranges must agree with each other and with the callers.
func TestModelOfLegsWithARecovery(t *testing.T) {
	t.Parallel()
	revived := 0
	for seed := range *walks / 2 {
		m := newLegsModel(seed)
		m.splits, m.recovers = []int{1}, true
		if err := m.walk(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if m.epoch != 0 && m.deciding {
			revived++
		}
	}
	if t.Logf("%d recoveries brought back a deciding vote that had not committed", revived); revived == 0 {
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
	if !m.recovers || m.survivor != nil || !rebuiltSpan.Contains(step.Group) || !m.decides(msg.req) && m.random.IntN(16) > 0 {
		return false
	}
	m.survivor = &legsModel{
		random: m.random, drivers: m.drivers, splits: m.splits, histories: map[txn.ID]*partsHistory{},
		keys: maps.Clone(m.keys), memory: maps.Clone(m.memory), parts: maps.Clone(m.parts), clocks: maps.Clone(m.clocks),
	}
	m.deciding = m.decides(msg.req)
	m.survivor.step(msg.req)
	if lost = m.random.IntN(4) > 0; lost && msg.done != nil {
		msg.done(&api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}})
	}
	return lost
}

// decides reports whether req is a prepare whose vote is the only one that its transaction lacks.
func (m *legsModel) decides(req *api.Request) bool {
	step := batch.StepOf(req.Batch)
	return step.Verb == api.Verb_VERB_PREPARE && len(step.Groups) > 1 && !slices.ContainsFunc(step.Groups, func(group []byte) bool {
		_, voted := m.parts[string(group)+txn.IDOf(req.Id).String()]
		return voted == bytes.Equal(group, step.Group)
	})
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

func TestAPartThatHasCommittedGivesTheTimeAndDayAfterARecovery(t *testing.T) {
	votes := []*api.Vote{{Standing: txn.Fenced, Time: 9, Day: 9}, {Standing: txn.Committed, Time: 7, Day: 7}}
	for first := range votes {
		poll := txn.NewPoll(2)
		poll.Hear(first, api.Verb_VERB_FENCE, votes[first])
		poll.Hear(1-first, api.Verb_VERB_FENCE, votes[1-first])
		if poll.Verdict() != api.Verb_VERB_SETTLE_COMMIT || poll.CommitTime() != 7 || poll.CommitDay() != 7 {
			t.Errorf("with part %d heard first: got %v at %d on day %d", first, poll.Verdict(), poll.CommitTime(), poll.CommitDay())
		}
	}
}
