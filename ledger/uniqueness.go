package ledger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/maphash"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// receipts sums up a set of IDs with their receipts, whatever their order. An ID has
// one record, so if the entries and the records have the same sum, no two entries
// share an ID. That takes no more memory for a billion entries than for one.
type receipts struct {
	count int64
	hash  uint64
}

var hashSeed = maphash.MakeSeed()

func (r *receipts) add(id string, record idRecord) {
	// The sum of an account's retired entries is stored, so every process must hash alike.
	b := make([]byte, 0, 256)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(record.seq)), uint64(record.balance))
	sum := sha256.Sum256(append(append(b, record.content[:]...), id...))
	r.count++
	r.hash += binary.BigEndian.Uint64(sum[:])
}

// checkIDs checks that each entry up to last is the one that its ID's record names,
// and that there is no other record of such an entry. entries is their sum.
func (l *Ledger) checkIDs(ctx context.Context, m Merchant, last int64, entries receipts) error {
	damage := l.compareIDs(ctx, m, last, entries)
	if !isDamage(damage) {
		return damage
	}
	switch checked, err := l.checkedSince(ctx, m, client.Result{}); {
	case err != nil:
		return err
	case checked > 0:
		return l.checkRecoveredIDs(ctx, m, last, entries)
	}
	// The ledger is damaged. Saying where is worth reading each entry's record.
	return cmp.Or(l.checkRecords(ctx, m, last), damage)
}

// checkRecoveredIDs is checkIDs for an archive that may have records of a lost history. No post
// believes those, so it is enough that each entry has its own, and that the group has no others.
func (l *Ledger) checkRecoveredIDs(ctx context.Context, m Merchant, last int64, entries receipts) error {
	if err := l.voidLostRecords(ctx, m); err != nil {
		return err
	}
	if err := l.compareIDs(ctx, m, last, entries); !isDamage(err) {
		return err
	}
	if err := l.checkRecords(ctx, m, last); err != nil {
		return err
	}
	return l.checkLiveReceipts(ctx, m)
}

// checkLiveReceipts checks that each receipt in the group is that of its entry. A repeat believes any.
func (l *Ledger) checkLiveReceipts(ctx context.Context, m Merchant) error {
	k := m.keys()
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(purgeWrites)
	for kv, err := range l.kv.All(ctx, k.ids(liveIDs, "", ""), client.ScanOptions{}) {
		if err != nil {
			return cmp.Or(checks.Wait(), err)
		}
		checks.Go(func() error {
			id := k.nameIn(liveIDs, kv.Key)
			r, err := m.parseIDRecord(id, kv.Value)
			if err != nil || r.refusal != "" {
				return err
			}
			e, err := l.entry(ctx, m, r.seq)
			if err == nil && !r.isReceiptOf(id, e) {
				err = m.damaged("ID %q has a receipt for entry %d, which is of another post", id, r.seq)
			}
			return err
		})
	}
	return checks.Wait()
}

func isDamage(err error) bool { return errors.As(err, new(*DamageError)) }

func (l *Ledger) compareIDs(ctx context.Context, m Merchant, last int64, entries receipts) error {
	var recorded receipts
	err := l.walkIDs(ctx, m, func(id string, r idRecord) {
		if r.refusal == "" && r.seq <= last {
			recorded.add(id, r)
		}
	})
	if err != nil || recorded == entries {
		return err
	}
	return m.damaged("%d IDs have a receipt for one of the %d entries", recorded.count, entries.count)
}

// checkRecords checks the record of each entry up to last, and reports the first that is wrong.
func (l *Ledger) checkRecords(ctx context.Context, m Merchant, last int64) error {
	for first := int64(1); first <= last; first += pageKeys {
		var checks errgroup.Group
		checks.SetLimit(purgeWrites)
		errs := make([]error, pageKeys)
		err := l.walk(ctx, m, l.kv.Scan, l.kv.Scan, first, min(last, first+pageKeys-1), func(e storedEntry) error {
			checks.Go(func() error {
				errs[e.Seq-first] = l.checkRecord(ctx, m, e)
				return nil
			})
			return nil
		})
		if err := cmp.Or(checks.Wait(), cmp.Or(errs...), err); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) checkRecord(ctx context.Context, m Merchant, e storedEntry) error {
	switch r, err := l.idRecord(ctx, m, e.ID); {
	case errors.Is(err, ErrNotFound), r.isVoid():
		return m.damaged("ID %q, of entry %d, has no record, so a repeat would post it again", e.ID, e.Seq)
	case err != nil:
		return err
	case r.seq != e.Seq:
		return m.usedTwice(e.ID, e.Seq, r.seq)
	case r.balance != e.Balance:
		return m.damaged("entry %d has balance %d, but its receipt has %d", e.Seq, e.Balance, r.balance)
	case r != recordOf(e):
		return m.damaged("entry %d does not have the amount and data that were posted with ID %q", e.Seq, e.ID)
	}
	return nil
}

// usedTwice takes the numbers from two records of one ID, of which a refusal's is 0.
func (m Merchant) usedTwice(id string, seq, other int64) error {
	if min(seq, other) == 0 {
		return m.damaged("ID %q is used twice: by entry %d, and by a declined post", id, max(seq, other))
	}
	return m.damaged("ID %q is used twice: for entries %d and %d", id, min(seq, other), max(seq, other))
}

// walkIDs shows visit the record of each ID once, wherever it is kept. It reads a
// page of the live IDs and then the same stretch of the archive, so a record that
// Archive moves meanwhile is seen in one place or in both, and never in neither.
func (l *Ledger) walkIDs(ctx context.Context, m Merchant, visit func(id string, r idRecord)) error {
	k := m.keys()
	for first := ""; ; {
		h, found, err := l.readHead(ctx, m, client.Scan(k.ids(liveIDs, first, ""), client.ScanOptions{MaxKeys: pageKeys}))
		if err != nil {
			return err
		}
		live := make(map[string]idRecord, len(found[0].Kvs))
		for _, kv := range found[0].Kvs {
			id := k.nameIn(liveIDs, kv.Key)
			if live[id], err = m.parseIDRecord(id, kv.Value); err != nil {
				return err
			}
			if r := live[id]; r.seq > h.seq {
				return m.damaged("ID %q has a receipt for entry %d, but there are %d entries", id, r.seq, h.seq)
			}
			visit(id, live[id])
		}
		end := ""
		if resume := found[0].Resume; len(resume) > 0 {
			end = k.nameIn(liveIDs, resume)
		}
		if h.purged > 0 {
			if err := l.walkArchivedIDs(ctx, m, k.ids(archiveIDs, first, end), live, visit); err != nil {
				return err
			}
		}
		if first = end; end == "" {
			return nil
		}
	}
}

// walkArchivedIDs shows visit the records in span that are not also live.
func (l *Ledger) walkArchivedIDs(ctx context.Context, m Merchant, span client.Span, live map[string]idRecord, visit func(string, idRecord)) error {
	k := m.keys()
	for kv, err := range l.kv.All(ctx, span, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		id := k.nameIn(archiveIDs, kv.Key)
		r, err := m.parseIDRecord(id, kv.Value)
		if err != nil {
			return err
		}
		if also, isLive := live[id]; !isLive {
			visit(id, r)
		} else if also.seq != r.seq && !r.isVoid() {
			return m.usedTwice(id, r.seq, also.seq)
		}
	}
	return nil
}
