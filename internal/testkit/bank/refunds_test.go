package bank

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/ledger"
)

// typedStore has its ledgers send their own operations.
type typedStore struct{ client.Transactor }

func (typedStore) LedgerSupport() api.LedgerSupport { return api.LedgerSupport_LEDGER_SUPPORT_OPS }

// asNode returns store with the calls that a node makes. Each request takes a while, so that others come between.
func asNode(store client.DoFunc) typedStore {
	var kv typedStore
	kv.Transactor = client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		time.Sleep(10 * time.Millisecond)
		if op := batch.LedgerOpOf(req.Batch); op.GetWhole() != nil {
			result, failure := ledger.NewServer(ledger.New(kv)).Serve(ctx, op, nil, nil)
			return &api.Response{Error: failure, Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}}, nil
		}
		return store(ctx, req)
	}).(client.Transactor)
	return kv
}

// inClaims plants a change in each part of a transaction that puts a key with the given text.
func inClaims(text string, change func(*api.Batch)) bug {
	return func(req *api.Request, _ []*api.Part, _ func(*api.Request) *api.Response) *api.Response {
		for _, part := range batch.TransactionOf(req.Batch).GetParts() {
			if bytes.Contains(part.Batch.ThenOps[0].GetPut().GetKey(), []byte(text)) {
				change(part.Batch)
			}
		}
		return nil
	}
}

func TestTheJudgeCatchesPlantedBugsOfRefunds(t *testing.T) {
	unconditional := func(b *api.Batch) { b.Conditions = nil }
	misplaced := func(b *api.Batch) {
		put := b.ThenOps[0].GetPut()
		b.Conditions, put.Key = nil, append(slices.Clone(put.Key), '!')
	}
	for name, c := range map[string]struct {
		planted bug
		verdict string
	}{
		"none":                          {inLegs(func(*api.Batch) {}), "^<nil>$"},
		"a refund overlooks the others": {inClaims(account.ReversalsPart, unconditional), "first answered|is found as"},
		"refunds are not listed":        {inClaims(account.ReversalsPart, misplaced), "which exceeds it"},
		"references are not stored":     {inClaims(account.RefKeys, misplaced), "the same reference"},
		"a capture leaves its hold as it is": {inLegs(func(b *api.Batch) {
			if leg := batch.LedgerOpOf(b).GetLeg(); leg.GetKeepOpen() {
				leg.Hold = nil
			}
		}), "had at most"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				kv := asNode(oneRange(t, c.planted))
				books := []Books{ledger.New(kv), ledger.New(kv)}
				b, err := Start(t.Context(), Config{Merchants: 90, Regions: []string{"east", "west"}, Rate: 100, Seed: 1, Refunders: books}, books...)
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(5 * time.Second)
				b.Stop()
				err = b.Settle(t.Context(), kv, ledger.New(kv))
				if !regexp.MustCompile(c.verdict).MatchString(fmt.Sprint(err)) || err != nil && !errors.Is(err, ErrBroken) {
					t.Errorf("the verdict is %v, want %q", err, c.verdict)
				}
				if r := b.Report(); err == nil && (min(r.Refunds, r.Exceeding, r.Parts, r.TakenRefs) == 0 || r.Failure != nil) {
					t.Errorf("something never happened: %+v", r)
				}
			})
		})
	}
}
