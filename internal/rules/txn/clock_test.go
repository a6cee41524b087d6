package txn_test

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

func TestAConditionOnTheClockIsJudgedWhenThePartVotes(t *testing.T) {
	group, deadline := []byte("0}"), "0}deadline"
	part := &api.Part{Commuting: true, Batch: &api.Batch{
		Conditions: []*api.Condition{{Key: []byte(deadline), Target: api.Target_TARGET_INTEGER, Comparison: api.Comparison_COMPARISON_GREATER, ClockUnit: 1}},
		ThenOps:    []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: group}}}},
	}}
	for votesAt, commits := range map[int64]bool{99: true, 100: false} {
		r := newModel(1, messagesOnly).ranges[0]
		r.keys[deadline], r.holder.Now = batch.Record{Value: []byte("100"), Version: 1}, votesAt
		r.step(txn.Request(txn.IDOf(someID), &api.Step{Verb: api.Verb_VERB_PREPARE, Group: group, Groups: [][]byte{group}, Part: part}))
		r.holder.Now = 200
		vote := r.step(txn.Request(txn.IDOf(someID), &api.Step{Verb: api.Verb_VERB_COMMIT, Group: group})).Vote
		if r.keys[string(group)].Exists() != commits || (vote.Standing == txn.Committed) != commits {
			t.Errorf("a part that voted at %d ended with %v", votesAt, vote)
		}
	}
}
