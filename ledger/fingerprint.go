package ledger

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"tallybrook.example/leasekeeper/client"
)

// fingerprint stands for a run of entries, such as those that have left the key group. A recovery of the archive can
// uncover a lost history's entries under the same numbers, and they add up as well if their amounts do.
type fingerprint struct {
	// It covers the entries from first to last. In movedKey, any before first were archived in format 1.
	first, last int64
	hash        int64
}

// The value of movedKey is "FIRST LAST HASH".
const lastMovedField, movedFields = 1, 3

func (m Merchant) parseFingerprint(found *client.OpResult) (f fingerprint, err error) {
	_, err = m.parseNumbers(found, &f.first, &f.last, &f.hash)
	return f, err
}

// add extends f by the next entry.
func (f *fingerprint) add(e Entry) {
	var unixMilli int64
	if !e.Time.IsZero() {
		unixMilli = e.Time.UnixMilli()
	}
	b := make([]byte, 0, 2048) // This is on the stack, and holds a usual entry.
	for _, n := range [...]int64{f.hash, e.Balance, unixMilli, int64(len(e.ID))} {
		b = binary.BigEndian.AppendUint64(b, uint64(n))
	}
	sum := sha256.Sum256(append(append(b, e.ID...), e.storedData()...))
	f.last, f.hash = e.Seq, int64(binary.BigEndian.Uint64(sum[:]))
}

// extendFingerprint returns the operation that goes with deleting page, which was the oldest in the
// group. Every archiver works out the same value for an entry, so the one that has got furthest wins.
func (v move) extendFingerprint(ctx context.Context, page []*client.KeyValue) (client.Op, error) {
	stored, err := v.get(ctx, v.m.keys().of(movedKey))
	if err != nil {
		return client.Op{}, err
	}
	f, err := v.m.parseFingerprint(stored.Ops[0])
	if err != nil {
		return client.Op{}, err
	}
	for _, kv := range page {
		e, err := v.m.parseEntry(kv)
		if err != nil {
			return client.Op{}, err
		}
		if f.first == 0 || e.Seq > f.last+1 {
			f = fingerprint{first: e.Seq}
		}
		if e.Seq > f.last {
			f.add(e.Entry)
		}
	}
	return v.m.keys().advanceFingerprint(f), nil
}

// advanceFingerprint stores f, unless the stored one has got as far.
func (k keys) advanceFingerprint(f fingerprint) client.Op {
	key := k.of(movedKey)
	return client.Nested(client.Batch{
		If:   []client.Condition{client.Field{Key: key, Index: lastMovedField, Count: movedFields}.Is(client.Less, f.last)},
		Then: []client.Op{client.Put(key, fmt.Appendf(nil, "%d %d %d", f.first, f.last, f.hash))},
	})
}
