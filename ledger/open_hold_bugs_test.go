package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestHoldsThatAreRepeatedAfterARecoveryDoNotDeclineEachOther(t *testing.T) {
	ctx, l := t.Context(), newMarket(t).ledger(nil)
	hold := func(id string) error { return errorOf(l.Hold(ctx, buyer, order(id, 800))) }
	capture := func() error { return errorOf(l.Capture(ctx, buyer, "b", payment("c", 800))) }
	check(t, errors.Join(hold("a"), l.Void(ctx, buyer, "a"), hold("b"), capture()))

	l = newMarket(t).ledger(nil) // All four calls are lost.
	check(t, hold("a"))
	held := hold("b")
	check(t, l.Void(ctx, buyer, "a"))
	paid := capture()
	if !errors.Is(held, ErrDeclined) || !errors.Is(paid, ErrNoHold) {
		check(t, errors.Join(held, paid))
	}
	known.Failure(t, "repeated-holds-decline", paid)
}

func TestAReadWaitsForNoMoreWritesAfterMoreExpiries(t *testing.T) {
	writesAfter := func(expiries int) int64 {
		s := newMarket(t)
		l := s.ledger(nil)
		for n := range expiries {
			check(t, errorOf(l.Hold(t.Context(), buyer, order(fmt.Sprint(n), 1))))
		}
		s.stopped.Add(int64(time.Hour))
		var writes atomic.Int64
		got, err := s.ledger(func(req *api.Request) {
			if shape, _ := batch.Check(req); shape.Writes {
				writes.Add(1)
			}
		}).Account(t.Context(), buyer)
		if err != nil || got.Available() != 1000 {
			t.Fatalf("got %+v, %v", got, err)
		}
		return writes.Load()
	}
	var bug error
	if few, many := writesAfter(1), writesAfter(4*expiredPerBatch); many > few {
		bug = fmt.Errorf("a read waited for %d writes after many expiries, and %d after one", many, few)
	}
	known.Failure(t, "read-after-many-expiries", bug)
}
