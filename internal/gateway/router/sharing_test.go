package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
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

func TestReadsThatShareARequestRestAndOutliveItsCaller(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.forbidCopies()
		n.router.cfg.ShareGets = true
		n.read("a", "b")
		sent := n.expect("at first", "a", "b")
		n.start(time.Second, readOf("hot"))
		var answered atomic.Int64
		for range 100 {
			n.router.Start(t.Context(), readOf("hot"), func(_ *api.Response, err error) {
				if err == nil {
					answered.Add(1)
				}
			})
		}
		time.Sleep(900 * time.Millisecond)
		if swept, resting := n.swept(); resting != 101 {
			t.Errorf("%d calls are swept and %d rest", swept, resting)
		}
		time.Sleep(200 * time.Millisecond)
		n.answer(nil, sent...)
		if n.answer(nil, n.expect("once the first caller has gone", "hot")...); answered.Load() != 100 {
			t.Errorf("%d of the others were answered", answered.Load())
		}
	})
}

func TestJoinersThatHaveAllGivenUpGetNoLeader(t *testing.T) {
	r := New(Config{})
	defer r.Close()
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	joiner := func(ctx context.Context) *call { return &call{ctx: ctx, deadline: clock.Never} }
	if alone := r.handOver([]*call{joiner(gone), joiner(gone)}); len(alone) != 2 || len(alone[1].joiners) > 0 {
		t.Errorf("%d are left alone", len(alone))
	}
	all := []*call{joiner(gone), joiner(t.Context()), joiner(gone)}
	if alone := r.handOver(all); len(alone) != 2 || all[0].joined != all[1] {
		t.Errorf("%d are left alone, and the oldest follows %p", len(alone), all[0].joined)
	}
}
