package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// ErrPeriodClosed means that the call's effective date has been closed. That is final, and leaves the ID free for a later date.
var ErrPeriodClosed = errors.New("the effective date is in a closed period (period-closed): give a later one")

var errFuture = fmt.Errorf("%w: the effective date has yet to come in the books' time zone", ErrInvalid)

// Books has what holds for all accounts.
type Books struct {
	// Zone is the time zone of effective dates, such as Europe/Berlin. It is UTC until it is set.
	Zone string
	// Strict books refuse new plain posts, with ErrInvalid, or with ErrNoAccount where one would open an account.
	Strict bool
	// ClosedThrough is the last day that has been closed, or 0.
	ClosedThrough Date
	// Today is the effective date of an entry that gives none.
	Today Date
}

// BooksSettings has the settings to change. One that is nil stays as it is.
type BooksSettings struct {
	// Zone decides the default date of later entries, and when a day can be closed. No entry's date changes.
	Zone   *string
	Strict *bool
}

// Books returns the books' settings, and the last day that has been closed.
func (l *Ledger) Books(ctx context.Context) (Books, error) {
	return l.callBooks(ctx, new(api.BooksCall))
}

// SetBooks changes the books' settings, which hold in every account once it has returned. It makes a write to every
// range, so give it a long deadline, and repeat it after an error. It needs the right to write every key.
func (l *Ledger) SetBooks(ctx context.Context, s BooksSettings) (Books, error) {
	return l.callBooks(ctx, &api.BooksCall{Set: &api.SetBooksRequest{Zone: s.Zone, Strict: s.Strict}})
}

// ClosePeriod closes every day up to last, for good. That day must be over in the books' time zone. Once
// ClosePeriod has returned, no balance as of such a day changes, and a new entry for one gets ErrPeriodClosed.
//
// It makes a write to every range, so give it a long deadline. After an error the days may be closed in some
// accounts, so repeat it. It needs the right to write every account.
func (l *Ledger) ClosePeriod(ctx context.Context, last Date) (Books, error) {
	if last < 1 || last > LastDate {
		return Books{}, fmt.Errorf("%w: a period ends on a day from %v to %v", ErrInvalid, Date(1), LastDate)
	}
	return l.callBooks(ctx, &api.BooksCall{Close: int64(last)})
}

func (l *Ledger) callBooks(ctx context.Context, call *api.BooksCall) (Books, error) {
	if err := l.needDates(ctx); err != nil {
		return Books{}, err
	}
	return l.sendBooks(ctx, call)
}

func (l *Ledger) sendBooks(ctx context.Context, call *api.BooksCall) (Books, error) {
	op := &api.LedgerOp{Account: []byte(account.BooksKey), Call: &api.LedgerOp_Whole{Whole: &api.LedgerCall{Call: &api.LedgerCall_Books{Books: call}}}}
	result, err := l.kv.Do(ctx, batchOf(ctx, op))
	found, _, err := outcomeOf(op, result, err)
	if err != nil {
		return Books{}, err
	}
	terms := found.GetReply().GetBooks()
	return Books{Zone: cmp.Or(terms.GetZone(), "UTC"), Strict: terms.GetStrict(), ClosedThrough: Date(terms.GetClosed()), Today: Date(terms.GetToday())}, nil
}

// askingForDates bounds the wait for a node that has heard that the upgrade is final. The others only say to try again.
const askingForDates = 2 * time.Second

// needDates fails unless the cluster has effective dates, and so the rules of accounts too. It asks a node if the client has not heard so.
func (l *Ledger) needDates(ctx context.Context) error {
	if l.typed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askingForDates)
	defer cancel()
	if _, err := l.sendBooks(ctx, new(api.BooksCall)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, &version.TooEarlyError{Feature: version.Books, Active: version.Oldest})
	}
	l.final.Store(true)
	return nil
}

