package ledger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"

	"tallybrook.example/leasekeeper/client"
)

// A refused post makes no entry, so only a count and the lists of refusals can show that its record is lost.

// refuse records a first answer that makes no entry.
func (a *attempt) refuse(id string, why refusal) []client.Op {
	ops := []client.Op{client.Put(id, why.record(a.content)), client.Add(a.of(refusedKey), 1)}
	if startsWithName(a.Data) {
		ops = append(ops, a.note(kindNoteID(a.ID), string(a.kind()))...)
	}
	return ops
}

// refusals is what a key group says of its refused posts at one instant.
type refusals struct {
	// count also covers those that are still in the group, and so in no list.
	count  int64
	listed listName
}

// checkRefusals checks that a repeat of each of the refused posts would find its record.
func (l *Ledger) checkRefusals(ctx context.Context, m Merchant, refused refusals) error {
	found, err := l.countRefusals(ctx, m, refused.count)
	if err != nil {
		return err
	} else if found < refused.count {
		return m.damaged("the records of %d of its %d declines are missing", refused.count-found, refused.count)
	}
	return l.checkLists(ctx, m, refused.listed)
}

// countRefusals counts the IDs whose first answer was a refusal, and may stop once it has enough. It
// reads the group first, so a record that Archive moves meanwhile is seen in one place or in both.
func (l *Ledger) countRefusals(ctx context.Context, m Merchant, enough int64) (found int64, _ error) {
	k, live := m.keys(), map[string]bool{}
	for _, place := range []string{liveIDs, archiveIDs, stampedIDs} {
		if found >= enough {
			break
		}
		previous := ""
		for kv, err := range l.kv.All(ctx, k.ids(place, "", ""), client.ScanOptions{}) {
			if err != nil {
				return 0, err
			}
			id, counts := k.nameIn(place, kv.Key), true
			if place == liveIDs {
				live[id] = true
			}
			if !m.isRefusal(kv) {
				continue
			}
			switch place {
			case liveIDs:
				found++
				continue
			case stampedIDs:
				if id, counts, err = l.overwritten(ctx, m, kv); err != nil {
					return 0, err
				}
			}
			if counts && !live[id] && id != previous {
				found++
			}
			previous = id
		}
	}
	return found, nil
}

func (m Merchant) isRefusal(kv *client.KeyValue) bool {
	record, err := m.parseIDRecord("", kv.Value)
	return err == nil && record.refusal != ""
}

// overwritten returns the ID of a refusal's stamped copy, and whether a late copy of a receipt has
// its plain key. That still leads a repeat to the refusal, which a missing key would not.
func (l *Ledger) overwritten(ctx context.Context, m Merchant, stamped *client.KeyValue) (string, bool, error) {
	k := m.keys()
	encoded, _, _ := bytes.Cut(stamped.Key[len(k.of(stampedIDs)):], []byte(stampMark))
	id, err := hex.DecodeString(string(encoded))
	if err != nil {
		return "", false, m.damaged("%q is not a copy of a record", stamped.Key)
	}
	plain, err := l.kv.Get(ctx, k.id(archiveIDs, string(id)))
	if errors.Is(err, client.ErrNotFound) {
		return string(id), false, nil
	}
	return string(id), err == nil && !m.isRefusal(plain), err
}
