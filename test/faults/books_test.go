//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/periods"
	"tallybrook.example/leasekeeper/ledger"
)

// setClocks has the slowest nodes' clocks show a time, and the others' run 250 ms ahead of those.
func (c cluster) setClocks(t *testing.T, slowest time.Time, ahead []lab.NodeID) {
	by := time.Until(slowest)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: c.IDs(), By: by}))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: ahead, By: by + 250*time.Millisecond}))
}

func (c cluster) totalAt(t *testing.T, books *ledger.Ledger, day ledger.Date) (total string) {
	c.within(t, settleTimeout, func(ctx context.Context) error {
		found, err := books.TrialBalanceAt(ctx, "", day)
		total = fmt.Sprint(found.Totals[periods.Currency])
		return err
	})
	return total
}

func TestTwentyMidnightsUnderTransfersKillsAndSkewEachTotalZeroForGood(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 6, 12)
	books, whole, seed := c.ledger(t), ledger.New(delegating{c.connect(t)}), newSeed(t, "transfers and faults")
	dice := rand.New(rand.NewPCG(seed, 0))
	zone := must(time.LoadLocation("Europe/Berlin"))(t)
	first := must(books.SetBooks(c.ctx, ledger.BooksSettings{Zone: new(zone.String())}))(t).Today
	run := must(periods.Start(c.ctx, periods.Config{Merchants: c.Merchants, Regions: lab.Regions[:], Callers: 24, First: first, Seed: seed}, books, whole))(t)
	defer run.Stop()
	for day := first; day < first+20; day++ {
		ids := c.IDs()
		dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		midnight := must(time.ParseInLocation(time.DateOnly, (day + 1).String(), zone))(t)
		c.setClocks(t, midnight.Add(-time.Second), ids[:len(ids)/2])
		c.hold(t, 600*time.Millisecond+time.Duration(dice.Int64N(int64(600*time.Millisecond))))
		victim := ids[dice.IntN(len(ids))]
		if day%2 == 0 {
			check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{victim}}))
		}
		if total := c.totalAt(t, books, day); total != "0" {
			t.Fatalf("before its close, %v adds up to %s", day, total)
		}
		c.within(t, settleTimeout, func(ctx context.Context) error {
			_, err := run.CloseNext(ctx, whole)
			return err
		})
		if day%2 == 0 {
			check(t, c.Start(c.ctx, victim))
		}
	}
	run.Stop()
	check(t, run.Judge(c.ctx, books))
	for day := first; day <= first+20; day += 5 {
		if total := c.totalAt(t, books, day); total != "0" {
			t.Errorf("%v adds up to %s", day, total)
		}
	}
	if report := run.Report(); report.Posted < 200 || min(report.PeriodClosed, report.Declined, report.Frozen) == 0 {
		t.Errorf("too few transfers met the closes and the rules: %+v", report)
	} else {
		t.Logf("%+v", report)
	}
}

// A range's copy of the books' terms is in no backup, and a range that starts empty has none.
func TestRangesLearnTheBooksTermsAgainAfterARecoveryAndARestore(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 12, identityRanges)
	const closed ledger.Date = 20_000
	must(c.runCLI("ledger", "books", "set", "--strict"))(t)
	must(c.runCLI("ledger", "close-period", closed.String()))(t)
	saved, posts := filepath.Join(t.TempDir(), "backup"), 0
	must(c.runCLI("backup", saved))(t)
	everyRangeRefuses := func(ctx context.Context, books *ledger.Ledger) error {
		for number := 0; number < c.Merchants; number += lab.MerchantsPerRange {
			m := ledger.Merchant{Region: lab.Regions[number*len(lab.Regions)/c.Merchants], Number: uint32(number)}
			for day, want := range map[ledger.Date]error{closed: ledger.ErrPeriodClosed, 0: ledger.ErrNoAccount} {
				posts++
				if _, err := books.Post(ctx, m, ledger.Posting{ID: fmt.Sprint(posts), Effective: day}); !errors.Is(err, want) && (day != 0 || !errors.Is(err, ledger.ErrInvalid)) {
					return fmt.Errorf("a post to %s for %v got %w", m.Name(), day, err)
				}
			}
		}
		return nil
	}
	c.letFollowersHear(t)

	lost := c.machines(t, false)[0]
	c.killAll(t, lost...)
	c.confirmRecovery(t, "--lost", c.lostIDs(t, lost...), "--create-empty")
	c.within(t, time.Minute, func(context.Context) error {
		// The record of the books stays lost, so the range that had it must learn from the others.
		_, err := c.runCLI("lost", "restore", saved, "--from", "a", "--confirm")
		return err
	})
	books := c.ledger(t)
	check(t, everyRangeRefuses(c.ctx, books))

	c.loseEverything(t)
	must(c.runCLI("restore", saved, "--nodes", fmt.Sprint(len(c.Nodes))))(t)
	check(t, everyRangeRefuses(c.ctx, c.ledger(t)))
}
