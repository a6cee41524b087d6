package participant

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const feeAccount = "east/{00000001}"

func newFeeHolder(t *testing.T) *holder {
	h := newHolder(t)
	h.runs(h.request(`then_ops{put{key:"` + feeAccount + `/balance" value:"0 0 0 0 0 0"}} then_ops{put{key:"` + feeAccount + `/currency" value:"EUR"}}`))
	return h
}

// leg returns the prepare of a leg in the fee account.
func leg(began int, amount int64, last bool) *api.Request {
	op := &api.LegOp{Currency: "EUR", Upkeep: new(api.Upkeep), Post: &api.Post{Id: fmt.Append(nil, began), Amount: amount, Data: fmt.Appendf(nil, "%032d ", 0)}}
	return txn.Request(id(began), &api.Step{
		Verb: api.Verb_VERB_PREPARE, Last: last, Group: []byte(feeAccount), Groups: [][]byte{[]byte("west/{00000002}"), []byte(feeAccount)}, BeganUnixMilli: id(began).UnixMilli(),
		Part: &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: []byte(feeAccount), Call: &api.LedgerOp_Leg{Leg: op}})},
	})
}

// lastWrite returns the vote of the latest write, and what a backup's feed sees of it.
func (h *holder) lastWrite() (*api.Vote, *api.Change) {
	out := h.logged[len(h.logged)-1]
	change, err := state.Effects(out.Command.Data).Change(feed.Filter{Shards: 1, Parts: true})
	if err != nil {
		h.Fatal(err)
	}
	return out.Response.Vote, change
}

func TestTheLastLegCommitsAsItVotesAndIsNeverOpen(t *testing.T) {
	h := newFeeHolder(t)
	h.runs(leg(1, 5, true))
	vote, change := h.lastWrite()
	if vote.Standing != txn.Committed || vote.Result.Results[0].Posted.Answers[0].Balance != 5 || h.locks.table.HasLocks() {
		t.Errorf("the vote is %v", vote)
	}
	if change.CommitTime != vote.Time || len(change.Parts) != 1 || len(change.Parts[0].Record) == 0 {
		t.Errorf("a feed sees %v", change)
	}
}

func TestALegThatIsForgottenAsItCommitsStillGivesFeedsItsTimeAndRetriesItsReceipt(t *testing.T) {
	const commitTime = nowUnixMilli*1000 + 77
	h := newFeeHolder(t)
	h.runs(leg(1, 5, false))
	h.runs(txn.Request(id(1), &api.Step{Verb: api.Verb_VERB_COMMIT, Last: true, Group: []byte(feeAccount), CommitTime: commitTime}))
	if _, change := h.lastWrite(); change.CommitTime != commitTime || len(change.Parts) != 1 || len(change.Parts[0].Record) > 0 || h.locks.table.Len() > 0 {
		t.Errorf("a feed sees %v, and %d records are left", change, h.locks.table.Len())
	}
	h.acquire(true)
	h.runs(FirstStep())
	h.runs(leg(1, 5, false))
	if vote, _ := h.lastWrite(); vote.Standing != txn.Committed || vote.Result.Results[0].Posted.Answers[0].Seq != 1 || h.locks.table.Len() > 0 {
		t.Errorf("the next holder tells a retry %v", vote)
	}
}

func TestACreditDoesNotWaitHoweverManyLegsAreOpen(t *testing.T) {
	const most = 8192
	h := newFeeHolder(t)
	for began := range most + 1 {
		h.runs(leg(began, 1, false))
	}
	h.waits(leg(most+1, -1, false))
}
