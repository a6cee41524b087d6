package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	_ Payments = (*ledger.Ledger)(nil)
	_ Finder   = (*ledger.Ledger)(nil)
)

func busy() Config {
	return Config{Merchants: 30, Rate: 3000, Profile: Day, Duration: 2 * time.Second, Seed: 1}
}

func start(t *testing.T, l Ledger, cfg Config) *Run {
	t.Helper()
	run, err := Start(t.Context(), l, cfg)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func mustPass(t *testing.T, r Report) Report {
	t.Helper()
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
	if r.Touched == 0 || r.Reconciled != r.Touched {
		t.Fatalf("%d of %d merchants were reconciled", r.Reconciled, r.Touched)
	}
	return r
}

func TestACorrectLedgerPassesWhateverItHeldBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := newFake(), busy()
		for number := range cfg.Merchants {
			if _, err := f.Post(t.Context(), cfg.Merchant(number), ledger.Posting{ID: "by hand", Amount: -int64(number)}); err != nil {
				t.Fatal(err)
			}
		}
		cfg.Preload = 5
		if r := mustPass(t, start(t, f, cfg).Wait()); r.Preloaded != 30*4 || math.Abs(r.Rate/cfg.Rate-1) > 0.05 {
			t.Errorf("preloaded %d entries and sent %.0f requests a second", r.Preloaded, r.Rate)
		}
		cfg.Profile, cfg.Hot = Night, 0.5 // and the same seed
		if r := mustPass(t, start(t, f, cfg).Wait()); r.Preloaded != 0 {
			t.Errorf("preloaded %d entries for merchants that had enough", r.Preloaded)
		}
	})
}

// Every key of a real merchant, archived or not, starts with one of these prefixes.
func TestARunsKeysAreApartFromRealOnesAndInTheSameRange(t *testing.T) {
	group := Config{Merchants: 225}.Merchant(75).String()
	for _, real := range []string{"central/{00000075}", "central/{00000075~e/", "central/{00000075~id/"} {
		if strings.HasPrefix(group, real) {
			t.Errorf("%s is under %s", group, real)
		}
	}
	if group < "central/{00000075}" || group >= "central/{00000076" {
		t.Errorf("%s is not beside merchant 75", group)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	type postFunc = func(*book, ledger.Posting) (ledger.Receipt, error)
	posting := func(post postFunc) func(*fake) Ledger {
		return func(f *fake) Ledger { return altered{fake: f, post: post} }
	}
	listing := func(list func([]ledger.Entry) []ledger.Entry) func(*fake) Ledger {
		return func(f *fake) Ledger { return altered{fake: f, list: list} }
	}
	balancing := func(lie func(*book) int64) func(*fake) Ledger {
		return func(f *fake) Ledger {
			return altered{fake: f, balance: func(_ context.Context, m ledger.Merchant) (balance int64, err error) {
				f.with(m, func(b *book) {
					if balance = b.balance(); len(b.entries) > 1 {
						balance = lie(b)
					}
				})
				return balance, nil
			}}
		}
	}
	// once lies about a single post of the whole run.
	once := func(lie postFunc) postFunc {
		done := false
		return func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			if done || b.knows(p.ID) || p.Floor != nil {
				return b.post(p)
			}
			done = true
			return lie(b, p)
		}
	}
	for name, c := range map[string]struct {
		lie  func(*fake) Ledger
		want string
	}{
		"a stale balance":              {balancing(func(b *book) int64 { return b.entries[len(b.entries)-2].Balance }), "balance: stale"},
		"a balance from the future":    {balancing(func(b *book) int64 { return b.balance() + 1000 }), "more posts than were sent"},
		"a balance with another value": {balancing(func(b *book) int64 { return b.balance() + 1<<countBits }), "were both shown"},

		"one lost post": {posting(once(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			defer b.undo()
			return b.post(p)
		})), ""},
		"one doubled post": {posting(once(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			_, _ = b.post(p)
			delete(b.ids, p.ID)
			return b.post(p)
		})), ""},
		"a repeat that posts again": {posting(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			if r, err := b.post(p); !r.Repeat {
				return r, err
			}
			delete(b.ids, p.ID)
			return b.post(p)
		}), "the repeat of"},
		"a conflict taken for a repeat": {posting(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			if i, ok := b.ids[p.ID]; ok {
				p.Data = b.entries[i].Data
			}
			return b.post(p)
		}), "no conflict"},
		"an ignored floor": {posting(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			p.Floor = nil
			return b.post(p)
		}), "was not declined"},
		"a decline that is forgotten": {posting(func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			clear(b.declined)
			return b.post(p)
		}), "its repeat was not"},

		"a short list":        {listing(func(e []ledger.Entry) []ledger.Entry { return e[:len(e)-1] }), "a list of the latest"},
		"a list out of order": {listing(func(e []ledger.Entry) []ledger.Entry { e[1], e[2] = e[2], e[1]; return e }), "belongs"},
		"a list with other data": {listing(func(e []ledger.Entry) []ledger.Entry {
			e[2].Data = e[1].Data
			return e
		}), "is not what was posted"},
		"a stale list": {listing(func(e []ledger.Entry) []ledger.Entry {
			if len(e) < minList {
				return e[1:] // the whole list, as it was one post ago
			}
			return e
		}), "list: stale"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cfg := busy()
				cfg.Profile = Profile{Name: "even", Balances: 0.2, Posts: 0.6, Skew: 0.5}
				r := start(t, c.lie(newFake()), cfg).Wait()
				if r.Err() == nil || r.Wrong == 0 || !strings.Contains(r.Examples(), c.want) {
					t.Fatalf("want a wrong answer with %q; got %d:\n%s", c.want, r.Wrong, r.Examples())
				}
			})
		})
	}
}