// mustRetype reports whether err has refused general operations because the upgrade is final, which the client
// has yet to hear or never tells. The call has then done nothing, and is to be made again with the ledger's own.
func (l *Ledger) mustRetype(err error) bool {
	// Release 0.4 must understand the refusal too, so that has no code of its own.
	if err == nil || !strings.Contains(err.Error(), account.Rebuild) {
		return false
	}
	l.final.Store(true)
	return !errors.Is(err, client.ErrOutcomeUnknown)
}

// checkEffective takes a call's effective date, which is 0 if it gives none.
func (l *Ledger) checkEffective(ctx context.Context, day Date) error {
	switch {
	case day == 0:
		return nil
	case day < 0 || day > LastDate:
		return fmt.Errorf("%w: an effective date is written as 2027-01-31, and is from %v to %v", ErrInvalid, Date(1), LastDate)
	}
	return l.needDates(ctx)
}

// The rest runs in a node.

// booksRecord is what account.BooksKey has, as "CLOSING CLOSED STRICT ZONE".
type booksRecord struct {
	// closing is the last day that ranges may have been told to close. All have closed the days
	// up to closed, and have finished the transfers of those days.
	closing, closed int64
	// strict is 1 or 0.
	strict int64
	zone   string
	// revision is the key's, and unixMilli the store's clock when that was read.
	revision, unixMilli int64
}

func (r booksRecord) value() []byte {
	return fmt.Appendf(nil, "%d %d %d %s", r.closing, r.closed, r.strict, r.zone)
}

func (r booksRecord) terms() *account.Books {
	return &account.Books{Revision: r.revision, Closed: r.closing, Zone: r.zone, Strict: r.strict != 0}
}

func (l *Ledger) readBooks(ctx context.Context) (r booksRecord, _ error) {
	result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.GetWithClock(account.BooksKey)}})
	if err != nil {
		return r, err
	}
	r.unixMilli = result.Ops[0].Number
	if found := result.Ops[0].Kvs; len(found) > 0 {
		zone, ok := account.CutNumbers(found[0].Value, &r.closing, &r.closed, &r.strict)
		if !ok {
			return r, fmt.Errorf("%w: the key %q does not hold the terms of the books: put it back from a backup", ErrInvalid, account.BooksKey)
		}
		r.zone, r.revision = string(zone), found[0].ModRevision
	}
	return r, nil
}

// updateBooks stores what change makes of the record, and returns that. With renew, even the same value gets a new revision.
func (l *Ledger) updateBooks(ctx context.Context, renew bool, change func(*booksRecord) error) (booksRecord, error) {
	for {
		was, err := l.readBooks(ctx)
		next := was
		if err == nil {
			err = change(&next)
		}
		if err != nil || !renew && bytes.Equal(next.value(), was.value()) {
			return was, err
		}
		// The next read shows whether this has applied, and with which revision.
		unchanged := client.ModRevision(account.BooksKey, client.Equal, was.revision)
		result, err := l.kv.Do(ctx, client.Batch{If: []client.Condition{unchanged}, Then: []client.Op{client.Put(account.BooksKey, next.value())}})
		if err != nil {
			return was, err
		}
		renew = renew && !result.Succeeded
	}
}

// books makes a call that has been sent whole.
func (s Server) books(ctx context.Context, call *api.BooksCall) (*api.BooksTerms, error) {
	// If a recovery has taken the record back, ranges may have later settings, and would ignore the revision that it has.
	set := call.GetSet()
	renew := set != nil && (set.Zone != nil || set.Strict != nil)
	r, err := s.l.updateBooks(ctx, renew, func(r *booksRecord) error { return r.take(call) })
	if err == nil && (set != nil || call.GetClose() != 0) {
		r, err = s.l.enforce(ctx, r)
	}
	today, zoneErr := r.terms().Today(r.unixMilli)
	return &api.BooksTerms{Closed: r.closed, Zone: r.zone, Strict: r.strict != 0, Today: today}, cmp.Or(err, zoneErr)
}

