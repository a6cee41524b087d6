package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// rewindable is an account's key group or its archive, as a range that a recovery can take back.
type rewindable struct {
	prefix  string
	moments [][]*client.KeyValue
	epoch   uint64
}

// shaky is three accounts, whose groups and archives each have a range.
type shaky struct {
	market
	dice     *rand.Rand
	accounts []Merchant
	ranges   []*rewindable
	ledgers  [2]*Ledger
	// mu guards the epochs.
	mu sync.Mutex
}

// unhurried finishes each request before it returns, so that a seed decides their order.
type unhurried struct{ client.Transactor }

func (u unhurried) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	done(u.Do(ctx, b))
}

func newShaky(s market, seed uint64) *shaky {
	w := &shaky{market: s, dice: rand.New(rand.NewPCG(seed, 1))}
	for i := range w.ledgers {
		w.ledgers[i] = hasty(unhurried{client.Through(w.do).(client.Transactor)})
		w.ledgers[i].now = s.ledger(nil).now
	}
	for number := range uint32(3) {
		m := Merchant{fmt.Sprint("seed", seed), number}
		w.accounts, w.ranges = append(w.accounts, m), append(w.ranges, &rewindable{prefix: m.String()}, &rewindable{prefix: m.keys().of("~")})
		check(s.t, errorOf(w.either().Open(s.t.Context(), m, "EUR")))
		check(s.t, errorOf(w.either().Post(s.t.Context(), m, Posting{ID: "deposit", Amount: 1000})))
	}
	return w
}

func (w *shaky) either() *Ledger { return w.ledgers[w.dice.IntN(2)] }

func (w *shaky) do(_ context.Context, req *api.Request) (*api.Response, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	encoded, _ := req.Batch.MarshalVT()
	resp, err := w.run(req)
	if i := slices.IndexFunc(w.ranges, func(r *rewindable) bool { return bytes.Contains(encoded, []byte(r.prefix)) }); err == nil {
		resp.RangeId, resp.RecoveryEpoch = uint64(i+1), w.ranges[i].epoch
	}
	return resp, err
}

// note adds a moment to which each range can go back.
func (w *shaky) note() {
	for _, r := range w.ranges {
		page, err := w.ledger(nil).kv.Scan(w.t.Context(), client.Prefix(r.prefix), client.ScanOptions{})
		check(w.t, err)
		r.moments = append(r.moments, page.KeyValues)
	}
}

// recover takes most groups back, and a few archives, each to a moment of its own. It reports whether any archive went back.
func (w *shaky) recover() (archives bool) {
	kv, ctx := w.ledger(nil).kv, w.t.Context()
	w.state.Revision += 1 << 32
	for i, r := range w.ranges {
		isArchive := i%2 == 1
		if chance := w.dice.IntN(12); chance >= 8 || isArchive && chance > 0 {
			continue
		}
		r.moments = r.moments[:1+w.dice.IntN(len(r.moments))]
		check(w.t, errorOf(kv.DeleteRange(ctx, client.Prefix(r.prefix))))
		for _, kept := range r.moments[len(r.moments)-1] {
			check(w.t, kv.Put(ctx, string(kept.Key), kept.Value))
		}
		r.epoch, archives = uint64(w.state.Revision), archives || isArchive
	}
	return archives
}

// business returns calls that succeed in their order, and the payment that they make, if any.
func (w *shaky) business(id string) (calls []func() string, paid modelCall) {
	ctx, numbers := w.t.Context(), w.dice.Perm(3)
	payer := w.accounts[numbers[0]]
	c := modelCall{id: id, accounts: []Merchant{payer, w.accounts[numbers[1]]}, amounts: []int64{-modelAmount, modelAmount}}
	hold := func() string { return nameOf(errorOf(w.either().Hold(ctx, payer, order(id, modelAmount)))) }
	switch w.dice.IntN(6) {
	case 0:
		return []func() string{hold, func() string {
			if answer := nameOf(w.either().Void(ctx, payer, id)); answer != "hold-ended" {
				return answer
			}
			return "ok" // It has expired, which frees as much.
		}}, modelCall{}
	case 1:
		c.accounts = c.accounts[:1]
	case 2:
	default:
		c.hold, calls = id, append(calls, hold)
	}
	expires := w.stopped.Load() + int64(time.Minute)
	return append(calls, func() string {
		answer, plain := c.send(ctx, w.either(), w.dice), c
		if plain.hold = ""; answer == "hold-ended" && w.stopped.Load() > expires {
			return plain.send(ctx, w.either(), w.dice) // The manual says so.
		}
		return answer
	}), c
}

