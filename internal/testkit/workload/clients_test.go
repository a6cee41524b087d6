package workload

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"tallybrook.example/leasekeeper/ledger"
)

func TestSeveralClientsAreJudgedAsOneHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newFake()
		mustPass(t, start(t, Clients{shared, shared}, busy()).Wait())
		if r := start(t, Clients{newFake(), newFake()}, busy()).Wait(); r.Wrong == 0 {
			t.Error("two clients that do not see each other's posts gave no wrong answer")
		}
	})
}

func TestRunsThatShareMerchantsStillCatchAStaleAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := newFake(), busy()
		cfg.Shared = true
		first, second := start(t, f, cfg), start(t, f, cfg)
		mustPass(t, first.Wait())
		mustPass(t, second.Wait())
		if err := start(t, frozenBalances{f}, cfg).Wait().Err(); err == nil || !strings.Contains(err.Error(), "stale") {
			t.Errorf("balances that never change gave %v", err)
		}
	})
}

type frozenBalances struct{ Ledger }

func (frozenBalances) Balance(context.Context, ledger.Merchant) (int64, error) { return 0, nil }
