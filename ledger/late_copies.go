package ledger

import (
	"context"
	"encoding/hex"
	"errors"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A copy into the archive has no condition, so one from a history that a recovery has lost can
// arrive at any later time. Two rules make it harmless. What is archived after a recovery gets
// a key that no such copy has, and a record in the archive counts only if the group agrees.

const (
	// stampMark sorts before every digit, so stamps leave keys in their order.
	stampMark   = "."
	stampDigits = 19
)

// stamp ends the key of a copy that is made after a recovery. It is the original's revision,
// or the checkpoint if that is higher, as it is for a key that a recovery has brought back from an
// old disk. A recovery takes both above every earlier one. So of the copies of something that has
// left the group, the last in key order is of the history that has survived.
func (v move) stamp(original *client.KeyValue) string {
	return string(account.AppendPadded([]byte(stampMark), max(original.ModRevision, int64(v.asOf)), stampDigits))
}

// unstamped returns an entry's key without its stamp, if it has one.
func unstamped(key []byte) []byte {
	if at := len(key) - stampDigits - 1; at >= seqDigits && key[at] == stampMark[0] {
		return key[:at]
	}
	return key
}

func (v move) stampedEntry(live *client.KeyValue) string {
	k := v.m.keys()
	return k.of(archiveEntries) + k.nameIn(liveEntries, live.Key) + v.stamp(live)
}

func (v move) stampedID(live *client.KeyValue) string {
	k := v.m.keys()
	return k.beforeStamp(k.nameIn(liveIDs, live.Key)) + v.stamp(live)
}

// beforeStamp encodes the ID, which could otherwise end like a stamp.
func (k keys) beforeStamp(id string) string { return k.id(stampedIDs, hex.EncodeToString([]byte(id))) }

// scanWitnessed is a scanner that uses Do, for the sake of a witness. Its page ends with the first range that has any keys.
func (l *Ledger) scanWitnessed(ctx context.Context, span client.Span, opts client.ScanOptions) (client.Page, error) {
	for span.Start < span.End {
		result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Scan(span, opts)}})
		if err != nil {
			return client.Page{}, err
		}
		switch found := result.Ops[0]; {
		case len(found.Kvs) > 0 || len(found.Resume) == 0:
			return client.Page{KeyValues: found.Kvs}, nil
		case opts.Reverse:
			span.End = string(found.Resume)
		default:
			span.Start = string(found.Resume)
		}
	}
	return client.Page{}, nil
}

// latestCopy returns the copy of an ID's record with the highest stamp, or else the plain one.
func (l *Ledger) latestCopy(ctx context.Context, m Merchant, id string, plain *client.KeyValue) (*client.KeyValue, error) {
	page, err := l.scanWitnessed(ctx, client.Prefix(m.keys().beforeStamp(id)+stampMark), client.ScanOptions{Reverse: true, MaxKeys: 1})
	if len(page.KeyValues) == 0 {
		return plain, err
	}
	return page.KeyValues[0], nil
}

// confirmed returns the first answer for an ID in the history that has survived, or ErrNotFound.
// plain is what the archive has under the ID. The requests on which the answer rests go through w.
func (l *Ledger) confirmed(ctx context.Context, w *witness, m Merchant, id string, plain *client.KeyValue) (*client.KeyValue, error) {
	witnessed := New(w)
	witnessed.cold = l.cold
	key := m.keys().id(liveIDs, id)
	for range postAttempts {
		h, live, err := witnessed.readHead(ctx, m, client.Get(key), client.Get(m.keys().of(listedKey)))
		switch {
		case err != nil:
			return nil, err
		case len(live[0].Kvs) > 0:
			return live[0].Kvs[0], nil
		case h.purged == 0:
			return nil, ErrNotFound // No ID has left the group.
		}
		if _, err := witnessed.borneOut(ctx, m, h, id, plain); !errors.Is(err, ErrNotFound) {
			return plain, err
		}
		kv, err := witnessed.latestCopy(ctx, m, id, plain)
		if err != nil {
			return nil, err
		}
		if record, err := witnessed.borneOut(ctx, m, h, id, kv); record.refusal == "" {
			return kv, err
		}
		if isNote(id) {
			// A note of a lost history would tell of a hold that reserves nothing, or a capture that paid nobody.
			return kv, l.findListed(ctx, m, lastList(live[1]), id)
		}
		// A refusal has no entry to bear it out, and a post that looked before it was copied may be
		// on its way. So the group decides, as for any first answer.
		result, err := w.Do(ctx, client.Batch{
			If:   []client.Condition{client.Missing(key), m.keys().head().nonePurgedSince(h.copied)},
			Then: []client.Op{client.Put(key, kv.Value)},
		})
		if errors.Is(err, client.ErrNotInteger) {
			err = l.upgrade(ctx, m)
		}
		if err != nil || result.Succeeded {
			return kv, err
		}
	}
	return nil, m.archiveKeptMoving()
}

// borneOut reads a record, and returns ErrNotFound with it unless it is the receipt of one of
// the entries that h counts.
func (l *Ledger) borneOut(ctx context.Context, m Merchant, h head, id string, kv *client.KeyValue) (idRecord, error) {
	r, err := m.parseIDRecord(id, kv.Value)
	if err != nil {
		return r, err
	}
	if r.refusal != "" || r.seq > h.seq {
		return r, ErrNotFound
	}
	e, err := l.entry(ctx, m, r.seq)
	if err == nil && !r.isReceiptOf(id, e) {
		err = ErrNotFound
	}
	return r, err
}

// isReceiptOf reports whether e is the entry that made r, which is the record of id.
func (r idRecord) isReceiptOf(id string, e storedEntry) bool {
	return e.ID == id && r == recordOf(e)
}
