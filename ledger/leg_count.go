package ledger

import (
	"bytes"
	"cmp"
	"slices"
)

// legCount is what an entry says of its transfer's other legs. It is zero where the amounts show every
// loss, as they do in a transfer of up to three legs of which none is 0. It is also zero in a leg of release 0.3.
//
// It is stored in front of the digits of AMOUNT, where earlier releases read past it: a + in the lead, and a 0 for each leg.
type legCount struct {
	legs int
	// lead is set in one leg, which has the highest amount. That is never negative.
	lead bool
}

// legCounts returns the count for each of t's legs. A repeat in another order has the same lead.
func (t Transfer) legCounts() []legCount {
	counts := make([]legCount, len(t.Legs))
	if len(t.Legs) <= 3 && !slices.ContainsFunc(t.Legs, func(leg Leg) bool { return leg.Amount == 0 }) {
		return counts
	}
	lead := slices.MaxFunc(t.Legs, func(a, b Leg) int {
		return cmp.Or(cmp.Compare(a.Amount, b.Amount), cmp.Compare(a.Merchant.String(), b.Merchant.String()))
	})
	for i, leg := range t.Legs {
		counts[i] = legCount{len(t.Legs), leg.Merchant == lead.Merchant}
	}
	return counts
}

// share adds up to zero over all the legs of a transfer, and over no part of those that are counted.
func (c legCount) share() int {
	if c.lead {
		return c.legs - 1
	}
	return -min(c.legs, 1)
}

// legCountOf takes an entry's value from the start of its AMOUNT.
func legCountOf(value []byte) legCount {
	amount, _, _ := bytes.Cut(value, []byte{' '})
	digits := bytes.TrimLeft(amount, "+-")
	needed := max(1, len(bytes.TrimLeft(digits, "0")))
	return legCount{legs: max(0, len(digits)-needed), lead: bytes.HasPrefix(amount, []byte{'+'})}
}
