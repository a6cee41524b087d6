package bank

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

func TestOnlyARebuiltAccountMayLoseALeg(t *testing.T) {
	rebuilt, a, b := ledger.Merchant{Number: 0}, ledger.Merchant{Number: 1}, ledger.Merchant{Number: 2}
	for name, c := range map[string]struct {
		posted                     []ledger.Merchant
		acknowledged, torn, broken bool
	}{
		"whole":                         {posted: []ledger.Merchant{rebuilt, a, b}, acknowledged: true},
		"never posted":                  {},
		"lost in the rebuilt account":   {posted: []ledger.Merchant{a, b}, acknowledged: true, torn: true},
		"the survivors disagree":        {posted: []ledger.Merchant{rebuilt, a}, broken: true},
		"acknowledged, and then undone": {acknowledged: true, broken: true},
	} {
		transfer, entries := transferCall(ledger.Transfer{ID: "t", Legs: []ledger.Leg{{Merchant: rebuilt}, {Merchant: a}, {Merchant: b}}}), entriesByID{}
		if c.acknowledged {
			transfer.answered = time.Now()
		}
		for _, m := range c.posted {
			entries[m] = map[string]ledger.Entry{"t": {}}
		}
		if torn, err := entries.lostSomeLegs(transfer, []ledger.Merchant{rebuilt}); torn != c.torn || errors.Is(err, ErrBroken) != c.broken {
			t.Errorf("%s: got %v, %v", name, torn, err)
		}
	}
}
