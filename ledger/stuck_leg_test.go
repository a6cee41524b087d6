package ledger

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// A part that does not commute would wait for a stuck leg, and hold back every later transfer of the account.
func TestClosingAndAFirstHoldLockNoAccount(t *testing.T) {
	var mayWait bool
	l := newMarket(t).ledger(func(req *api.Request) {
		transaction := batch.TransactionOf(req.Batch)
		if transaction == nil && !req.Batch.Overtake && !mayWait {
			t.Errorf("%v would wait for transfers", req)
		}
		for _, part := range transaction.GetParts() {
			if !part.Commuting {
				t.Errorf("%v would lock its account", part)
			}
		}
	})
	if _, err := l.Close(t.Context(), buyer); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("closing got %v", err)
	}
	mayWait = true
	check(t, errorOf(l.Hold(t.Context(), buyer, Hold{ID: "a", Amount: 1, For: time.Hour})))
}