// No answer during the traffic shows these, since nothing is read.
func TestTheFinalCheckCatchesWhatNoAnswerShowed(t *testing.T) {
	for want, lie := range map[string]func(*book, ledger.Posting){
		"doubled": func(b *book, p ledger.Posting) { _, _ = b.post(p); delete(b.ids, p.ID) },
		"lost":    func(_ *book, _ ledger.Posting) {},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake()
			c := caller{id: newRunID(idMark), ledger: altered{fake: f, post: func(b *book, p ledger.Posting) (ledger.Receipt, error) {
				lie(b, p)
				return b.post(p)
			}}}
			a := &account{merchant: ledger.Merchant{Region: "east"}}
			c.starters, c.waits = startersOf(c.ledger)
			c.call(t.Context(), a, postNew, 0, func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			})
			if want == "lost" {
				f.with(a.merchant, func(b *book) { b.entries[0].ID = "another" })
			}
			if _, err := c.audit(t.Context(), a, func() {}); !isWrong(err) || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
}

func TestUnknownOutcomesAreResolvedAndStillFailTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		r := start(t, altered{fake: newFake(), post: func(b *book, p ledger.Posting) (ledger.Receipt, error) {
			if b.knows(p.ID) || p.Floor != nil {
				return b.post(p)
			}
			if calls++; calls > 40 {
				return b.post(p)
			}
			if calls%2 == 0 {
				_, _ = b.post(p)
			}
			return ledger.Receipt{}, errors.New("no answer")
		}}, busy()).Wait()
		if r.Wrong != 0 || r.Failed != 40 || r.Resolved != 40 || r.Reconciled != r.Touched || r.Err() == nil {
			t.Fatalf("%d wrong, %d failed, %d resolved: %v", r.Wrong, r.Failed, r.Resolved, r.Err())
		}
	})
}

// With few requests in flight most are held back by the stall, and never see it.
func TestAStallCountsFromTheScheduledTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := newFake(), time.Now()
		from, to := began.Add(time.Second), began.Add(2500*time.Millisecond)
		cfg := busy()
		cfg.Rate, cfg.Duration, cfg.MaxInFlight = 1000, 0, 100
		run := start(t, altered{fake: f, balance: func(ctx context.Context, m ledger.Merchant) (int64, error) {
			if time.Now().After(from) {
				time.Sleep(time.Until(to))
			}
			return f.Balance(ctx, m)
		}}, cfg)
		time.Sleep(2 * time.Second)
		if live := run.Report(); live.Phase != Sending || live.InFlight < 100 || live.Err() == nil {
			t.Errorf("in the stall: %s", live.Progress())
		}
		time.Sleep(2 * time.Second)
		run.Stop()
		r := mustPass(t, run.Wait())
		if r.WorstWait < 1480 || r.WorstWait > 1530 || r.All.Over1s < 400 || r.All.Over400ms < 1000 {
			t.Errorf("worst wait %v ms, with %d over 1 s and %d over 400 ms", r.WorstWait, r.All.Over1s, r.All.Over400ms)
		}
		if before, during := r.WorstBetween(began, from.Add(-TimelineStep/2)), r.WorstBetween(from, to); before > 25*time.Millisecond || during != r.WorstWait.Duration() {
			t.Errorf("worst wait %v before the stall and %v in it", before, during)
		}
	})
}

func TestAnAbandonedRunDoesNotPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		run, err := Start(ctx, newFake(), busy())
		if err != nil {
			t.Fatal(err)
		}
		if r := run.Wait(); r.Unfinished == "" || r.Err() == nil {
			t.Fatalf("verdict %v", r.Err())
		}
	})
}

func TestShardsAddUpToTheWholeRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := busy()
		cfg.Warmup = time.Second
		whole := mustPass(t, start(t, newFake(), cfg).Wait())

		f := newFake()
		var runs []*Run
		for i := range 3 {
			cfg.Shard = Shard{Index: i, Count: 3}
			runs = append(runs, start(t, f, cfg))
		}
		reports := make([]Report, len(runs))
		for i, run := range runs {
			data, err := json.Marshal(run.Wait())
			if err := errors.Join(err, json.Unmarshal(data, &reports[i])); err != nil {
				t.Fatal(err)
			}
		}
		sum, err := Merge(reports)
		if err != nil {
			t.Fatal(err)
		}
		mustPass(t, sum)
		if sum.Post.Count != whole.Post.Count || sum.Answered != whole.Answered || sum.Touched != whole.Touched || math.Abs(float64(sum.All.P50-whole.All.P50)) > 1 {
			t.Errorf("merged: %s\nwhole: %s", sum.Progress(), whole.Progress())
		}
		if _, err := Merge(append(reports, reports[0])); err == nil {
			t.Error("a shard was counted twice")
		}
		reports[2].Wrong = 1
		if sum, _ := Merge(reports); sum.Err() == nil {
			t.Error("one shard's wrong answer vanished")
		}
	})
}

func TestSavedPostsAreVerifiedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saved bytes.Buffer
		f, cfg := newFake(), busy()
		cfg.Acknowledged, cfg.Preload = &saved, 1
		run := start(t, f, cfg)
		mustPass(t, run.Wait())
		stored := 0
		for _, b := range f.books {
			stored += len(b.entries)
		}
		verify := func(record []byte) (Verification, error) {
			return Verify(t.Context(), f, bytes.NewReader(record), DefaultTimeout, func(int64) {})
		}

		torn := slices.Concat(saved.Bytes(), []byte(`{"region":"ea`))
		if v, err := verify(torn); err != nil || v.Err() != nil || v.Posts != int64(stored) || v.Merchants != cfg.Merchants {
			t.Fatalf("verified %+v of %d posts: %v", v, stored, err)
		}
		f.with(run.Hottest(), (*book).undo)
		if v, err := verify(saved.Bytes()); err != nil || v.Wrong != 1 || !strings.Contains(v.Examples(), "lost") {
			t.Errorf("with a post lost: %+v, %v", v, err)
		}
		for _, bad := range []string{"", "not a post\n"} {
			if _, err := verify([]byte(bad)); err == nil {
				t.Errorf("the record %q was verified", bad)
			}
		}
	})
}

func TestPercentiles(t *testing.T) {
	var low, high Waits
	for ms := range time.Duration(1000) {
		low.add((ms + 1) * time.Millisecond)
		high.add((ms + 1001) * time.Millisecond)
	}
	w := sumWaits(low, high)
	for want, got := range map[Millis]Millis{1000: w.P50, 1980: w.P99, 1998: w.P999, 2000: w.Max} {
		if got < want || got > want*bucketGrowth {
			t.Errorf("got %v ms, want %v to 1%% above", got, want)
		}
	}
	if w.Over400ms != 1600 || w.Over1s != 1000 {
		t.Errorf("%d over 400 ms and %d over 1 s", w.Over400ms, w.Over1s)
	}
}

func TestAPostRefusedAsOverloadedMustNotHappen(t *testing.T) {
	for name, happens := range map[string]bool{"honest": false, "applied all the same": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				posts := 0
				l := altered{fake: newFake(), post: func(b *book, p ledger.Posting) (ledger.Receipt, error) {
					if posts++; posts%10 != 0 {
						return b.post(p)
					}
					if happens {
						_, _ = b.post(p)
					}
					return ledger.Receipt{}, client.ErrOverloaded
				}}
				if r := start(t, l, busy()).Wait(); r.Failed == 0 || r.Resolved != 0 || (r.Wrong > 0) != happens {
					t.Errorf("%d failed, %d were sent again and %d answers were wrong", r.Failed, r.Resolved, r.Wrong)
				}
			})
		})
	}
}

func TestTheRateChangesDuringARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bySecond [2]atomic.Int64
		cfg, began := busy(), time.Now()
		cfg.Observe = func(due time.Time) func(time.Duration, error) {
			return func(time.Duration, error) { bySecond[due.Sub(began)/time.Second].Add(1) }
		}
		run := start(t, newFake(), cfg)
		time.Sleep(time.Second)
		if run.SetRate(0) == nil {
			t.Error("a rate of zero was accepted")
		}
		if err := run.SetRate(3 * cfg.Rate); err != nil {
			t.Fatal(err)
		}
		mustPass(t, run.Wait())
		for second, want := range []float64{cfg.Rate, 3 * cfg.Rate} {
			if got := float64(bySecond[second].Load()); math.Abs(got/want-1) > 0.05 {
				t.Errorf("second %d had %v requests, want %v", second, got, want)
			}
		}
	})
}

func TestAnAuditMayReadIDsForAsLongAsItHasReadEntries(t *testing.T) {
	for silence, finishes := range map[time.Duration]bool{time.Minute: true, 2 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			checks := newChecks(t.Context(), new(problemLog), 10*time.Second)
			checks.start(ledger.Merchant{Region: "east"}, func(ctx context.Context, progressed func()) error {
				for range 60 {
					time.Sleep(time.Second)
					progressed()
				}
				time.Sleep(silence)
				return ctx.Err()
			})
			if err := checks.wait(); (err == nil) != finishes {
				t.Errorf("after %v of silence, got %v", silence, err)
			}
		})
	}
}
