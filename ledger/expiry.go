package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
)

// A hold expires when the store's clock passes its time, whether or not anybody writes that down. From then on the store
// refuses its capture, and the next call whose answer depends on the hold records its end. So nothing runs on a timer,
// no caller's clock decides anything, and no answer is undone if the store's clock steps back.

const (
	// expiredPerBatch holds take 10 of a batch's 1,024 operations each.
	expiredPerBatch = 100
	// expiredPerRead is how many are read at a time, and ended by batches that are in flight together.
	expiredPerRead = 2000
	// clockAllowance is how far the caller's clock may be behind the store's before that costs a second read.
	// It is also more than the store's clock can step back while the nodes' clocks keep within their allowed skew.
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
	// capturing has the holds that were left out of the pages, because a capture that voted in time is unfinished.
	// Such a hold is open until that capture's outcome is known, and a write that ends it waits for that.
	capturing []storedHold
}

func (l *Ledger) expiredHolds(m Merchant) *expiredHolds {
	k := m.keys()
	return &expiredHolds{m: m, rest: client.Span{Start: k.of(dueHolds), End: k.due(max(l.now().Add(clockAllowance).UnixMilli(), 0), "")}}
}

func (e *expiredHolds) done() bool { return e.rest.Start >= e.rest.End }

// ops returns the operations that read the next page.
func (e *expiredHolds) ops() []client.Op {
	return []client.Op{client.GetWithClock(e.m.keys().of(fundsKey)), client.ScanWithPendingPuts(e.rest, client.ScanOptions{MaxKeys: expiredPerRead})}
}

// take reads the results of ops.
func (e *expiredHolds) take(results []*client.OpResult) (holds []storedHold, _ error) {
	page := results[1]
	e.storeTime = cmp.Or(e.storeTime, results[0].Number)
	e.rest = client.Span{Start: cmp.Or(string(page.Resume), e.rest.End), End: e.m.keys().due(e.storeTime, "")}
	for i, kv := range page.Kvs {
		switch h, err := e.m.parseDue(kv); {
		case err != nil:
			return nil, err
		case h.expires >= e.storeTime:
		case isPending(page, i):
			e.capturing = append(e.capturing, h)
		default:
			holds = append(holds, h)
		}
	}
	return holds, nil
}

// isPending reports whether an unfinished capture will change the key at a position of a scan.
func isPending(scan *client.OpResult, position int) bool {
	return slices.Contains(scan.PendingPuts.GetPositions(), uint32(position))
}

// rewind goes back to the first page. It keeps storeTime, so holds that go on expiring cannot keep a call from ending.
func (e *expiredHolds) rewind() { e.rest.Start, e.capturing = e.m.keys().of(dueHolds), nil }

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
//
// It reads, and so misses a hold that has expired while its own write is still being replicated. A later write counts that
// hold, and returns only once reads see it. So a call refuses for lack of money only if it has done this after a write of its own.
func (l *Ledger) releaseExpired(ctx context.Context, m Merchant) error {
	capturing, err := l.releaseUncontested(ctx, m)
	if err != nil {
		return err
	}
	return l.expire(ctx, m, capturing)
}

// releaseUncontested is releaseExpired for a call that will refuse nothing for good, and so need wait for no capture.
// It returns the holds that it has therefore left.
func (l *Ledger) releaseUncontested(ctx context.Context, m Merchant) (capturing []storedHold, _ error) {
	expired := l.expiredHolds(m)
	for !expired.done() {
		found, err := l.readUnlessDamaged(ctx, m, expired.ops()...)
		if err != nil {
			return nil, err
		}
		unread := *expired
		holds, err := expired.take(found)
		if err != nil {
			return nil, err
		}
		if ended, err := l.expirePage(ctx, m, holds); err != nil {
			return nil, err
		} else if !ended {
			*expired = unread
		}
	}
	return expired.capturing, nil
}

// expirePage is expire, unless the holds are many and another call is ending those of m already. It then waits for that
// call, and reports that the page must be read again. Otherwise every caller would send the same writes.
func (l *Ledger) expirePage(ctx context.Context, m Merchant, holds []storedHold) (ended bool, _ error) {
	if len(holds) > expiredPerBatch {
		done := make(chan struct{})
		if other, busy := l.expiring.LoadOrStore(m, done); busy {
			done, _ = other.(chan struct{})
			select {
			case <-done:
				return false, nil
			case <-ctx.Done():
				return false, fmt.Errorf("%w: the expired holds of %s are being ended: %w", client.ErrUnavailable, m.Name(), ctx.Err())
			}
		}
		defer close(done)
		defer l.expiring.Delete(m)
	}
	return true, l.expire(ctx, m, holds)
}

// expire records the end of holds whose time has passed, unless they have ended already, or were extended in time.
func (l *Ledger) expire(ctx context.Context, m Merchant, holds []storedHold) error {
	writes := l.together()
	for some := range slices.Chunk(holds, expiredPerBatch) {
		writes.Go(func() (err error) {
			// Only calls that began before its time can change a hold, so this ends.
			for len(some) > 0 && err == nil {
				some, err = l.expireAsRead(ctx, m, some)
			}
			return err
		})
	}
	return writes.Wait()
}

