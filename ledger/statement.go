package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
)

// errEnough ends a walk whose caller wants no more entries.
var errEnough = errors.New("the caller has enough entries")

// EntriesAfter yields m's entries from just after mark up to last, oldest first, and moves
// mark past each. It ends earlier at the newest entry as of its start, and after yielding an error.
// A statement starts at the bookmark of the one before it. Period finds the numbers for a statement by date.
//
// Another merchant's bookmark gets ErrInvalid. After a recovery, a restore or an erasure of m it
// first reads again all that mark has passed, and the error is ErrRewritten if any of that has been
// lost. If a recovery of m's key group comes between its reads, the error matches client.ErrUnavailable.
func (l *Ledger) EntriesAfter(ctx context.Context, m Merchant, mark *Bookmark, last int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var err error
		if l.delegates() {
			err = l.delegateEntries(ctx, m, mark, last, false, func(e DatedEntry) bool { return yield(e.Entry, nil) })
		} else {
			err = l.history(m).entriesAfter(ctx, mark, last, func(e storedEntry) bool { return yield(e.Entry, nil) })
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// entriesAfter shows visit each entry of EntriesAfter until it returns false.
func (in *history) entriesAfter(ctx context.Context, mark *Bookmark, last int64, visit func(storedEntry) bool) error {
	newest, err := in.resume(ctx, mark)
	if err != nil {
		return err
	}
	first, last := mark.Last+1, min(last, newest)
	if mark.isBare() && last < first && mark.Last <= newest {
		// It would stay a bare number, by which no later call could tell whether entries have been lost.
		first, last, visit = mark.Last, mark.Last, func(storedEntry) bool { return true }
	}
	err = in.l.walk(ctx, in.m, in.scanGroup, in.scanArchive, first, last, func(e storedEntry) error {
		mark.pass(e.Entry)
		if !visit(e) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// Entries is EntriesAfter from the number first, with no check of the entries before it. Its
// cost follows the number of entries, wherever they start.
func (l *Ledger) Entries(ctx context.Context, m Merchant, first, last int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		mark, err := Before(first)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		l.EntriesAfter(ctx, m, &mark, last)(yield)
	}
}

// Before returns a bookmark that is just before the number first, and has passed no entry.
func Before(first int64) (Bookmark, error) {
	if first < 1 {
		return Bookmark{}, fmt.Errorf("%w: entries are numbered from 1, not %d", ErrInvalid, first)
	}
	return Bookmark{Last: first - 1}, nil
}

// resume checks that the history has what mark has passed, and returns the number of its latest entry, or 0.
func (in *history) resume(ctx context.Context, mark *Bookmark) (int64, error) {
	if err := in.m.check(); err != nil {
		return 0, err
	}
	if mark.First < 0 || mark.Last < mark.First || mark.Last == math.MaxInt64 || mark.First == 0 && mark.Hash != 0 {
		return 0, fmt.Errorf("%w: %+v is not a bookmark", ErrInvalid, *mark)
	}
	h, _, err := in.readHead(ctx)
	if err != nil {
		return 0, err
	}
	now, then := sealOf(in.m, h.created, in.era, in.l.cluster), seal(mark.LeaseSequence)
	if then.isOfAnotherMerchant(now) {
		return 0, fmt.Errorf("%w: the bookmark is of another merchant than %v", ErrInvalid, in.m)
	}
	// Release 0.3 left the cluster out of its seals.
	if mark.isBare() && then&sealMark != 0 && then != now && then != sealOf(in.m, h.created, in.era, "") {
		return 0, ErrRewritten
	}
	if mark.First > 0 && (then != now || mark.Last > h.seq) {
		found := fingerprint{first: mark.First}
		if mark.Last <= h.seq {
			err = in.l.walk(ctx, in.m, in.scanGroup, in.scanArchive, mark.First, mark.Last, func(e storedEntry) error {
				found.add(e.Entry)
				return nil
			})
		}
		if err != nil {
			return 0, err
		} else if found != mark.fingerprint() {
			return 0, ErrRewritten
		}
	}
	mark.LeaseSequence = uint64(now)
	return h.seq, nil
}
