package ledger

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestTheTimeOfARequestsIDChangesNoEntry(t *testing.T) {
	for _, unixMilli := range []int64{0, 1e13, batch.MaxIDMilli - 1} {
		w, ctx := newTwin(t, whole), t.Context()
		call := &api.TransferCall{Id: []byte("t"), Legs: []*api.LegCall{{Account: buyer.group(), Amount: -1}, {Account: shop.group(), Amount: 1}}}
		op := &api.LedgerOp{Account: buyer.group(), Call: &api.LedgerOp_Whole{Whole: &api.LedgerCall{Call: &api.LedgerCall_Transfer{Transfer: call}}}}
		check(t, errorOf(w.books.Open(ctx, buyer, "EUR")))
		check(t, errorOf(w.books.Open(ctx, shop, "EUR")))
		if _, failure := w.server.Serve(ctx, op, &api.RequestID{UnixMilli: unixMilli}, nil); failure != nil {
			t.Fatal(failure)
		}
		if e, err := w.books.Lookup(ctx, shop, "t"); err != nil || e.Time.Sub(w.now).Abs() > time.Second || e.Transfer == "" {
			t.Errorf("under an ID of the time %d, the leg is %+v: %v", unixMilli, e, err)
		}
	}
}
