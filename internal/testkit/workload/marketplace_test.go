package workload

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

func busyMarket() Config {
	cfg := busy()
	cfg.Profile = Marketplace
	return cfg
}

func TestACorrectLedgerPassesTheMarketplaceAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saved bytes.Buffer
		f, cfg := newFake(), busyMarket()
		cfg.Preload, cfg.Acknowledged = 3, &saved
		var legs int64
		for range 2 {
			legs += mustPass(t, start(t, f, cfg).Wait()).Money.Legs
			cfg.Hot = 0.5
		}
		if v, err := Verify(t.Context(), f, &saved, DefaultTimeout, func(int64) {}); err != nil || v.Err() != nil || v.Posts != legs+3*30 || legs < 4000 {
			t.Errorf("the runs counted %d legs, and the record has %+v: %v", legs, v, err)
		}
	})
}

func TestShardsAndRegionsRunTheMarketplaceTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := newFake(), busyMarket()
		cfg.Rate, cfg.Merchants = 1000, 100
		var runs []*Run
		for _, cfg.Region = range defaultRegions {
			for i := range 2 {
				cfg.Shard = Shard{Index: i, Count: 2}
				runs = append(runs, start(t, f, cfg))
			}
		}
		for _, run := range runs {
			mustPass(t, run.Wait())
		}
	})
}

func TestTheMixOfPayments(t *testing.T) {
	const draws = 20_000
	c := caller{id: newRunID(paymentMark), cfg: Config{Merchants: 1000, Profile: Marketplace, Shard: Shard{Index: 3, Count: 7}}.withDefaults()}
	m, opened, shares := c.cfg.Merchant(500), slices.Collect(c.cfg.parties), map[string]float64{}
	region := func(leg ledger.Leg) string { return strings.Split(leg.Merchant.Region, "/")[0] }
	for n := range uint32(draws) {
		p := c.payment(m, n)
		switch {
		case slices.ContainsFunc(p.Legs, func(leg ledger.Leg) bool { return !slices.Contains(opened, leg.Merchant) }):
			t.Fatalf("%+v has an account that is not opened", p.Legs)
		case region(p.Legs[0]) != region(p.Legs[1]):
			shares["abroad"]++
		case p.held == 0 && len(p.Legs) == 2:
			shares["transfer"]++
		case p.held > -p.Legs[0].Amount && p.Legs[2].Merchant.Region == "central/{00000334~market-fees":
			shares["capture"]++
		}
	}
	for kind, want := range map[string]float64{"transfer": 0.6, "capture": 0.3, "abroad": 0.1} {
		if got := shares[kind] / draws; math.Abs(got-want) > 0.015 {
			t.Errorf("%.3f of payments are of kind %s, want %v", got, kind, want)
		}
	}
}

// alteredPayments is a fake with some of its calls replaced.
type alteredPayments struct {
	*fake
	transfer func(context.Context, ledger.Transfer) ([]ledger.Receipt, error)
	capture  func(context.Context, ledger.Transfer) ([]ledger.Receipt, error)
}

func (a alteredPayments) Transfer(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error) {
	if a.transfer == nil {
		return a.fake.Transfer(ctx, t)
	}
	return a.transfer(ctx, t)
}

func (a alteredPayments) Capture(ctx context.Context, m ledger.Merchant, hold string, t ledger.Transfer) ([]ledger.Receipt, error) {
	if a.capture == nil {
		return a.fake.Capture(ctx, m, hold, t)
	}
	return a.capture(ctx, t)
}

