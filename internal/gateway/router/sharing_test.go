package router

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestBalancesShareARequestOnlyWithBalances(t *testing.T) {
	group := []byte("east/{00000042}")
	alone := func(op *api.Op) *api.Request {
		return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}, Overtake: true}}
	}
	of := func(op *api.LedgerOp) *api.Request { return alone(&api.Op{Op: &api.Op_Ledger{Ledger: op}}) }
	balance := of(&api.LedgerOp{Account: group, Call: &api.LedgerOp_Balance{Balance: &api.ReadBalance{}}})
	list := of(&api.LedgerOp{Account: group, Call: &api.LedgerOp_Entries{Entries: &api.ReadEntries{}}})
	get := alone(&api.Op{Op: &api.Op_Get{Get: &api.Get{Key: group}}})
	if !isPlainGet(balance) || isPlainGet(list) || !sameKind(balance.Batch, balance.Batch) || sameKind(balance.Batch, get.Batch) {
		t.Error("a balance must share with another, and not with a list or a get of the same key")
	}
	answer := &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Number: -7}}}}
	if got := copyOfGet(answer).Result.Results[0].Number; got != -7 {
		t.Errorf("a joiner's balance is %d", got)
	}
}