// take changes r as call asks.
func (r *booksRecord) take(call *api.BooksCall) error {
	if set := call.GetSet(); set != nil && set.Zone != nil {
		if _, err := account.LoadZone(cmp.Or(*set.Zone, " ")); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		r.zone = *set.Zone
	}
	if set := call.GetSet(); set != nil && set.Strict != nil {
		if r.strict = 0; *set.Strict {
			r.strict = 1
		}
	}
	if last := call.GetClose(); last > r.closing {
		switch today, err := r.terms().Today(r.unixMilli); {
		case err != nil:
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		case last >= today:
			return fmt.Errorf("%w: only a day that is over can be closed, and it is %v in %s", ErrInvalid, Date(today), cmp.Or(r.zone, "UTC"))
		}
		r.closing = last
	}
	return nil
}

// enforce has every range take r's terms, and finishes any close that has begun.
func (l *Ledger) enforce(ctx context.Context, r booksRecord) (booksRecord, error) {
	if _, err := l.spread(ctx, r.terms()); err != nil || r.closing == 0 {
		return r, afterSomeRanges(err)
	}
	// A transfer of a closed day has had every vote before one of those writes, and so commits at an earlier time
	// than that has. A feed's first mark is at least as late, and reads see all that has committed by then.
	if _, err := l.markNow(ctx, ""); err != nil {
		return r, afterSomeRanges(err)
	}
	final, err := l.updateBooks(ctx, false, func(now *booksRecord) error {
		now.closed = max(now.closed, r.closing)
		return nil
	})
	return final, afterSomeRanges(err)
}

// afterSomeRanges returns the error of a call that has changed the record of the books, and perhaps some ranges.
func afterSomeRanges(err error) error {
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: the change may hold in only some accounts, so repeat it: %w", client.ErrOutcomeUnknown, err)
}

// spread gives terms to every range that can have an account, and returns the latest that any then has.
// A range that splits later passes them on.
func (l *Ledger) spread(ctx context.Context, terms *account.Books) (*account.Books, error) {
	var mu sync.Mutex
	latest := terms
	err := l.eachRange(ctx, client.Span{}, func(ctx context.Context, rest client.Span) (string, error) {
		result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.ChangeBooks(&api.BooksChange{Start: []byte(rest.Start), Terms: terms.Terms()})}})
		if err != nil {
			return "", err
		}
		mu.Lock()
		defer mu.Unlock()
		latest = latest.With(result.Ops[0].Reply.GetBooks())
		resume := result.Ops[0].Resume
		if archive, isAccount := account.Place(resume); archive != nil && !isAccount {
			return client.Prefix(string(archive)).End, nil // One account's archive can fill thousands of ranges.
		}
		return string(resume), nil
	})
	return latest, err
}

// SpreadBooks gives the terms of the books to every range, since a restore brings back only their record.
// A recovery may have lost that record, or its latest change, so the ranges also learn from each other, and the record from them.
func (s Server) SpreadBooks(ctx context.Context) error {
	r, err := s.l.readBooks(ctx)
	if !errors.Is(err, client.ErrKeysLost) && (err != nil || r.revision == 0) {
		return err
	}
	latest, err := s.l.spread(ctx, r.terms())
	if err == nil && *latest != *r.terms() {
		if _, err = s.l.spread(ctx, latest); err == nil && r.revision != 0 {
			// Otherwise the next close would spread the record's earlier settings.
			_, err = s.l.updateBooks(ctx, false, func(r *booksRecord) error { r.learn(latest); return nil })
		}
	} else if r.revision == 0 && errors.Is(err, client.ErrInvalid) {
		return nil // The upgrade is not final, so no range has any.
	}
	return err
}

// learn takes whatever is later in a range's terms.
func (r *booksRecord) learn(terms *account.Books) {
	later := r.terms().With(terms.Terms())
	if r.closing, r.zone, r.strict = later.Closed, later.Zone, 0; later.Strict {
		r.strict = 1
	}
}
