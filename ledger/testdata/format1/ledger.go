// Package format1 is package ledger as it was released at 6117f8f, unchanged but for
// its name and this comment. Users have copied it, so tests run it beside today's
// package, and use it to store ledgers of format 1.
package format1

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/client"
)

// Ledger is safe for concurrent use, and any number may share a cluster.
type Ledger struct {
	kv    *client.Client
	marks marks
}

// New returns a ledger on kv, which the caller still closes.
func New(kv *client.Client) *Ledger { return &Ledger{kv: kv} }

// Balance returns the sum of m's entries, which is 0 if there are none.
func (l *Ledger) Balance(ctx context.Context, m Merchant) (int64, error) {
	if err := m.check(); err != nil {
		return 0, err
	}
	return l.number(ctx, m, balanceKey)
}

func (l *Ledger) number(ctx context.Context, m Merchant, name string) (int64, error) {
	result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(m.keys().of(name))}})
	if err != nil {
		return 0, err
	}
	return m.parseNumber(result.Ops[0])
}

// List returns m's latest limit entries, or all if there are fewer, newest first.
func (l *Ledger) List(ctx context.Context, m Merchant, limit int) ([]Entry, error) {
	if limit < 1 || limit > MaxList {
		return nil, fmt.Errorf("%w: a list has 1 to %d entries, not %d", ErrInvalid, MaxList, limit)
	}
	if err := m.check(); err != nil {
		return nil, err
	}
	// Entries never change, so reading them in several pages is as good as one.
	// The newest is never archived, and the archive has whatever has left the
	// live keys by the time that we look there.
	var entries []Entry
	last := int64(maxSeq)
	for _, place := range [...]string{liveEntries, archiveEntries} {
		opts := client.ScanOptions{Reverse: true, MaxKeys: limit - len(entries)}
		for kv, err := range l.kv.All(ctx, m.keys().entries(place, 1, last), opts) {
			if err != nil {
				return nil, err
			}
			e, err := m.parseEntry(kv)
			if err != nil {
				return nil, err
			}
			if entries == nil {
				entries = make([]Entry, 0, min(int64(limit), e.Seq))
			} else if e.Seq != last {
				return nil, m.damaged("entry %d is missing", last)
			}
			entries, last = append(entries, e), e.Seq-1
		}
		if len(entries) == 0 || len(entries) == limit || last == 0 {
			return entries, nil
		}
	}
	return nil, m.damaged("entry %d is missing", last)
}

// Lookup returns the entry that was posted with id, or ErrNotFound.
func (l *Ledger) Lookup(ctx context.Context, m Merchant, id string) (Entry, error) {
	if err := m.checkID(id); err != nil {
		return Entry{}, err
	}
	k := m.keys()
	kv, err := l.liveOrArchived(ctx, k.id(liveIDs, id), k.id(archiveIDs, id))
	if errors.Is(err, client.ErrNotFound) {
		return Entry{}, ErrNotFound
	} else if err != nil {
		return Entry{}, err
	}
	record, err := m.parseIDRecord(id, kv.Value)
	if err != nil {
		return Entry{}, err
	}
	kv, err = l.liveOrArchived(ctx, k.entry(liveEntries, record.seq), k.entry(archiveEntries, record.seq))
	if errors.Is(err, client.ErrNotFound) {
		return Entry{}, m.damaged("entry %d, of ID %q, is missing", record.seq, id)
	} else if err != nil {
		return Entry{}, err
	}
	return m.parseEntry(kv)
}

// liveOrArchived cannot miss a key that is being archived, because Archive
// copies before it deletes. Looking in the other order could.
func (l *Ledger) liveOrArchived(ctx context.Context, live, archived string) (*client.KeyValue, error) {
	kv, err := l.kv.Get(ctx, live)
	if errors.Is(err, client.ErrNotFound) {
		return l.kv.Get(ctx, archived)
	}
	return kv, err
}
