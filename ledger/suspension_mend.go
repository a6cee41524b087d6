package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// Some of a suspended account's keys follow from others, and are worked out again.

// advanceHead brings a head from an earlier moment level with the newest entry, the holds and the archive.
func (l *Ledger) advanceHead(ctx context.Context, m Merchant, h *head) error {
	k := m.keys()
	const newest, funds, holds, due = 0, 1, 2, 3
	last := client.ScanOptions{Reverse: true, MaxKeys: 1}
	found, err := l.history(m).read(ctx,
		client.Scan(k.entries(liveEntries, h.seq+1, maxSeq), last), client.Get(k.of(fundsKey)), client.Scan(client.Prefix(k.of(openHolds)), last),
		client.Scan(client.Prefix(k.of(dueHolds)), last))
	if err != nil {
		return err
	}
	for _, kv := range found[newest].Kvs {
		e, err := m.parseEntry(kv)
		if err != nil {
			return err
		}
		h.balance, h.seq, h.latest = e.Balance, e.Seq, e.latest
	}
	if !h.closed() && len(found[funds].Kvs)+len(found[holds].Kvs)+len(found[due].Kvs) > 0 {
		h.written, h.holding = holdingMark, true
	}
	if h.seq == 0 || h.purged > 0 {
		return nil
	}
	// Posts look in the archive only once a round has been purged.
	if _, err = l.lastIn(ctx, k.ids(archiveIDs, "", "")); err == nil {
		h.copied, h.purged = max(h.copied, 1), 1
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return nil
}

// mendHolds works out each hold's two keys from each other, and the funds from the holds. It then frees those whose ends are on record.
// The funds come first, since reading the archive may start a check of the account.
func (l *Ledger) mendHolds(ctx context.Context, m Merchant, balance int64, stillSuspended client.Condition) error {
	k := m.keys()
	key := k.of(fundsKey)
	if err := l.reviveHolds(ctx, m); err != nil {
		return err
	}
	before, err := l.get(ctx, key)
	if err != nil {
		return err
	}
	var counted funds
	var written, revision int64
	if _, err := m.parseNumbers(before.Ops[0], &counted.available, &counted.held, &counted.openHolds, &written); err != nil {
		return err
	}
	for _, kv := range before.Ops[0].Kvs {
		revision = kv.ModRevision
	}
	var open []storedHold
	var held int64
	for kv, err := range l.kv.All(ctx, client.Prefix(k.of(openHolds)), client.ScanOptions{}) {
		if err != nil {
			return err
		}
		if h, err := m.parseHold(k.nameIn(openHolds, kv.Key), resultOf(kv.Value)); err != nil {
			return err
		} else if h.amount > 0 {
			open, held = append(open, h), held+h.amount
		}
	}
	// Funds that have survived may be the only trace of a hold, so they are kept until the operator gives it up.
	if counted.held > held && counted.available+counted.held == balance {
		if outdated, err := l.holdEndedAfter(ctx, m, revision); err != nil {
			return err
		} else if !outdated {
			return m.damaged("holds of %d in all are missing: to give them up, delete %s, reconcile, and repeat the latest calls", counted.held-held, key)
		}
	}
	switch result, err := l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.ModRevision(key, client.Equal, revision), stillSuspended},
		Then: []client.Op{client.Put(key, fmt.Appendf(nil, "%d %d %d %d", balance-held, held, len(open), written))},
	}); {
	case err != nil:
		return err
	case !result.Succeeded:
		return fmt.Errorf("%w: the funds of %s changed while its holds were added up", client.ErrUnavailable, m.Name())
	}
	var mends errgroup.Group
	mends.SetLimit(purgeWrites)
	for _, h := range open {
		mends.Go(func() error { return l.mendHold(ctx, m, h) })
	}
	return mends.Wait()
}

// holdEndedAfter reports whether m's group has an end of a hold that is later than a revision. Restored keys keep theirs.
func (l *Ledger) holdEndedAfter(ctx context.Context, m Merchant, revision int64) (bool, error) {
	for kv, err := range l.kv.All(ctx, client.Prefix(m.keys().of(liveIDs+holdEndID(""))), client.ScanOptions{}) {
		if err != nil || kv.ModRevision > revision {
			return err == nil, err
		}
	}
	return false, nil
}

// eachHoldNoted visits, several at once, the ID of each hold that has a note of the given kind.
func (l *Ledger) eachHoldNoted(ctx context.Context, m Merchant, noteID func(string) string, visit func(ctx context.Context, id string) error) error {
	k := m.keys()
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(purgeWrites)
	for _, place := range []string{liveIDs + noteID(""), archiveIDs + noteID("")} {
		for kv, err := range l.kv.All(ctx, client.Prefix(k.of(place)), client.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return cmp.Or(visits.Wait(), err)
			}
			visits.Go(func() error { return visit(ctx, k.nameIn(place, kv.Key)) })
		}
	}
	return visits.Wait()
}

