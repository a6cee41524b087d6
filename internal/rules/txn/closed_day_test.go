package txn_test

import (
	"bytes"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Its caller takes that refusal as final, though the earlier copy could still commit.
func TestALegIsNotRefusedForAClosedDayWhileAnEarlierCopyIsOpen(t *testing.T) {
	const day = 5
	m, group := newLegsModel(0), []byte(accountGroups[0])
	vote := func(transaction byte, id string) *api.Vote {
		leg := &api.LegOp{Currency: "EUR", Post: &api.Post{Id: []byte(id), Amount: 1, Data: []byte(strings.Repeat("0", account.TransferNameBytes) + " "), Effective: day}}
		part := &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: group, Call: &api.LedgerOp_Leg{Leg: leg}})}
		step := &api.Step{Verb: api.Verb_VERB_PREPARE, Group: group, Part: part, Groups: [][]byte{group, []byte(accountGroups[1])}, BeganUnixMilli: modelUnixMilli + int64(transaction)}
		return m.step(&api.Request{
			Id:    &api.RequestID{UnixMilli: modelUnixMilli, Nonce: bytes.Repeat([]byte{transaction}, batch.NonceBytes)},
			Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Step{Step: step}}}},
		}).GetVote()
	}
	if first := vote(1, "a"); first.GetStanding() != api.Standing_STANDING_PREPARED || first.Day != day {
		t.Fatalf("the first copy votes %v", first)
	}
	m.books = &account.Books{Closed: day}
	if second := vote(2, "a"); second != nil {
		t.Errorf("the second copy does not wait, and votes %v", second)
	}
	if other := vote(3, "b"); other.GetStanding() != api.Standing_STANDING_REFUSED || other.Result.Results[0].Posted.Answers[0].Verdict != api.Verdict_VERDICT_PERIOD_CLOSED {
		t.Errorf("another transfer votes %v", other)
	}
}