func TestEachLieAboutPaymentsIsCaught(t *testing.T) {
	type lie = func(context.Context, *fake, ledger.Transfer) ([]ledger.Receipt, error)
	always := func(tell lie) func(*fake) Ledger {
		return func(f *fake) Ledger {
			return alteredPayments{fake: f, transfer: func(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error) { return tell(ctx, f, t) }}
		}
	}
	// once lies about the first transfer that has no floor, which is a new one.
	once := func(tell lie) func(*fake) Ledger {
		var told atomic.Bool
		return always(func(ctx context.Context, f *fake, t ledger.Transfer) ([]ledger.Receipt, error) {
			if t.Legs[0].Floor != nil || told.Swap(true) {
				return f.Transfer(ctx, t)
			}
			return tell(ctx, f, t)
		})
	}
	balancing := func(tell func(*book) int64) func(*fake) Ledger {
		return func(f *fake) Ledger {
			var reads atomic.Int64
			return altered{fake: f, balance: func(_ context.Context, m ledger.Merchant) (balance int64, err error) {
				f.with(m, func(b *book) {
					if balance = b.balance(); len(b.entries) > 30 && reads.Add(1) == 100 {
						balance = tell(b)
					}
				})
				return balance, nil
			}}
		}
	}
	for name, c := range map[string]struct {
		lie  func(*fake) Ledger
		want string
	}{
		"one stale balance":   {balancing(func(b *book) int64 { return b.entries[0].Balance }), "stale"},
		"one balance made up": {balancing(func(b *book) int64 { return b.balance() + 1 }), "made up"},
		"one leg lost": {once(func(ctx context.Context, f *fake, t ledger.Transfer) (receipts []ledger.Receipt, err error) {
			lost := t.Legs[1]
			t.Legs = t.Legs[:1]
			receipts, err = f.Transfer(ctx, t)
			f.with(lost.Merchant, func(b *book) {
				receipts = append(receipts, ledger.Receipt{Seq: int64(len(b.entries) + 1), Balance: b.balance() + lost.Amount})
			})
			return receipts, err
		}), ""},
		"one transfer that makes money": {once(func(ctx context.Context, f *fake, t ledger.Transfer) ([]ledger.Receipt, error) {
			t.Legs = []ledger.Leg{t.Legs[0], {Merchant: t.Legs[1].Merchant, Amount: t.Legs[1].Amount + 7}}
			return f.Transfer(ctx, t)
		}), ""},
		"one transfer that was turned away and happened": {once(func(ctx context.Context, f *fake, t ledger.Transfer) ([]ledger.Receipt, error) {
			_, _ = f.Transfer(ctx, t)
			return nil, client.ErrOverloaded
		}), ""},
		"an ignored floor": {always(func(ctx context.Context, f *fake, t ledger.Transfer) ([]ledger.Receipt, error) {
			t.Legs[0].Floor = nil
			return f.Transfer(ctx, t)
		}), ""},
		"a repeat that calls a leg new": {always(func(ctx context.Context, f *fake, t ledger.Transfer) ([]ledger.Receipt, error) {
			receipts, err := f.Transfer(ctx, t)
			if err == nil {
				receipts[1].Repeat = false
			}
			return receipts, err
		}), "the repeat of"},
		"captures that leave their holds": {func(f *fake) Ledger { return alteredPayments{fake: f, capture: f.Transfer} }, "is held"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := start(t, c.lie(newFake()), busyMarket()).Wait()
				if r.Err() == nil || r.Wrong == 0 || !strings.Contains(r.Examples(), c.want) {
					t.Fatalf("want a wrong answer with %q; got %d:\n%s", c.want, r.Wrong, r.Examples())
				}
			})
		})
	}
}

// Each account is sound by itself here: the payer's leg has an amount that another leg of the payment could have.
func TestMoneyThatDoesNotAddUpIsCaught(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, flippedInAudit{newFake(), new(atomic.Bool)}, busyMarket()).Wait()
		if r.Wrong != 1 || r.Money.Sum == 0 || !strings.Contains(r.Examples(), "legs add up to") {
			t.Errorf("%d wrong answers, and %+v:\n%s", r.Wrong, r.Money, r.Examples())
		}
	})
}

type flippedInAudit struct {
	*fake
	flipped *atomic.Bool
}

func (f flippedInAudit) Audit(ctx context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error) {
	return f.fake.Audit(ctx, m, func(e ledger.Entry) {
		if e.Amount < 0 && !f.flipped.Swap(true) {
			e.Amount = -e.Amount
		}
		visit(e)
	})
}

func TestReadsAreJudgedOnceTheReceiptsThatPlaceThemHaveCome(t *testing.T) {
	for name, c := range map[string]struct {
		// Both reads come while a leg of 5 is under way in an account that had 100, one after the other.
		first, second int64
		want          string
	}{
		"neither has the leg": {100, 100, ""},
		"the second has it":   {100, 105, ""},
		"both have it":        {105, 105, ""},
		"only the first has":  {105, 100, "stale"},
		"another amount":      {100, 104, "made up"},
	} {
		var all accounts
		all.sharedFrom = 1
		all.startAt(ledger.Merchant{}, point{place: 7, balance: 100})
		a, leg := all.acquire(ledger.Merchant{}), &exchange{amount: 5}
		a.begin(leg)
		var err error
		for _, balance := range []int64{c.first, c.second} {
			read := new(exchange)
			a.begin(read)
			err = errors.Join(err, a.end(read, &point{place: unplaced, balance: balance}))
		}
		if err != nil {
			t.Errorf("%s: before the receipt: %v", name, err)
		}
		err = a.endLeg(leg, "id", ledger.Receipt{Seq: 8, Balance: 105})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) || len(a.replay.events)+len(a.replay.ahead) > 0 {
			t.Errorf("%s: got %v, want %q, and %+v is left", name, err, c.want, a.replay)
		}
	}
}

func TestPaymentsWithNoAnswerAreSettledAtTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		var calls atomic.Int64
		failing := func(why error, pay func(context.Context, ledger.Transfer) ([]ledger.Receipt, error)) func(context.Context, ledger.Transfer) ([]ledger.Receipt, error) {
			return func(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error) {
				n := calls.Add(1)
				if n > 60 {
					return pay(ctx, t)
				}
				if n%2 == 0 && !turnedAway(why) {
					_, _ = pay(ctx, t)
				}
				return nil, why
			}
		}
		r := start(t, alteredPayments{f, failing(client.ErrOutcomeUnknown, f.Transfer),
			failing(client.ErrOverloaded, func(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error) {
				return f.Capture(ctx, t.Legs[0].Merchant, t.ID, t)
			})}, busyMarket()).Wait()
		if r.Wrong != 0 || r.Failed != 60 || r.Resolved < 50 || r.Reconciled != r.Touched || r.Unfinished != "" {
			t.Fatalf("%d wrong, %d failed, %d resolved: %v", r.Wrong, r.Failed, r.Resolved, r.Err())
		}
	})
}
