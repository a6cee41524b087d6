package workload

import (
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/ledger"
)

// replay feeds a history in profile marketplace. The legs of a transfer add up to zero, so a balance cannot count
// its own entries there, and only a receipt or a list gives its place. A read can show a balance before that receipt
// arrives. So the beginnings and ends of requests wait here in order, until the place of the first is known.
type replay struct {
	events []event
	// ahead has the place of each balance that a waiting answer numbers.
	ahead map[int64]int64
}

// exchange is one read of an account, or one leg in it.
type exchange struct {
	request
	// amount is a leg's. It is zero for a read.
	amount int64

	ended bool
	// shown is nil if a read failed, or a leg is known not to have happened.
	shown *point
}

// unplaced is the place of a bare balance.
const unplaced = -1

type event struct {
	*exchange
	begins bool
}

// begin notes that x is about to be sent.
func (a *account) begin(x *exchange) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.replay.events = append(a.replay.events, event{x, true})
}

// end notes what x showed, which is for a leg the balance after it. The error may be about earlier requests.
func (a *account) end(x *exchange, shown *point) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := &a.replay
	x.ended, x.shown, p.events = true, shown, append(p.events, event{x, false})
	if shown != nil && shown.place != unplaced {
		if p.ahead == nil {
			p.ahead = map[int64]int64{}
		}
		p.ahead[shown.balance] = shown.place
		if x.amount != 0 {
			p.ahead[shown.balance-x.amount] = shown.place - 1
		}
	}
	return wrongIf(p.feed(&a.history))
}

// endLeg is end for a leg that has its receipt.
func (a *account) endLeg(x *exchange, id string, receipt ledger.Receipt) error {
	a.mu.Lock()
	a.posts.add(id, receipt.Seq, receipt.Balance)
	a.mu.Unlock()
	return a.end(x, &point{place: receipt.Seq, balance: receipt.Balance})
}

// feed gives h the events that need wait no longer.
func (p *replay) feed(h *history) (err error) {
	for ; len(p.events) > 0; p.events = p.events[1:] {
		x := p.events[0]
		if x.begins {
			if h.begin(&x.request); x.amount != 0 {
				h.sent++
				x.legEnded = &x.ended
			}
			continue
		}
		if x.shown != nil && x.shown.place == unplaced && !p.place(h, x.shown) && h.awaitsALeg() {
			break
		}
		err = errors.Join(err, p.judge(h, x.exchange))
		h.end(&x.request)
	}
	return err
}

// place finds the place of a bare balance, and reports whether it could.
func (p *replay) place(h *history, bare *point) bool {
	for _, known := range slices.Backward(h.recent) {
		if known.balance == bare.balance {
			bare.place = known.place
			return true
		}
	}
	place, known := p.ahead[bare.balance]
	if known {
		bare.place = place
	}
	return known
}

// awaitsALeg reports whether a leg that had been sent by now, as h has it, has yet to show its place.
func (h *history) awaitsALeg() bool {
	for r := h.oldest; r != nil; r = r.newer {
		if r.legEnded != nil && !*r.legEnded {
			return true
		}
	}
	return false
}

func (p *replay) judge(h *history, x *exchange) error {
	switch {
	case x.shown == nil:
		if x.amount != 0 {
			h.sent--
		}
		return nil
	case x.shown.place == unplaced:
		return fmt.Errorf("stale or made up: the account did not have balance %d while it was read", x.shown.balance)
	}
	delete(p.ahead, x.shown.balance)
	if x.amount == 0 {
		return h.readAt(&x.request, *x.shown)
	}
	before := point{place: x.shown.place - 1, balance: x.shown.balance - x.amount}
	delete(p.ahead, before.balance)
	return h.postedAt(&x.request, before, x.shown.balance)
}