// answerEndedHolds gives a first answer to each hold that has only its end, since a repeat would open it again.
// The amount is not known, so that answer just says how the hold ended.
func (l *Ledger) answerEndedHolds(ctx context.Context, m Merchant, stillSuspended client.Condition) error {
	return l.eachHoldNoted(ctx, m, holdEndID, func(ctx context.Context, id string) error {
		if _, err := l.history(m).recordOfID(ctx, holdAnswerID(id)); !errors.Is(err, ErrNotFound) {
			return err
		}
		state, err := l.endOfHold(ctx, m, id)
		if errors.Is(err, ErrNoHold) {
			return nil // The end is of a lost history.
		} else if err != nil {
			return err
		}
		// As in mendHold, the count of declines is left as it is.
		answer := client.Put(m.keys().id(liveIDs, holdAnswerID(id)), declined.record(holdDigest(0, state)))
		_, err = l.kv.Do(ctx, client.Batch{If: []client.Condition{stillSuspended}, Then: []client.Op{answer}})
		return err
	})
}

// checkNoHoldIsLost checks that each hold with a first answer is open, has ended or was declined.
func (l *Ledger) checkNoHoldIsLost(ctx context.Context, m Merchant) error {
	return l.eachHoldNoted(ctx, m, holdAnswerID, func(ctx context.Context, id string) error { return l.checkNotLost(ctx, m, id) })
}

func (l *Ledger) checkNotLost(ctx context.Context, m Merchant, id string) error {
	switch state, err := l.fateOfHold(ctx, m, id); {
	case errors.Is(err, ErrNoHold):
		return nil // It is open, or its answer is of a lost history.
	case state != holdDeclined:
		return err
	}
	if noted, err := readNote(ctx, l, m, holdDeclineID(id), holdDeclined); err != nil || noted != "" {
		return err
	}
	return m.damaged("hold %q is lost, unless release 0.3 declined it", id)
}

// reviveHolds puts back the key of each hold that has only its due key.
func (l *Ledger) reviveHolds(ctx context.Context, m Merchant) error {
	k := m.keys()
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(purgeWrites)
	for kv, err := range l.kv.All(ctx, client.Prefix(k.of(dueHolds)), client.ScanOptions{}) {
		if err != nil {
			return cmp.Or(writes.Wait(), err)
		}
		writes.Go(func() error {
			h, err := m.parseDue(kv)
			if key := k.id(openHolds, h.id); err == nil {
				_, err = l.kv.Do(ctx, client.Batch{
					If:   []client.Condition{client.Exists(string(kv.Key)), client.Missing(key)},
					Then: []client.Op{client.Put(key, fmt.Appendf(nil, "%d %d", h.amount, h.expires))},
				})
			}
			return err
		})
	}
	return writes.Wait()
}

// mendHold frees a hold whose end is on record. It gives any other its due key, and its first answer, without which a repeat would add to it.
func (l *Ledger) mendHold(ctx context.Context, m Merchant, h storedHold) error {
	k := m.keys()
	mend := client.Batch{If: []client.Condition{k.stillOpen(h)}}
	switch _, err := l.endOfHold(ctx, m, h.id); {
	case err == nil:
		mend.Then = append(k.deleteHold(h), k.funds(availableField).Add(h.amount), k.funds(heldField).Add(-h.amount), k.funds(openHoldsField).Add(-1))
	case errors.Is(err, ErrNoHold):
		mend.Then = []client.Op{client.Put(k.due(h.expires, h.id), strconv.AppendInt(nil, h.amount, 10))}
	default:
		return err
	}
	switch _, err := l.history(m).recordOfID(ctx, holdAnswerID(h.id)); {
	case errors.Is(err, ErrNotFound):
		// The count of declines may still include it, and is only a lower bound.
		mend.Then = append(mend.Then, k.putPlaced(h.id, h.amount))
	case err != nil:
		return err
	}
	_, err := l.kv.Do(ctx, mend)
	return err
}

// mendToday lets the next post mark its day if the latest marks are lost. It reports damage if an entry took its date from one of those.
func (l *Ledger) mendToday(ctx context.Context, m Merchant, stillSuspended client.Condition) error {
	today, _, err := l.number(ctx, m, todayKey)
	if err != nil {
		return err
	}
	c, err := l.history(m).calendar(ctx)
	if err != nil || Date(today) <= c.latestMark() {
		return err
	}
	first, k := int64(1), m.keys()
	if n := len(c.marks); n > 0 {
		first = c.marks[n-1].seq + 1
	}
	err = m.walk(ctx, l.kv.Scan, l.kv.Scan, first, c.head.seq, func(e storedEntry) error {
		if e.timing != timeOfPoster {
			return nil
		}
		return m.damaged("the mark of %v is missing, so entries from %d on may be dated too early: set %s%0*d to the number of the last entry before that day",
			Date(today), e.Seq, k.of(dayMarks), dayDigits, today)
	})
	if err != nil {
		return err
	}
	_, err = l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{stillSuspended},
		Then: []client.Op{client.Put(k.of(todayKey), strconv.AppendInt(nil, int64(c.latestMark()), 10))},
	})
	return err
}
