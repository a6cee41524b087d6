package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"
)

// errEnough ends a walk whose caller wants no more entries.
var errEnough = errors.New("the caller has enough entries")

// Entries yields m's entries from first to last, oldest first. It ends earlier at the
// newest entry as of its start, and after yielding an error. Its cost follows the
// number of entries, wherever they start.
func (l *Ledger) Entries(ctx context.Context, m Merchant, first, last int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if first < 1 {
			yield(Entry{}, fmt.Errorf("%w: entries are numbered from 1, not %d", ErrInvalid, first))
			return
		}
		newest, err := l.newest(ctx, m)
		if err == nil {
			err = l.walk(ctx, m, first, min(last, newest), func(e storedEntry) error {
				if !yield(e.Entry, nil) {
					return errEnough
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errEnough) {
			yield(Entry{}, err)
		}
	}
}

// FirstAt returns the number of m's first entry whose time is at or after t, to the
// millisecond. If there is none, that is the number which the next entry will get.
// Entries of format 1 count as made at the start of 1970.
//
// The statement for a period runs from FirstAt of its start to just before FirstAt of
// its end. Consecutive periods then have each entry once, and their balances join up.
// A post that is dated back appears in the period during which it was booked.
func (l *Ledger) FirstAt(ctx context.Context, m Merchant, t time.Time) (int64, error) {
	newest, err := l.newest(ctx, m)
	if err != nil {
		return 0, err
	}
	t = t.Truncate(time.Millisecond)
	low, high := int64(1), newest+1
	for low < high {
		middle := low + (high-low)/2
		e, err := l.entry(ctx, m, middle)
		if err != nil {
			return 0, err
		}
		if time.UnixMilli(e.latest).Before(t) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// newest returns the number of m's latest entry, or 0.
func (l *Ledger) newest(ctx context.Context, m Merchant) (int64, error) {
	if err := m.check(); err != nil {
		return 0, err
	}
	h, _, err := l.readHead(ctx, m)
	return h.seq, err
}
