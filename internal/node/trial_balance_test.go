package node

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/ledger"
)

func TestATrialBalanceIsZeroWhileTransfersRun(t *testing.T) {
	t.Parallel()
	nodes, ctx := newCluster(t), t.Context()
	kv := nodes[0].dialClient()
	books := ledger.New(kv)
	b := value(bank.Start(ctx, bank.Config{Merchants: 1000, Regions: []string{"east", "west"}, Rate: 50, Seed: 1}, books))
	defer b.Stop()
	admin, service := api.NewAdminClient(nodes[1].conn()), api.NewLedgerClient(nodes[1].conn())
	for _, account := range b.Accounts()[:8] {
		_, _ = admin.Split(ctx, &api.SplitRequest{Key: []byte(account.String())}) // The totals must be zero whether or not it splits.
		if got := value(books.TrialBalance(ctx, "")); fmt.Sprint(got.Totals) != "map[EUR:0 USD:0]" || got.Accounts != 16 {
			t.Fatalf("the package gave %+v", got)
		}
		if got := value(service.TrialBalance(ctx, new(api.TrialBalanceRequest))); fmt.Sprint(got.Totals) != "map[EUR:0 USD:0]" || got.Accounts != 16 {
			t.Fatalf("the service gave %v", got)
		}
	}
	b.Stop()
	if must(t, b.Settle(ctx, kv, books)); b.Report().Transfers == 0 {
		t.Error("no transfer was made meanwhile")
	}
}
