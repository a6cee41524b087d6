package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// nameOf returns the service's name for an answer.
func nameOf(err error) string {
	for name, kind := range map[string]error{
		"ok": nil, "declined": ErrDeclined, "conflict": ErrConflict, "closed": ErrClosed, "hold-ended": ErrHoldEnded,
		"no-account": ErrNoAccount, "not-found": ErrNoHold, "not-empty": ErrNotEmpty,
	} {
		if errors.Is(err, kind) {
			return name
		}
	}
	if isDamage(err) {
		return "damaged"
	}
	return err.Error()
}

// modelCall is a post if it has one leg, and otherwise a transfer, or a capture of the first leg's hold.
type modelCall struct {
	id, data, hold string
	accounts       []Merchant
	amounts        []int64
}

func (c modelCall) transfer() Transfer {
	t := Transfer{ID: c.id, Data: []byte(c.data)}
	for i, m := range c.accounts {
		t.Legs = append(t.Legs, Leg{m, c.amounts[i], new(int64(0))})
	}
	return t
}

// disguised returns the post that has the stored content of one of c's legs.
func (c modelCall) disguised(leg int) modelCall {
	var holdKey string
	if c.hold != "" {
		holdKey = c.accounts[0].keys().id(openHolds, c.hold)
	}
	return modelCall{id: c.id, data: c.transfer().name(holdKey) + " ", accounts: c.accounts[leg : leg+1], amounts: c.amounts[leg : leg+1]}
}

// send makes the call, with its legs in any order.
func (c modelCall) send(ctx context.Context, l *Ledger, dice *rand.Rand) string {
	t := c.transfer()
	dice.Shuffle(len(t.Legs), func(i, j int) { t.Legs[i], t.Legs[j] = t.Legs[j], t.Legs[i] })
	switch {
	case len(t.Legs) == 1:
		p := Posting{ID: c.id, Amount: c.amounts[0], Data: t.Data, Floor: t.Legs[0].Floor}
		if dice.IntN(2) == 0 {
			return nameOf(errorOf(l.Post(ctx, c.accounts[0], p)))
		}
		answers, err := l.PostAll(ctx, c.accounts[0], []Posting{p})
		if err == nil {
			err = answers[0].Err
		}
		return nameOf(err)
	case c.hold != "":
		return nameOf(errorOf(l.Capture(ctx, c.accounts[0], c.hold, t)))
	}
	return nameOf(errorOf(l.Transfer(ctx, t)))
}

// modelAmount is that of every hold and payment, so that accounts are often empty enough to close.
const modelAmount = 10

type modelAccount struct {
	closed        bool
	balance, held int64
	used          map[string]bool
	holds         map[string]HoldState
}

// modelBooks is the ledger as its manual describes it.
type modelBooks struct {
	accounts map[Merchant]*modelAccount
	final    map[string]string
}

func (b modelBooks) pay(c modelCall) string {
	answer, answered := b.final[fmt.Sprint(c)]
	if !answered {
		answer = b.payOnce(c)
	}
	if answer != "no-account" && answer != "not-found" {
		b.final[fmt.Sprint(c)] = answer
	}
	return answer
}

func (b modelBooks) payOnce(c modelCall) string {
	var legs []*modelAccount
	for _, m := range c.accounts {
		legs = append(legs, b.accounts[m])
	}
	switch {
	case slices.ContainsFunc(legs, func(a *modelAccount) bool { return a != nil && a.used[c.id] }):
		return "conflict"
	case slices.Contains(legs, nil):
		return "no-account"
	case slices.ContainsFunc(legs, func(a *modelAccount) bool { return a.closed }):
		return "closed"
	case c.hold != "" && legs[0].holds[c.hold] == "":
		return "not-found"
	case c.hold != "" && legs[0].holds[c.hold] != HoldOpen:
		return "hold-ended"
	}
	for _, a := range legs {
		a.used[c.id] = true
	}
	if c.hold != "" {
		legs[0].end(c.hold, HoldCaptured)
	} else if legs[0].balance-legs[0].held+c.amounts[0] < 0 {
		return "declined"
	}
	for i, a := range legs {
		a.balance += c.amounts[i]
	}
	return "ok"
}

func (a *modelAccount) end(hold string, state HoldState) {
	a.holds[hold], a.held = state, a.held-modelAmount
}

