package ledger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"math"

	"tallybrook.example/leasekeeper/client"
)

// A refused post makes no entry, so only a count in the key group can show that the archive has lost its record.

// refuse records a first answer that makes no entry.
func (a *attempt) refuse(id string, why refusal) []client.Op {
	return []client.Op{client.Put(id, why.record(a.content)), client.Add(a.of(refusedKey), 1)}
}

// checkRefusals checks that a repeat of each of the refused posts would find its record.
func (l *Ledger) checkRefusals(ctx context.Context, m Merchant, refused int64) error {
	found, err := l.countRefusals(ctx, m, refused)
	if err == nil && found < refused {
		return m.damaged("the records of %d of its %d declines are missing", refused-found, refused)
	}
	return err
}

// adoptRefusals raises the count to the records that there are, as of c. Those of a lost history
// stand, and would otherwise hide the loss of as many others.
func (l *Ledger) adoptRefusals(ctx context.Context, m Merchant, c checkpoint) error {
	// Until an ID has left the group no post looks in the archive, so a record there may yet be replaced.
	if h, _, err := l.readHead(ctx, m); err != nil || h.purged == 0 {
		return err
	}
	found, err := l.countRefusals(ctx, m, math.MaxInt64)
	if err != nil || found == 0 {
		return err
	}
	key := m.keys().of(refusedKey)
	now, err := l.get(ctx, key)
	if err != nil {
		return err
	} else if !c.covers(now) {
		return errRecovered // Some of those found may have gone.
	}
	unchanged := client.Missing(key)
	if kvs := now.Ops[0].Kvs; len(kvs) > 0 {
		unchanged = client.ModRevision(key, client.Equal, kvs[0].ModRevision)
	}
	var counted int64
	if _, err := m.parseNumbers(now.Ops[0], &counted); err != nil || counted >= found {
		return err
	}
	_, err = l.kv.Do(ctx, client.Batch{If: []client.Condition{unchanged}, Then: []client.Op{client.Add(key, found-counted)}})
	return err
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
