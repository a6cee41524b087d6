package ledger

import (
	"testing"
	"time"
)

func TestATransferFreesTheExpiredHoldsOfEveryLegThatHasAStoredFloor(t *testing.T) {
	w, payee, _ := newBooks(t, whole)
	l, ctx := w.books, t.Context()
	sweep := Transfer{ID: "sweep", Legs: []Leg{{Merchant: payee, Amount: MaxLegs - 1}}}
	for n := range uint32(MaxLegs - 1) {
		m := Merchant{"central", n}
		check(t, errorOf(l.OpenWithFloor(ctx, m, "EUR", -1)))
		check(t, errorOf(l.Hold(ctx, m, Hold{ID: "h", Amount: 1, For: time.Minute})))
		sweep.Legs = append(sweep.Legs, Leg{Merchant: m, Amount: -1})
	}
	w.now = w.now.Add(time.Hour)
	check(t, errorOf(l.Transfer(ctx, sweep)))
}
