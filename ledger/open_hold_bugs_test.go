package ledger

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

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
	if few, many := writesAfter(1), writesAfter(400); many > 4 {
		t.Errorf("400 expiries took %d writes", many)
	} else if many > few {
		bug = fmt.Errorf("a read waited for %d writes after many expiries, and %d after one", many, few)
	}
	known.Failure(t, "read-after-many-expiries", bug)
}
