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
// number of entries, wherever they start. If a recovery of m's key group comes between
// its reads, the error matches client.ErrUnavailable, and what it has yielded may be lost.
//
// A statement starts just after the last entry of the one before it. Only numbers can
// divide statements: times are the callers' own, and a post can arrive at any time.
func (l *Ledger) Entries(ctx context.Context, m Merchant, first, last int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if first < 1 {
			yield(Entry{}, fmt.Errorf("%w: entries are numbered from 1, not %d", ErrInvalid, first))
			return
		}
		in := l.history(m)
		newest, err := in.newest(ctx)
		if err == nil {
			err = m.walk(ctx, in.scanGroup, in.scanArchive, first, min(last, newest), func(e storedEntry) error {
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

// newest returns the number of the latest entry, or 0.
func (in *history) newest(ctx context.Context) (int64, error) {
	if err := in.m.check(); err != nil {
		return 0, err
	}
	h, _, err := in.readHead(ctx)
	return h.seq, err
}
