package format1

import (
	"context"

	"tallybrook.example/leasekeeper/client"
)

// pageEntries is how many entries are read, copied or deleted at a time.
const pageEntries = 1000

// Reconcile checks that m's entries, archived ones too, have no gap and add up
// to its balance. If not, the error is a *DamageError. Posts and archiving may go
// on meanwhile: the statement is of an instant during the call.
func (l *Ledger) Reconcile(ctx context.Context, m Merchant) (Statement, error) {
	return l.Audit(ctx, m, func(Entry) {})
}

// Audit is Reconcile, and also shows visit each entry, oldest first.
func (l *Ledger) Audit(ctx context.Context, m Merchant, visit func(Entry)) (Statement, error) {
	if err := m.check(); err != nil {
		return Statement{}, err
	}
	s, err := l.statement(ctx, m)
	if err != nil {
		return Statement{}, err
	}
	// Entries never change, so those up to s.Entries can be read at leisure.
	var sum int64
	err = l.walk(ctx, m, 1, s.Entries, func(page []Entry) error {
		for _, e := range page {
			sum += e.Amount
			if sum != e.Balance {
				return m.damaged("entry %d has balance %d, but the entries up to it add up to %d", e.Seq, e.Balance, sum)
			}
			visit(e)
		}
		return nil
	})
	if err != nil {
		return Statement{}, err
	}
	if sum != s.Balance {
		return Statement{}, m.damaged("the balance is %d, but the %d entries add up to %d", s.Balance, s.Entries, sum)
	}
	return s, nil
}

// statement uses one batch, which sees one instant.
func (l *Ledger) statement(ctx context.Context, m Merchant) (s Statement, err error) {
	k := m.keys()
	result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{
		client.Get(k.of(seqKey)),
		client.Get(k.of(balanceKey)),
		client.Scan(k.entries(liveEntries, 1, maxSeq), client.ScanOptions{Reverse: true, MaxKeys: 1, KeysOnly: true}),
	}})
	if err != nil {
		return s, err
	}
	if s.Entries, err = m.parseNumber(result.Ops[0]); err != nil {
		return s, err
	}
	if s.Balance, err = m.parseNumber(result.Ops[1]); err != nil {
		return s, err
	}
	if newest := result.Ops[2].Kvs; len(newest) > 0 && string(newest[0].Key) != k.entry(liveEntries, s.Entries) {
		return s, m.damaged("%d entries were counted, but the newest is %q", s.Entries, newest[0].Key)
	}
	return s, nil
}

// walk shows visit the entries from first to last, a page at a time, wherever
// they are kept. As in liveOrArchived, the live keys come first.
func (l *Ledger) walk(ctx context.Context, m Merchant, first, last int64, visit func([]Entry) error) error {
	for first <= last {
		page, err := l.pageFrom(ctx, m, liveEntries, first, last)
		if err == nil && len(page) == 0 {
			page, err = l.pageFrom(ctx, m, archiveEntries, first, last)
		}
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return m.damaged("entry %d is missing", first)
		}
		if err := visit(page); err != nil {
			return err
		}
		first += int64(len(page))
	}
	return nil
}

// pageFrom returns an unbroken run of entries that starts with first, or none.
func (l *Ledger) pageFrom(ctx context.Context, m Merchant, place string, first, last int64) ([]Entry, error) {
	entries, err := l.page(ctx, m, m.keys().entries(place, first, min(last, first+pageEntries-1)))
	for i, e := range entries {
		if e.Seq != first+int64(i) {
			return entries[:i], nil
		}
	}
	return entries, err
}

// page returns the first entries of span.
func (l *Ledger) page(ctx context.Context, m Merchant, span client.Span) ([]Entry, error) {
	page, err := l.kv.Scan(ctx, span, client.ScanOptions{MaxKeys: pageEntries})
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(page.KeyValues))
	for i, kv := range page.KeyValues {
		if entries[i], err = m.parseEntry(kv); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
