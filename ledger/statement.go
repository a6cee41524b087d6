package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
)

// errEnough ends a walk whose caller wants no more entries.
var errEnough = errors.New("the caller has enough entries")

// Entries yields m's entries from first to last, oldest first. It ends earlier at the
// newest entry as of its start, and after yielding an error. Its cost follows the
// number of entries, wherever they start.
//
// A statement starts just after the last entry of the one before it. Only numbers can
// divide statements: times are the callers' own, and a post can arrive at any time.
func (l *Ledger) Entries(ctx context.Context, m Merchant, first, last int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if first < 1 {
			yield(Entry{}, fmt.Errorf("%w: entries are numbered from 1, not %d", ErrInvalid, first))
			return
		}
		newest, err := l.newest(ctx, m)
		if err == nil {
			err = l.walk(ctx, m, l.checkedScanner(m), first, min(last, newest), func(e storedEntry) error {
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

// newest returns the number of m's latest entry, or 0.
func (l *Ledger) newest(ctx context.Context, m Merchant) (int64, error) {
	if err := m.check(); err != nil {
		return 0, err
	}
	h, _, err := l.readHead(ctx, m)
	return h.seq, err
}
