package account

import "tallybrook.example/leasekeeper/api"

// startFunds readies an account for its first hold, if it is open and has a currency. Only the hold's own answer saves that.
func (b *book) startFunds() error {
	if b.unwritable != api.Obstacle_OBSTACLE_NONE || !b.exists {
		return nil
	}
	currency, err := b.Get(b.key(CurrencyKey, 0))
	if b.holding = currency.Exists; b.holding {
		b.funds = [FundsFields]int64{AvailableField: b.head[BalanceField], FundsWrittenField: b.head[WrittenField]}
		b.head[WrittenField] = HoldingMark
	}
	return err
}

// tidyEvery is how many new holds of a busy account share one search for those that have expired.
// The search goes through all the range's writes in flight, and took a quarter of such a holder's time.
const tidyEvery = 64

// tidies reports whether a new hold is to have the account's expired holds ended first. Its answer depends on that only at the limit.
func (b *book) tidies(n *newPost) bool {
	open := b.funds[OpenHoldsField]
	return open > 0 && (open < tidyEvery || open >= MaxOpenHolds || n.writer%tidyEvery == 0)
}

// storeHold has a hold that reserved one amount reserve another, which is above zero, until the given time.
func (b *book) storeHold(id []byte, was, amount, expires int64) error {
	b.funds[AvailableField] -= amount - was
	b.funds[HeldField] += amount - was
	if err := b.putCounters(b.withID(OpenHolds, id), amount, expires); err != nil {
		return err
	}
	return b.putCounters(b.due(expires, id), amount)
}