func (a *modelAccount) hold(id string) string {
	switch {
	case a.holds[id] != "":
	case a.closed:
		return "closed"
	case a.balance-a.held < modelAmount:
		a.holds[id] = holdDeclined
	default:
		a.holds[id], a.held = HoldOpen, a.held+modelAmount
	}
	if a.holds[id] == holdDeclined {
		return "declined"
	}
	return "ok"
}

func (a *modelAccount) void(id string) string {
	switch a.holds[id] {
	case "":
		return "not-found"
	case HoldCaptured, HoldExpired, holdDeclined:
		return "hold-ended"
	case HoldOpen:
		a.end(id, HoldVoided)
	case HoldVoided:
	}
	return "ok"
}

func (a *modelAccount) close() string {
	if a.balance != 0 || a.held != 0 {
		return "not-empty"
	}
	a.closed = true
	return "ok"
}

// A few IDs serve for every kind of call in every account, and each payment is often repeated.
func TestEveryAnswerIsThatOfASequentialModel(t *testing.T) {
	t.Parallel()
	s, seen := newMarket(t), map[string]int{}
	for seed := range uint64(60) {
		s.compareWithModel(seed, seen)
	}
	if t.Log(seen); len(seen) != 8 {
		t.Error("some kind of answer was never given")
	}
}

func (s market) compareWithModel(seed uint64, seen map[string]int) {
	ctx, dice, ledgers := s.t.Context(), rand.New(rand.NewPCG(seed, 0)), []*Ledger{s.ledger(nil), s.ledger(nil)}
	books := modelBooks{map[Merchant]*modelAccount{}, map[string]string{}}
	var sent []modelCall
	for step := range 150 {
		l, numbers, hold := ledgers[dice.IntN(2)], dice.Perm(4), fmt.Sprint(dice.IntN(2))
		m, payee := Merchant{fmt.Sprint("seed", seed), uint32(numbers[0])}, Merchant{fmt.Sprint("seed", seed), uint32(numbers[1])}
		compare := func(what, got, want string) {
			if seen[got]++; got != want {
				s.t.Fatalf("seed %d, step %d: %s got %q, want %q", seed, step, what, got, want)
			}
		}
		pay := func(c modelCall) {
			if sent = append(sent, c); len(c.accounts) > 1 || books.accounts[c.accounts[0]] != nil {
				compare(fmt.Sprint(c), c.send(ctx, l, dice), books.pay(c))
			}
		}
		c := modelCall{id: fmt.Sprint(step/8 + dice.IntN(3)), accounts: []Merchant{m, payee}, amounts: []int64{-modelAmount, modelAmount}}
		switch a, choice := books.accounts[m], dice.IntN(100); {
		case a == nil:
			check(s.t, errorOf(l.Open(ctx, m, "EUR")))
			books.accounts[m] = &modelAccount{used: map[string]bool{}, holds: map[string]HoldState{}}
		case choice < 15 || len(sent) == 0:
			pay(c)
		case choice < 30:
			c.hold = hold
			pay(c)
		case choice < 40:
			pay(modelCall{id: c.id, accounts: c.accounts[:1], amounts: c.amounts[1:]})
		case choice < 48:
			sent = append(sent, c)
			pay(c.disguised(dice.IntN(2)))
		case choice < 56:
			compare("a hold", nameOf(errorOf(l.Hold(ctx, m, order(hold, modelAmount)))), a.hold(hold))
		case choice < 60:
			compare("a void", nameOf(l.Void(ctx, m, hold)), a.void(hold))
		case choice < 62:
			compare("a close", nameOf(errorOf(l.Close(ctx, m))), a.close())
		case choice < 66:
			check(s.t, errorOf(l.Archive(ctx, m, 1)))
		case choice < 67:
			s.stopped.Add(int64(time.Hour))
			books.expire()
		default:
			if c = sent[dice.IntN(len(sent))]; choice < 72 && len(c.accounts) > 1 {
				c = c.disguised(dice.IntN(2))
			}
			pay(c)
		}
	}
	for m, a := range books.accounts {
		if got, err := ledgers[0].Reconcile(ctx, m); err != nil || got.Balance != a.balance {
			s.t.Fatalf("seed %d: %s has %d, %v, want %d", seed, m.Name(), got.Balance, err, a.balance)
		}
	}
}

func (b modelBooks) expire() {
	for _, a := range b.accounts {
		for id, state := range a.holds {
			if state == HoldOpen {
				a.end(id, HoldExpired)
			}
		}
	}
}
