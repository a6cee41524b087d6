package participant

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

const feeAccount = "east/{00000001}"

func newFeeHolder(t *testing.T) *holder {
	h := newHolder(t)
	h.runs(h.request(`then_ops{put{key:"` + feeAccount + `/balance" value:"0 0 0 0 0 0"}} then_ops{put{key:"` + feeAccount + `/currency" value:"EUR"}}`))
	return h
}

// leg returns the prepare of a leg in the fee account.
func leg(began int, amount int64) *api.Request {
	op := &api.LegOp{Currency: "EUR", Upkeep: new(api.Upkeep), Post: &api.Post{Id: fmt.Append(nil, began), Amount: amount, Data: fmt.Appendf(nil, "%032d ", 0)}}
	return txn.Request(id(began), &api.Step{
		Verb: api.Verb_VERB_PREPARE, Group: []byte(feeAccount), Groups: [][]byte{[]byte("west/{00000002}"), []byte(feeAccount)}, BeganUnixMilli: id(began).UnixMilli(),
		Part: &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: []byte(feeAccount), Call: &api.LedgerOp_Leg{Leg: op}})},
	})
}

func TestACreditDoesNotWaitHoweverManyLegsAreOpen(t *testing.T) {
	const most = 8192
	h := newFeeHolder(t)
	for began := range most + 1 {
		h.runs(leg(began, 1))
	}
	h.waits(leg(most+1, -1))
}
