package books

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// Judge takes each account's keys once every transaction has ended, and returns the first broken
// promise that it finds. No money may be made or lost, no bound broken, and no caller misinformed.
// Transactions and requests that do not overtake must be strictly serializable.
func (b *Books) Judge(stored [][]*api.KeyValue) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	journals, posted, err := b.read(stored)
	if err != nil {
		return err
	}
	for _, op := range b.history {
		if err := checkWhole(op, posted[op.Number], Loss{Since: math.MaxInt64}); err != nil {
			return err
		}
	}
	for _, op := range b.history {
		if err := b.checkAnswer(op, journals, posted[op.Number]); err != nil {
			return err
		}
	}
	return b.checkOrder(journals, posted)
}

// Loss says which acknowledged writes a restore or a recovery was entitled to lose.
type Loss struct {
	// Since is when a restored backup began. Later writes may be missing, as wholes.
	Since time.Duration
	// Rebuilt lists the accounts that may lack any write, since a recovery has rebuilt their ranges.
	Rebuilt []int
}

// JudgeAfter is Judge for a cluster that has been restored or recovered. Every transaction must
// still be in all its accounts or in none, apart from those that were rebuilt.
func (b *Books) JudgeAfter(loss Loss, stored [][]*api.KeyValue) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, posted, err := b.read(stored)
	for i := 0; err == nil && i < len(b.history); i++ {
		err = checkWhole(b.history[i], posted[i], loss)
	}
	return err
}

func checkWhole(op *Op, entries map[int]int, loss Loss) error {
	var present, missing bool
	for _, leg := range op.Legs {
		if op.Kind.writes() && !slices.Contains(loss.Rebuilt, leg.Account) {
			present, missing = present || entries[leg.Account] != 0, missing || entries[leg.Account] == 0
		}
	}
	switch {
	case present && missing:
		return fmt.Errorf("money was made or lost, since only some legs have applied (%v): %v", entries, op)
	case missing && op.Outcome == Done && op.Ended < loss.Since:
		return fmt.Errorf("an acknowledged write is lost: %v", op)
	case present && op.Outcome != Done && op.Outcome != Unknown:
		return fmt.Errorf("a write has applied, and its caller was told that it had not: %v", op)
	}
	return nil
}

// checkAnswer compares what a caller was told with each account's own order.
func (b *Books) checkAnswer(op *Op, journals []journal, entries map[int]int) error {
	for i, leg := range op.Legs {
		j := journals[leg.Account]
		first, last := b.window(op, j)
		broken := func(e entry) bool { return e.balance+leg.Amount < Floor || e.balance+leg.Amount > Ceiling }
		used := func(e entry) bool {
			return slices.ContainsFunc(b.history[e.op].Legs, func(other Leg) bool { return other.Account == leg.Account && other.Ticket == leg.Ticket })
		}
		switch at := int(leg.Entry); {
		case op.Outcome == Unknown || op.Outcome == Refused:
		case first > last || op.Outcome == Done && (at < first || at > last):
			return fmt.Errorf("account %d had entries %d to %d during a call that saw otherwise: %v", leg.Account, first, last, op)
		case op.Outcome == Done && (j[at].balance != leg.Balance || op.Kind.writes() && entries[leg.Account] != at):
			return fmt.Errorf("entry %d of account %d is %+v, and a caller was told otherwise: %v", at, leg.Account, j[at], op)
		case i != op.Declined:
		case op.Outcome == OutOfBounds && !slices.ContainsFunc(j[first:last+1], broken),
			op.Outcome == TicketUsed && (leg.Ticket == 0 || !slices.ContainsFunc(j[1:last+1], used)):
			return fmt.Errorf("leg %d was declined for no reason: %v", i, op)
		}
	}
	return nil
}

// window returns the first and the last entry that can have been a journal's latest during op.
func (b *Books) window(op *Op, j journal) (first, last int) {
	last = len(j) - 1
	for i := 1; i < len(j); i++ {
		switch writer := b.history[j[i].op]; {
		case writer.Outcome == Done && writer.Ended < op.Began:
			first = i
		case writer.Began > op.Ended:
			last = min(last, i-1)
		}
	}
	return first, last
}
