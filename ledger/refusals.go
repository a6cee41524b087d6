package ledger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"

	"tallybrook.example/leasekeeper/client"
)

// A refused post makes no entry, so only a count in the key group can show that the archive has lost its record.

// refuse records a first answer that makes no entry.
func (a *attempt) refuse(id string, why refusal) []client.Op {
	return []client.Op{client.Put(id, why.record(a.content)), client.Add(a.of(refusedKey), 1)}
}

// checkRefusals checks that a repeat of each of the refused posts would find its record. It reads the
// group first, so a record that Archive moves meanwhile is seen in one place or in both.
func (l *Ledger) checkRefusals(ctx context.Context, m Merchant, refused int64) error {
	k, live, found := m.keys(), map[string]bool{}, int64(0)
	for _, place := range []string{liveIDs, archiveIDs, stampedIDs} {
		if found >= refused {
			return nil
		}
		previous := ""
		for kv, err := range l.kv.All(ctx, k.ids(place, "", ""), client.ScanOptions{}) {
			if err != nil {
				return err
			}
			if !m.isRefusal(kv) {
				continue
			}
			id, counts := k.nameIn(place, kv.Key), true
			switch place {
			case liveIDs:
				live[id], found = true, found+1
				continue
			case stampedIDs:
				if id, counts, err = l.overwritten(ctx, m, kv); err != nil {
					return err
				}
			}
			if counts && !live[id] && id != previous {
				found++
			}
			previous = id
		}
	}
	if found < refused {
		return m.damaged("the records of %d of its %d declines are missing", refused-found, refused)
	}
	return nil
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
