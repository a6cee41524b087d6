package ledger

import (
	"context"
	"hash/maphash"
	"slices"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A refused post makes no entry, so only a count and the lists of refusals can show that its record is lost.

// refuse records a first answer that makes no entry.
func (a *attempt) refuse(id string, why refusal) []client.Op {
	ops := []client.Op{client.Put(id, why.record(a.content)), client.Add(a.of(refusedKey), 1)}
	if account.StartsWithName(a.Data) {
		ops = append(ops, a.note(kindNoteID(a.ID), string(a.kind()))...)
	}
	if a.hold != nil {
		ops = append(ops, a.note(holdDeclineID(a.hold.ID), string(holdDeclined))...)
	}
	return ops
}

// checkRefusals checks that a repeat of each of the refused posts would find its record.
func (l *Ledger) checkRefusals(ctx context.Context, m Merchant) error {
	k := m.keys()
	for range postAttempts {
		began, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(k.of(refusedKey)), client.Get(k.of(listedKey))}, WantRevision: true})
		if err != nil {
			return err
		}
		var count int64
		listed := lastList(began.Ops[1])
		if _, err := m.parseNumbers(began.Ops[0], &count); err != nil || count == 0 && listed == "" {
			return err
		}
		// A later refusal must not make up the count for one that is missing.
		found, err := l.refusedInGroup(ctx, m, began.Revision)
		if err != nil {
			return err
		}
		ended, err := l.get(ctx, k.of(listedKey))
		if err != nil {
			return err
		}
		if err := l.checkLists(ctx, m, listed, func(id string) { found = append(found, maphash.String(hashSeed, id)) }); err != nil {
			return err
		}
		slices.Sort(found)
		switch missing := count - int64(len(slices.Compact(found))); {
		case missing <= 0:
			return nil
		case lastList(ended.Ops[0]) == listed:
			return m.damaged("the records of %d of its %d declines are missing", missing, count)
		}
		// Some may have left the group unseen, and the new lists have later ones too.
	}
	return m.archiveKeptMoving()
}

// refusedInGroup returns the hashes of the IDs that were refused by the given revision, and are still in the group.
func (l *Ledger) refusedInGroup(ctx context.Context, m Merchant, revision int64) (hashes []uint64, _ error) {
	k := m.keys()
	for kv, err := range l.kv.All(ctx, k.ids(liveIDs, "", ""), client.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		if kv.ModRevision <= revision && m.isRefusal(kv) {
			hashes = append(hashes, maphash.String(hashSeed, k.nameIn(liveIDs, kv.Key)))
		}
	}
	return hashes, nil
}

func (m Merchant) isRefusal(kv *client.KeyValue) bool {
	record, err := m.parseIDRecord("", kv.Value)
	return err == nil && record.refusal != ""
}
