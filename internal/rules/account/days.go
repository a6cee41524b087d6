package account

import (
	"math/big"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// An account keeps the sum of its entries for each effective date. The highest date so far is its running day, whose
// sum is whatever the balance has beyond the earlier days'. So an entry of that day writes no key for its sum, and
// only the first entry of a day and a backdated one do.

// What follows REGION/{NNNNNNNN in the keys of those sums, in their order. The sums are in decimal, and may need over 64 bits.
const (
	// DaySums has the sum of each day before the running one. A missing one is 0.
	DaySums = "}/on/" // + the day
	// PastKey has the sum of all the entries that are not of the running day.
	PastKey = DaySums + "past"
	// UndatedKey has "SEQ BALANCE DAY" if the entries up to SEQ have no effective date. None of them committed after DAY.
	UndatedKey = DaySums + "undated"
)

// DatedFrom is above every time. An entry has this plus its effective date in place of the highest time so far, and its
// head this plus the running day. Release 0.4 reads both as numbers, and its legs leave the head's as it is.
const DatedFrom = 1_000_000_000_000_000

// LastDay is 31 December 9999.
const LastDay = MaxUnixMilli / dayMillis

const dayMillis = int64(24 * time.Hour / time.Millisecond)

// DayIn returns the day that the LATEST of an entry or a head stands for, or 0 if that is a time.
func DayIn(latest int64) int64 { return max(latest, DatedFrom) - DatedFrom }

// lastUndatedDay returns a day after which no entry of an account without effective dates has committed.
// latest is from its head, and marked is the day of its latest mark.
func lastUndatedDay(latest, marked int64) int64 { return max(latest/dayMillis, marked) }

// date sets the effective date of a post whose ID is unused, or else its verdict, or returns its obstacle.
func (b *book) date(n *newPost, answer *api.FirstAnswer) api.Obstacle {
	today, err := b.at.Books.Today(b.at.UnixMilli)
	switch n.day = n.Effective; {
	case err != nil:
		return api.Obstacle_OBSTACLE_DAMAGE
	case n.day == 0:
		n.day = today
	case n.leg.GetMends():
		// Its transfer has happened on that day, whose total is wrong without it.
	case b.at.Books.IsClosed(n.day):
		answer.Verdict = api.Verdict_VERDICT_PERIOD_CLOSED
	case n.day > today:
		return api.Obstacle_OBSTACLE_FUTURE
	}
	return api.Obstacle_OBSTACLE_NONE
}

// countOn adds an amount to the sum of a day. It comes before the head has the entry.
func (b *book) countOn(day, amount int64) error {
	running := DayIn(b.head[LatestField])
	var err error
	switch {
	case running == 0:
		running, err = b.beginDates(day)
	case day > running:
		running, err = day, b.endDay(running)
	}
	if b.head[LatestField] = DatedFrom + running; err != nil || day == running {
		return err
	}
	if _, err := b.addTo(b.numbered(DaySums, day, DayDigits, 0), big.NewInt(amount)); err != nil {
		return err
	}
	_, err = b.addTo(b.key(PastKey, 0), big.NewInt(amount))
	return err
}

// beginDates sets aside the entries that have no effective date, and returns the first running day.
func (b *book) beginDates(day int64) (running int64, _ error) {
	if b.head[SeqField] == 0 {
		return day, nil
	}
	var marked [1]int64
	if _, err := b.counters(TodayKey, marked[:]); err != nil {
		return 0, err
	}
	last := lastUndatedDay(b.head[LatestField], marked[0])
	if err := b.putCounters(b.key(UndatedKey, 0), b.head[SeqField], b.head[BalanceField], last); err != nil {
		return 0, err
	}
	return max(day, last), b.putCounters(b.key(PastKey, 0), b.head[BalanceField])
}

// endDay gives the running day a sum of its own.
func (b *book) endDay(running int64) error {
	past, err := b.addTo(b.key(PastKey, 0), new(big.Int))
	if err != nil {
		return err
	}
	if _, err := b.addTo(b.numbered(DaySums, running, DayDigits, 0), past.Sub(big.NewInt(b.head[BalanceField]), past)); err != nil {
		return err
	}
	return b.putCounters(b.key(PastKey, 0), b.head[BalanceField])
}

// addTo changes a sum, and returns it. A leg that has voted must commit, so this leaves a
// damaged sum as it is and goes on. Whatever reads that sum then reports it.
func (b *book) addTo(key []byte, amount *big.Int) (*big.Int, error) {
	found, err := b.Get(key)
	sum := new(big.Int)
	if found.Exists {
		if _, sound := sum.SetString(string(found.Value), 10); !sound {
			return new(big.Int), nil
		}
	}
	if err != nil || amount.Sign() == 0 {
		return sum, err
	}
	return sum, b.Put(key, sum.Add(sum, amount).Append(b.Room(2*maxNumberBytes), 10), 0)
}
