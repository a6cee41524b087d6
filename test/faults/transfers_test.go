//go:build faults

package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/verify"
	"tallybrook.example/leasekeeper/ledger"
)

// Each range has one account. The first range's survivors miss a round of transfers, which other ranges keep.
func TestRepeatedTransfersPostOnlyTheLegsThatARecoveryLost(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	l := ledger.New(c.connect(t))
	account := func(r int) ledger.Merchant {
		return ledger.Merchant{Region: lab.Regions[r*len(lab.Regions)/identityRanges], Number: uint32(r*lab.MerchantsPerRange + 1)}
	}
	for r := range identityRanges {
		must(l.Open(c.ctx, account(r), "EUR"))(t)
	}
	// payAll has the first account pay 1 to each of the others.
	payAll := func(round string) {
		c.within(t, settleTimeout, func(ctx context.Context) error {
			var all errgroup.Group
			for r := 1; r < identityRanges; r++ {
				all.Go(func() error {
					_, err := l.Transfer(ctx, ledger.Transfer{ID: fmt.Sprint(round, r), Legs: []ledger.Leg{{Merchant: account(0), Amount: -1}, {Merchant: account(r), Amount: 1}}})
					return err
				})
			}
			return all.Wait()
		})
	}
	balances := func() (each []int64, sum int64) {
		for r := range identityRanges {
			c.within(t, settleTimeout, func(ctx context.Context) error {
				found, err := l.Reconcile(ctx, account(r))
				if err == nil {
					each, sum = append(each, found.Balance), sum+found.Balance
				}
				return err
			})
		}
		return each, sum
	}

	payAll("before")
	voters := c.machinesOf(t, accountIn(0))
	doomed, behind := voters[:3], voters[3:]
	c.killAll(t, behind...)
	payAll("missed")
	c.killAll(t, doomed...)
	c.startAll(t, behind...)
	c.within(t, settleTimeout, func(context.Context) error {
		if plan, err := c.runCLI("recover"); !strings.Contains(plan, "--lost "+c.lostIDs(t, doomed...)+" --confirm") {
			return fmt.Errorf("the plan is (%w):\n%s", err, plan)
		}
		_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, doomed...))
		return err
	})
	if each, sum := balances(); sum == 0 {
		t.Fatalf("the test needs a transfer that has lost one leg, and the balances are %v", each)
	}

	payAll("before")
	payAll("missed")
	if each, sum := balances(); sum != 0 || slices.ContainsFunc(each[1:], func(balance int64) bool { return balance != 2 }) {
		t.Errorf("after the repeats, the balances are %v", each)
	}
}

func TestTransfersAndHoldsThatAreOpenAtALossAreWholeAfterTheRecovery(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	mended := must(verify.RecoverAmongTransfers(c.ctx, c.Lab, newSeed(t, "transfers")))(t)
	if t.Logf("%+v", mended); mended.Rebuilt == 0 {
		t.Error("no account was rebuilt")
	}
}
