package ledger

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
)

// A hold expires when the store's clock passes its time, whether or not anybody writes that down. From then on the store
// refuses its capture, and Account leaves it out. Its keys and counters are changed by the next write that could depend on
// them. So nothing runs on a timer, and no caller's clock decides anything.

const (
	// expiredPerBatch holds take 9 of a batch's 1,024 operations each.
	expiredPerBatch = 100
	// expiredPerRead is how many Account reads at a time.
	expiredPerRead = 2000
	// clockAllowance is how far the caller's clock may be behind the store's before that costs a second read.
	clockAllowance = time.Second
)

// expiredHolds reads, a page at a time, the holds that have expired and still have their keys.
//
// Each scan ends a little after the present. One with no end would step over the deleted key of every hold that has ended early.
type expiredHolds struct {
	m Merchant
	// rest has the keys that have yet to be read.
	rest client.Span
	// storeTime is the store's clock at the first read, in Unix milliseconds.
	storeTime int64
}

func (l *Ledger) expiredHolds(m Merchant) *expiredHolds {
	k := m.keys()
	return &expiredHolds{m: m, rest: client.Span{Start: k.of(dueHolds), End: k.due(max(l.now().Add(clockAllowance).UnixMilli(), 0), "")}}
}

func (e *expiredHolds) done() bool { return e.rest.Start >= e.rest.End }

// ops returns the operations that read the next page.
func (e *expiredHolds) ops(most int) []client.Op {
	return []client.Op{client.GetWithClock(e.m.keys().of(fundsKey)), client.Scan(e.rest, client.ScanOptions{MaxKeys: most})}
}

// take reads the results of ops.
func (e *expiredHolds) take(results []*client.OpResult) (holds []storedHold, _ error) {
	page := results[1]
	e.storeTime = cmp.Or(e.storeTime, results[0].Number)
	e.rest = client.Span{Start: cmp.Or(string(page.Resume), e.rest.End), End: e.m.keys().due(e.storeTime, "")}
	for _, kv := range page.Kvs {
		h, err := e.m.parseDue(kv)
		if err != nil {
			return nil, err
		}
		if h.expires < e.storeTime {
			holds = append(holds, h)
		}
	}
	return holds, nil
}

func (m Merchant) parseDue(kv *client.KeyValue) (storedHold, error) {
	name := m.keys().nameIn(dueHolds, kv.Key)
	digits := min(len(name), client.ClockDigits)
	expires, timeErr := strconv.ParseInt(name[:digits], 10, 64)
	amount, amountErr := strconv.ParseInt(string(kv.Value), 10, 64)
	if timeErr != nil || amountErr != nil || amount < 0 || m.keys().due(expires, name[digits:]) != string(kv.Key) {
		return storedHold{}, m.damaged("%q is not a hold", kv.Key)
	}
	return storedHold{name[digits:], amount, expires}, nil
}

// releaseExpired records the end of m's holds that have expired. Every write that could depend on one does this first.
func (l *Ledger) releaseExpired(ctx context.Context, m Merchant) error {
	k := m.keys()
	for expired := l.expiredHolds(m); !expired.done(); {
		found, err := l.kv.Do(ctx, client.Batch{Then: expired.ops(expiredPerBatch)})
		if err != nil {
			return err
		}
		holds, err := expired.take(found.Ops)
		var ends []client.Op
		for _, h := range holds {
			if h.amount == 0 {
				ends = append(ends, k.deleteHold(h)...) // It has been captured.
			} else {
				ends = append(ends, k.endHold(h, HoldExpired)...)
			}
		}
		if len(ends) > 0 {
			_, err = l.kv.Do(ctx, client.Batch{Then: ends})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unexpired is a condition of each capture. It already fails in the hold's last millisecond, which is over by the next attempt.
func (k keys) unexpired(h storedHold, now time.Time) client.Condition {
	return k.hold(h.id, holdExpiresField).IsNow(client.Greater, time.Millisecond, now)
}

// readAccount returns m's account without the holds that have expired, and reports whether its counters still
// had any. It only reads, so it works on a full disk and for a caller that may not write.
func (l *Ledger) readAccount(ctx context.Context, m Merchant) (_ Account, hadExpired bool, _ error) {
	k := m.keys()
attempts:
	for range postAttempts {
		var freed, changesAtFirst int64
		for expired, first := l.expiredHolds(m), true; ; first = false {
			const currency, refused = 2, 3
			h, found, err := l.readHead(ctx, m, append(expired.ops(expiredPerRead), client.Get(k.of(currencyKey)), client.Get(k.of(refusedKey)))...)
			if err != nil {
				return Account{}, false, err
			}
			// This count rises whenever a hold is placed or ends, so pages that agree on it are of the same holds.
			var changes int64
			if _, err := m.parseNumbers(found[refused], &changes); err != nil {
				return Account{}, false, err
			} else if first {
				changesAtFirst = changes
			} else if changes != changesAtFirst {
				continue attempts
			}
			holds, err := expired.take(found)
			if err != nil {
				return Account{}, false, err
			}
			for _, hold := range holds {
				freed += hold.amount
			}
			if expired.done() || h.openHolds == 0 {
				h.held -= freed
				account, err := m.accountOf(h, found[currency])
				return account, freed > 0, err
			}
		}
	}
	return Account{}, false, fmt.Errorf("%w: the holds of %s kept changing while they were read", client.ErrOverloaded, m.Name())
}