func TestRepeatsAfterAnyRecoveryMakeEachPaymentOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, ctx := newShaky(newMarket(t), seed), t.Context()
			archiveSometimes := func() {
				if w.dice.IntN(3) == 0 {
					_, _ = w.either().Archive(ctx, w.accounts[w.dice.IntN(3)], 1) // Damage shows in the end.
				}
			}
			if w.note(); seed%2 == 0 {
				w.recover() // From now on, copies have stamps.
			}
			var calls []func() string
			var payments []modelCall
			for id := range 10 {
				more, paid := w.business(fmt.Sprint(id))
				calls, payments = append(calls, more...), append(payments, paid)
				for _, call := range more {
					if answer := call(); answer != "ok" {
						t.Fatalf("a call of %v got %s", paid, answer)
					}
					archiveSometimes()
					w.note()
				}
			}
			archivesWentBack := w.recover()
			w.stopped.Add(w.dice.Int64N(2) * int64(time.Hour))

			// A capture or a void that comes before its hold has no final answer until the second round.
			for round := range 2 {
				for _, i := range w.dice.Perm(len(calls)) {
					switch answer := calls[i](); {
					case answer == "damaged" && archivesWentBack:
						return
					case answer != "ok" && (answer != "not-found" || round > 0):
						t.Fatalf("in round %d, call %d got %s", round, i, answer)
					}
					archiveSometimes()
				}
			}
			w.wantEachOnce(payments, archivesWentBack)
		})
	}
}

func (w *shaky) wantEachOnce(payments []modelCall, mayBeDamaged bool) {
	ctx := w.t.Context()
	for _, m := range w.accounts {
		got, want := []string{}, []string{"deposit"}
		if _, err := w.either().Audit(ctx, m, func(e Entry) { got = append(got, e.ID) }); isDamage(err) && mayBeDamaged {
			return
		} else if err != nil {
			w.t.Fatal(err)
		}
		for _, c := range payments {
			if slices.Contains(c.accounts, m) {
				want = append(want, c.id)
			}
		}
		slices.Sort(got)
		slices.Sort(want)
		if account, err := w.either().Account(ctx, m); err != nil || account.Held != 0 || !slices.Equal(got, want) {
			w.t.Fatalf("%s is %+v, %v, with the entries %v, want %v", m.Name(), account, err, got, want)
		}
	}
	for _, c := range payments {
		if c.id = "again"; c.hold != "" {
			if answer := c.send(ctx, w.either(), w.dice); answer != "hold-ended" {
				w.t.Fatalf("a second capture, %v, got %s", c, answer)
			}
		}
	}
}

// The account has money for one hold at a time, and a recovery has lost all six calls.
func TestHoldsThatDeclineEachOtherAfterARecoveryLeaveNoCaptureUnpaid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, ctx := newMarket(t), t.Context()
		l := s.ledger(nil)
		var calls []func() error
		for _, id := range []string{"a", "b", "voided"} {
			calls = append(calls, func() error {
				if _, err := l.Hold(ctx, buyer, order(id, 700)); !errors.Is(err, ErrDeclined) {
					return err
				}
				return nil
			}, func() error {
				if id == "voided" {
					if err := l.Void(ctx, buyer, id); !errors.Is(err, ErrHoldEnded) {
						return err
					}
					return nil
				}
				_, err := l.Capture(ctx, buyer, id, payment(id, 100))
				if errors.Is(err, ErrHoldEnded) {
					_, err = l.Transfer(ctx, payment(id, 100)) // The manual says so.
				}
				return err
			})
		}
		dice := rand.New(rand.NewPCG(seed, 1))
		for round := range 3 {
			for _, i := range dice.Perm(len(calls)) {
				if err := calls[i](); err != nil && (round > 0 || !errors.Is(err, ErrNoHold)) {
					t.Fatalf("with seed %d, in round %d, call %d got %v", seed, round, i, err)
				}
			}
		}
		s.wantBalances(800, 140, 60)
		s.wantFunds(800, 0)
	}
}
