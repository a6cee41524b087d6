package ledger

import (
	"cmp"
	"context"
	"math/big"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// pageKeys is how many entries or IDs are read, copied or deleted at a time.
const pageKeys = 1000

// Reconcile checks that m's entries, archived ones too, have no gap, add up to its
// balance, have the content that was posted, and each have an ID of their own that a
// repeat would find, as has each declined post. If not, the error is a *DamageError.
// Posts and archiving may go on meanwhile: the statement is of an instant during the call.
func (l *Ledger) Reconcile(ctx context.Context, m Merchant) (Statement, error) {
	return l.Audit(ctx, m, func(Entry) {})
}

// Audit is Reconcile, and also shows visit each entry, oldest first.
func (l *Ledger) Audit(ctx context.Context, m Merchant, visit func(Entry)) (Statement, error) {
	if err := m.check(); err != nil {
		return Statement{}, err
	}
	if visit == nil {
		visit = func(Entry) {}
	}
	return l.audit(ctx, m, visit, l.checkIDs)
}

// idsCheck checks the IDs of the entries up to last, whose sum is given.
type idsCheck func(ctx context.Context, m Merchant, last int64, entries receipts) error

// audit takes the retired entries on the word of their summary if visit is nil.
func (l *Ledger) audit(ctx context.Context, m Merchant, visit func(Entry), checkIDs idsCheck) (Statement, error) {
	in := l.history(m)
	s, err := in.statement(ctx)
	if err != nil {
		return Statement{}, err
	}
	if err = l.addUp(ctx, m, s, visit, checkIDs); err == nil {
		err = l.checkRefusals(ctx, m)
	}
	if err == nil {
		err = in.lasts(ctx) // Parts of two histories can add up.
	}
	if err != nil {
		return Statement{}, in.unlessRebuilt(ctx, err)
	}
	return s.Statement, nil
}

// addUp checks the entries that s counts, and their IDs.
func (l *Ledger) addUp(ctx context.Context, m Merchant, s summary, visit func(Entry), checkIDs idsCheck) error {
	// Entries never change, so those up to s.Entries can be read at leisure.
	var sum, latest int64
	var ids receipts
	moved, days := fingerprint{first: s.moved.first}, daySums{sums: map[Date]*big.Int{}, running: s.running}
	if x := s.retired; visit == nil && (x.MovedFirst == s.moved.first || s.moved.first > x.Last()) {
		sum, latest, ids = x.Balance, x.Latest, receipts{x.Last(), x.Receipts}
		if x.MovedFirst == s.moved.first && x.MovedFirst > 0 {
			moved.last, moved.hash = x.Last(), x.MovedHash
		}
	}
	skipped := ids.count
	err := l.walk(ctx, m, l.kv.Scan, l.kv.Scan, skipped+1, s.Entries, func(e storedEntry) error {
		sum, latest = sum+e.Amount, max(latest, e.Time.UnixMilli())
		if days.add(e.Entry); e.Effective != 0 {
			latest = e.latest
		}
		switch {
		case sum != e.Balance:
			return m.damaged("entry %d has balance %d, but the entries up to it add up to %d", e.Seq, e.Balance, sum)
		case latest != e.latest:
			return m.damaged("entry %d has %d as the latest time so far, but that is %d", e.Seq, e.latest, latest)
		}
		if _, err := m.recordIn(e); err != nil {
			return err
		}
		ids.add(e.ID, recordOf(e))
		if s.moved.first <= e.Seq && e.Seq <= s.moved.last {
			moved.add(e.Entry)
		}
		if visit != nil {
			visit(e.Entry)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if sum != s.Balance {
		return m.damaged("the balance is %d, but the %d entries add up to %d", s.Balance, s.Entries, sum)
	}
	if err := m.checkDaySums(&days, s.daySums); err != nil && skipped == 0 {
		return err
	}
	if err := checkIDs(ctx, m, s.Entries, ids); err != nil || moved == s.moved {
		return err
	}
	return m.damaged("the archive's entries from %d to %d are not all those that were moved there", s.moved.first, s.moved.last)
}

// summary is what a key group says of its whole ledger.
type summary struct {
	Statement
	moved   fingerprint
	retired retired.Index
	// running is the running day, and daySums has the keys of the other days' sums.
	running Date
	daySums []*client.KeyValue
}

// statement uses one batch, which sees one instant.
func (in *history) statement(ctx context.Context) (summary, error) {
	m, k := in.m, in.m.keys()
	h, found, err := in.readHead(ctx,
		client.Scan(k.entries(liveEntries, 1, maxSeq), client.ScanOptions{Reverse: true, MaxKeys: 1, KeysOnly: true}),
		client.Get(k.of(movedKey)),
		client.Scan(client.Prefix(k.of(openHolds)), client.ScanOptions{MaxKeys: checkedHolds}),
		client.Scan(client.Prefix(k.of(account.DaySums)), client.ScanOptions{}),
		client.Get(k.of(retiredKey)))
	if err == nil {
		err = m.checkFunds(h, found[2])
	}
	if err != nil {
		return summary{}, err
	}
	if newest := found[0].Kvs; len(newest) > 0 && string(newest[0].Key) != k.entry(liveEntries, h.seq) {
		return summary{}, m.damaged("%d entries were counted, but the newest is %q", h.seq, newest[0].Key)
	}
	s := summary{Statement: Statement{Entries: h.seq, Balance: h.balance}, running: Date(account.DayIn(h.latest)), daySums: found[3].Kvs}
	if s.moved, err = m.parseFingerprint(found[1]); err == nil {
		s.retired, err = m.parseIndex(found[4].Kvs)
	}
	return s, err
}

// scanner reads one page.
type scanner func(context.Context, client.Span, client.ScanOptions) (client.Page, error)

// walk shows visit the entries from first to last, wherever they are kept. As in
// entry, the live keys come first.
func (l *Ledger) walk(ctx context.Context, m Merchant, group, archive scanner, first, last int64, visit func(storedEntry) error) error {
	for first <= last {
		end := min(last, first+pageKeys-1)
		page, err := group(ctx, m.keys().entries(liveEntries, first, end), client.ScanOptions{MaxKeys: pageKeys})
		if err != nil {
			return err
		}
		entries, next, err := m.runFrom(page, first)
		if err == nil && len(entries) == 0 {
			// From the next live entry on, the archive may have those that a recovery has lost.
			entries, err = l.olderFrom(ctx, m, group, archive, first, cmp.Or(next, end+1)-1)
		}
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			return m.damaged("entry %d is missing", first)
		}
		for _, e := range entries {
			if err := visit(e); err != nil {
				return err
			}
		}
		first += int64(len(entries))
	}
	return nil
}

// runFrom returns the unbroken run of a page's entries that starts with first, and the number of the entry after the break, or 0.
func (m Merchant) runFrom(page client.Page, first int64) (_ []storedEntry, next int64, _ error) {
	entries := make([]storedEntry, 0, len(page.KeyValues))
	for _, kv := range page.KeyValues {
		e, err := m.parseEntry(kv)
		if n := len(entries); n > 0 && e.Seq == entries[n-1].Seq {
			entries = entries[:n-1] // That was a copy with a lower stamp.
		}
		if err != nil || e.Seq != first+int64(len(entries)) {
			return entries, e.Seq, err
		}
		e.value = kv.Value
		entries = append(entries, e)
	}
	return entries, 0, nil
}

// olderFrom returns an unbroken run of the entries that have left the group, which starts with first, or none.
func (l *Ledger) olderFrom(ctx context.Context, m Merchant, group, archive scanner, first, last int64) ([]storedEntry, error) {
	page, err := l.older(ctx, m, group, archive, run{first, last, false}, pageKeys)
	if err != nil {
		return nil, err
	}
	entries, next, err := m.runFrom(page, first)
	if n := len(entries); n > 0 && next == 0 && err == nil && page.Rest != nil {
		// The page may have ended between two copies of an entry.
		last = entries[n-1].Seq
		if page, err = l.older(ctx, m, group, archive, run{last, last, true}, 1); len(page.KeyValues) > 0 {
			entries[n-1], err = m.parseEntry(page.KeyValues[0])
			entries[n-1].value = page.KeyValues[0].Value
		}
	}
	return entries, err
}
