package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// MaxReversals is the most that one transfer may have. Their list then has at most about 1 MB, even with 100 legs and the longest names.
const MaxReversals = 180

// ErrExceedsOriginal means that a reversal would take back more than is left of its original. That is final.
var ErrExceedsOriginal = errors.New("the reversal is more than is left of its original (exceeds-original)")

// Reverse is Transfer for a refund or a chargeback of the transfer that has the ID of in m's account. Each of t's legs is in an account
// of that original, with the opposite sign. With no legs, t takes back the whole original. If the reversals of a leg would add
// up to more than that leg, t fails with ErrExceedsOriginal, which leaves its ID free.
func (l *Ledger) Reverse(ctx context.Context, m Merchant, of string, t Transfer) ([]Receipt, error) {
	original, err := l.GetTransfer(ctx, m, of)
	if err != nil {
		return nil, err
	}
	return l.ReversePayment(ctx, original, t)
}

// ReversePayment is Reverse for an original that has been found, as by its reference.
func (l *Ledger) ReversePayment(ctx context.Context, original Payment, t Transfer) ([]Receipt, error) {
	if err := original.Home.checkID(original.ID); err != nil {
		return nil, err
	}
	if len(t.Legs) == 0 {
		t.Legs = original.Opposite()
	}
	return l.pay(ctx, paymentOrder{Transfer: t, reverses: &api.TransferLink{Account: original.Home.group(), Id: []byte(original.ID), Name: original.Name}})
}

// Opposite returns the legs that take back all of p.
func (p Payment) Opposite() (legs []Leg) {
	for _, leg := range p.Legs {
		if leg.Amount != 0 {
			// The lowest amount has no opposite. Its reversal is refused, since the legs do not add up.
			legs = append(legs, Leg{Merchant: leg.Merchant, Amount: -max(leg.Amount, -math.MaxInt64)})
		}
	}
	return legs
}

func (m Merchant) reversalsKey(name string) string { return m.keys().id(account.ReversalsPart, name) }

// reversalsIn reads the list of the reversals of a transfer with so many legs, which is at home in m. kv is nil if there is none.
func (m Merchant) reversalsIn(kv *client.KeyValue, legs int) (*api.Reversals, error) {
	list := new(api.Reversals)
	if list.UnmarshalVT(kv.GetValue()) != nil || !soundReversals(list, legs) {
		return nil, m.damaged("%q is not a list of reversals", kv.Key)
	}
	return list, nil
}

func soundReversals(list *api.Reversals, legs int) bool {
	return !slices.ContainsFunc(list.GetReversals(), func(r *api.RecordedReversal) bool {
		return len(r.GetAmounts()) != legs || !account.IsGroup(r.GetLink().GetAccount())
	})
}

// lists reports whether list has the reversal with the given name.
func lists(list *api.Reversals, name string) bool {
	return placeIn(list, name) >= 0
}

func placeIn(list *api.Reversals, name string) int {
	return slices.IndexFunc(list.Reversals, func(r *api.RecordedReversal) bool { return r.GetLink().GetName() == name })
}

// exceedsOriginal reports whether the listed reversal with the given name took back more than those before it had left.
func (l *Ledger) exceedsOriginal(ctx context.Context, of *api.TransferLink, list *api.Reversals, name string) (bool, error) {
	place := placeIn(list, name)
	if place == 0 {
		return false, nil // It was checked against the whole original.
	}
	e, record, err := l.recordOfLeg(ctx, merchantOfGroup(of.Account), &api.FindCall{Id: of.Id, Name: of.Name})
	if _, damaged := errors.AsType[*DamageError](err); damaged {
		return false, nil // The original has lost its record, and can be compared once it has been repeated.
	}
	original, whole := orderIn(e.ID, record)
	if err != nil || !whole || !soundReversals(list, len(original.Legs)) {
		return false, err
	}
	return original.checkLeft(&api.Reversals{Reversals: list.Reversals[:place]}, list.Reversals[place].Amounts) != nil, nil
}

// reversalClaim returns o's claim to a place among its original's reversals.
func (l *Ledger) reversalClaim(ctx context.Context, o paymentOrder, own *api.TransferLink) (*claim, error) {
	home := merchantOfGroup(o.reverses.Account)
	e, record, err := l.recordOfLeg(ctx, home, &api.FindCall{Id: o.reverses.Id, Name: o.reverses.Name})
	if err != nil {
		return nil, err
	}
	original, whole := orderIn(e.ID, record)
	if !whole || e.Transfer != o.reverses.Name {
		return nil, fmt.Errorf("%w: %s does not have the record of that original", ErrInvalid, home.Name())
	}
	amounts, err := original.amountsOf(o.Legs)
	if err != nil {
		return nil, err
	}
	return &claim{key: home.reversalsKey(e.Transfer), next: func(stored *client.KeyValue) ([]byte, error) {
		list, err := home.reversalsIn(stored, len(amounts))
		if err != nil || lists(list, own.Name) {
			return nil, err
		}
		if err = original.checkLeft(list, amounts); err == nil && len(list.Reversals) >= MaxReversals {
			err = fmt.Errorf("%w: transfer %q already has the limit of %d reversals", ErrInvalid, e.ID, MaxReversals)
		}
		list.Reversals = append(list.Reversals, &api.RecordedReversal{Link: own, Amounts: amounts})
		return encoded(list), err
	}}, nil
}

// amountsOf returns what a reversal's legs take back of each of t's.
func (t Transfer) amountsOf(reversal []Leg) ([]int64, error) {
	amounts := make([]int64, len(t.Legs))
	for _, leg := range reversal {
		i := slices.IndexFunc(t.Legs, func(own Leg) bool { return own.Merchant == leg.Merchant })
		switch {
		case i < 0:
			return nil, fmt.Errorf("%w: transfer %q has no leg in %s", ErrInvalid, t.ID, leg.Merchant.Name())
		case leg.Amount > 0 && t.Legs[i].Amount > 0, leg.Amount < 0 && t.Legs[i].Amount < 0:
			return nil, fmt.Errorf("%w: transfer %q has %d in %s, so its reversal needs the opposite sign there", ErrInvalid, t.ID, t.Legs[i].Amount, leg.Merchant.Name())
		}
		amounts[i] = leg.Amount
	}
	return amounts, nil
}

// checkLeft returns ErrExceedsOriginal unless each of t's legs has enough left for the given amounts, after the earlier reversals.
func (t Transfer) checkLeft(earlier *api.Reversals, amounts []int64) error {
	for i, leg := range t.Legs {
		size := func(amount int64) *big.Int { return new(big.Int).Abs(big.NewInt(amount)) }
		left := size(leg.Amount)
		for _, r := range earlier.Reversals {
			left.Sub(left, size(r.Amounts[i]))
		}
		if size(amounts[i]).Cmp(left) > 0 {
			return fmt.Errorf("%w: %v of %v is left in %s", ErrExceedsOriginal, left, size(leg.Amount), leg.Merchant.Name())
		}
	}
	return nil
}