// expireAsRead is expire for one batch. It returns the holds that it has left, since their amounts have changed.
func (l *Ledger) expireAsRead(ctx context.Context, m Merchant, holds []storedHold) (changed []storedHold, _ error) {
	k, ends := m.keys(), make([]client.Op, len(holds))
	for i, h := range holds {
		if ends[i] = k.endHold(h, HoldExpired); h.amount == 0 {
			ends[i] = client.Nested(client.Batch{Then: k.deleteHold(h)}) // It has been captured.
		}
	}
	result, err := l.kv.Do(ctx, client.Batch{Then: ends})
	if err != nil {
		return nil, err
	}
	for i, h := range holds {
		if end := result.Ops[i].Batch; end.Succeeded || end.Results[0].Batch.Succeeded {
			continue
		}
		found, err := l.get(ctx, k.id(openHolds, h.id))
		if err != nil {
			return nil, err
		}
		if now, err := m.parseHold(h.id, found.Ops[0]); err != nil {
			return nil, err
		} else if now.expires == h.expires {
			changed = append(changed, now)
		}
	}
	return changed, nil
}

// unexpiredHold reads one hold, and ends it if it has expired.
func (l *Ledger) unexpiredHold(ctx context.Context, m Merchant, id string) (storedHold, error) {
	for range postAttempts {
		found, err := l.readUnlessDamaged(ctx, m, client.GetWithClock(m.keys().id(openHolds, id)))
		if err != nil {
			return storedHold{}, err
		}
		h, err := m.parseHold(id, found[0])
		if err != nil || h.amount == 0 || h.expires >= found[0].Number {
			return h, err
		}
		// The read may have missed an extension that was still being replicated, so it is made again.
		if err := l.expire(ctx, m, []storedHold{h}); err != nil {
			return storedHold{}, err
		}
	}
	return storedHold{}, m.holdKeptChanging(id)
}

// unexpired is a condition of each capture. It already fails in the hold's last millisecond, which is over by the next attempt.
func (k keys) unexpired(h storedHold, now time.Time) client.Condition {
	return k.hold(h.id, holdExpiresField).IsNow(client.Greater, time.Millisecond, now)
}

// accountAfterExpiry returns m's account once it has no hold that had expired when the call began, apart from those that are being captured.
func (l *Ledger) accountAfterExpiry(ctx context.Context, m Merchant) (Account, error) {
	const terms = 2
	k, expired := m.keys(), l.expiredHolds(m)
	for {
		h, found, err := l.readHead(ctx, m, append(expired.ops(), k.getTerms()...)...)
		if err != nil {
			return Account{}, err
		}
		unread := *expired
		holds, err := expired.take(found)
		if err != nil {
			return Account{}, err
		}
		if h.openHolds == 0 || len(holds) == 0 && expired.done() {
			return m.accountOf(h, found[terms:])
		}
		if ended, err := l.expirePage(ctx, m, holds); cannotWrite(err) {
			return l.accountWithoutWriting(ctx, expired)
		} else if err != nil {
			return Account{}, err
		} else if !ended {
			*expired = unread
		}
		if expired.done() {
			expired.rewind()
		}
	}
}

// accountWithoutWriting is for a full disk, and a caller that may not write. It leaves out the holds
// that expired more than clockAllowance ago, since a later one could open again.
//
// It goes by the storeTime of an earlier read, so every capture that matters has voted before it begins.
func (l *Ledger) accountWithoutWriting(ctx context.Context, expired *expiredHolds) (Account, error) {
	m, k := expired.m, expired.m.keys()
attempts:
	for range postAttempts {
		var freed, changesAtFirst int64
		expired.rewind()
		for first := true; ; first = false {
			const refused, terms = 2, 3
			h, found, err := l.readHead(ctx, m, append(append(expired.ops(), client.Get(k.of(refusedKey))), k.getTerms()...)...)
			if err != nil {
				return Account{}, err
			}
			// This count rises whenever a hold is placed or ends, so pages that agree on it are of the same holds.
			var changes int64
			if _, err := m.parseNumbers(found[refused], &changes); err != nil {
				return Account{}, err
			} else if first {
				changesAtFirst = changes
			} else if changes != changesAtFirst {
				continue attempts
			}
			holds, err := expired.take(found)
			if err != nil {
				return Account{}, err
			}
			for _, hold := range holds {
				if hold.expires < expired.storeTime-clockAllowance.Milliseconds() {
					freed += hold.amount
				}
			}
			if expired.done() || h.openHolds == 0 {
				h.held -= freed
				return m.accountOf(h, found[terms:])
			}
		}
	}
	return Account{}, fmt.Errorf("%w: the holds of %s kept changing while they were read", client.ErrOverloaded, m.Name())
}
