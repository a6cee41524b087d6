package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
)

var firstAccount = &api.Merchant{Region: "east", Number: 1}

// serviceWith returns the service of a new range in the given cluster and recovery epoch, with five posts of an amount.
func serviceWith(t *testing.T, cluster string, epoch uint64, amount int) *ledgerapi.Service {
	r := serveLedger(t)
	for n := range 5 {
		outputOf(t, fmt.Sprintf("ledger post east/1 --id %d --amount %d", n, amount))
	}
	return ledgerapi.New(cluster, func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := r.do(ctx, req)
		if err == nil {
			resp.RecoveryEpoch = epoch
		}
		return resp, err
	}, nil)
}

func TestEveryBookmarkNoticesAnotherHistory(t *testing.T) {
	old := serviceWith(t, "a", 0, 1)
	later := map[string]*ledgerapi.Service{"a recovery": serviceWith(t, "a", 7, 2), "another cluster": serviceWith(t, "b", 0, 2)}
	same := serviceWith(t, "b", 7, 1)
	for _, req := range []*api.StatementRequest{{}, {FromDate: "2020-03-02"}, {FirstSeq: new(int64(6))}} {
		req.Merchant, req.Limit = firstAccount, 10
		page, err := old.Statement(t.Context(), req)
		if err != nil {
			t.Fatal(err)
		}
		next := &api.StatementRequest{Merchant: firstAccount, After: page.Bookmark, Limit: 10}
		for what, service := range later {
			if _, err := service.Statement(t.Context(), next); !strings.Contains(fmt.Sprint(err), "rewritten") {
				t.Errorf("after %s, the bookmark of %v got %v", what, req, err)
			}
		}
		if _, err := same.Statement(t.Context(), next); err != nil {
			t.Errorf("with nothing lost, the bookmark of %v got %v", req, err)
		}
	}
}

func TestAStatementFromALaterDayHasNoEntryThatIsPostedMeanwhile(t *testing.T) {
	r, posts := serveLedger(t), 0
	busy := ledgerapi.New("", func(ctx context.Context, req *api.Request) (*api.Response, error) {
		posts++
		outputOf(t, fmt.Sprintf("ledger post east/1 --id %d --amount 1", posts))
		return r.do(ctx, req)
	}, nil)
	for _, last := range []*int64{nil, new(int64(1000))} {
		page, err := busy.Statement(t.Context(), &api.StatementRequest{Merchant: firstAccount, FromDate: "2020-03-02", LastSeq: last, Limit: 10})
		if err != nil || len(page.Entries) > 0 || page.NextSeq != 0 {
			t.Errorf("got %v, %v", page, err)
		}
	}
}
