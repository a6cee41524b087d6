package node

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/ledger"
)

func TestTrialBalancesAndNewFeedsAddUpToZeroWhileTransfersRun(t *testing.T) {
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
		if sum := sumToSecondMark(t, books); sum != 0 {
			t.Fatalf("the entries between a new feed's first two marks add up to %d", sum)
		}
	}
	b.Stop()
	if must(t, b.Settle(ctx, kv, books)); b.Report().Transfers == 0 {
		t.Error("no transfer was made meanwhile")
	}
}

func sumToSecondMark(t *testing.T, books *ledger.Ledger) (sum int64) {
	var entries []*ledger.FeedEntry
	var marks []*client.Mark
	for event, err := range books.Feed(t.Context(), "", client.FeedOptions{MaxLag: time.Second}) {
		if must(t, err); event.Entry != nil {
			entries = append(entries, event.Entry)
		} else if marks = append(marks, event.Mark); len(marks) == 2 {
			break
		}
	}
	for _, e := range entries {
		if e.CommitTime <= marks[1].Time {
			sum += e.Amount
		}
	}
	return sum
}
