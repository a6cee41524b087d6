package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// WithoutRequestID leaves out the record of the write's request ID, which is always its last
// effect. No feed needs that, and it can be as large as all that the write has read.
func (x Effects) WithoutRequestID() Effects {
	// An entry has left the processor's cache by the time it commits, and parsing would wait for each line in turn.
	prefetch.Slice(x)
	for rest := []byte(x); len(rest) > 0; {
		start, r := len(x)-len(rest), wire.NewReader(rest[1:])
		b, isID := bucketOfKey(r.Bytes())
		r.Bytes()
		if rest = r.Rest(); len(rest) == 0 && isID && b != partsBucket {
			return x[:start]
		}
	}
	return x
}

// Change returns what x does to the users' keys that the filter lets through, or nil if it does
// nothing to them. The result shares no memory with x. It has no timestamp or revision, and a commit
// time only if x commits a part of a transaction.
func (x Effects) Change(filter feed.Filter) (*api.Change, error) {
	b := changeBuilder{filter: filter}
	var failure error
	err := x.each(func(kind effectKind, key, second []byte) {
		if bucket, isID := bucketOfKey(key); isID && bucket == partsBucket {
			failure = cmp.Or(failure, b.addPart(key, second))
		} else if key[0] == dataPrefix && len(key) >= dataPrefixLen {
			failure = cmp.Or(failure, b.addKey(kind, key[dataPrefixLen:], second))
		}
	})
	if b.change != nil && !filter.InOrder {
		keepLastWrites(b.change)
	}
	return b.change, cmp.Or(err, failure)
}

// keepLastWrites replaces a change's writes with the last put or delete of each key, in key order.
func keepLastWrites(c *api.Change) {
	slices.SortStableFunc(c.Writes, func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	for i, kv := range c.Writes {
		switch {
		case i+1 < len(c.Writes) && bytes.Equal(kv.Key, c.Writes[i+1].Key):
		case kv.Version == 0:
			c.Deletes = append(c.Deletes, kv.Key)
		default:
			c.Puts = append(c.Puts, kv)
		}
	}
	c.Writes = nil
}

type changeBuilder struct {
	filter feed.Filter
	// change is nil until something has passed the filter.
	change *api.Change
	// lastDeleted need not have passed the filter.
	lastDeleted []byte
}

func (b *changeBuilder) started() *api.Change {
	if b.change == nil {
		b.change = new(api.Change)
	}
	return b.change
}

func (b *changeBuilder) addKey(kind effectKind, key, second []byte) error {
	if kind == deleteEffect {
		b.lastDeleted = key
	}
	switch {
	case kind == clearEffect:
		b.addSpan(keys.Span{Start: key, End: second[min(dataPrefixLen, len(second)):]})
	case !b.filter.Has(key):
	case kind == deleteEffect:
		c := b.started()
		c.Writes = append(c.Writes, &api.KeyValue{Key: bytes.Clone(key)})
	default:
		r, err := decodeRecord(key, second)
		if err != nil {
			return err
		}
		c := b.started()
		c.Writes = append(c.Writes, &api.KeyValue{
			Key: bytes.Clone(key), Value: bytes.Clone(r.Value), CreateRevision: r.CreateRevision, ModRevision: r.ModRevision, Version: r.Version, Writer: r.Writer,
		})
	}
	return nil
}

// addSpan takes a span that is deleted whole. One that crosses key groups follows a list of its
// keys, unless release 0.3 wrote it. A shard gets its part of that list, and a whole feed the span.
func (b *changeBuilder) addSpan(cleared keys.Span) {
	listed := b.lastDeleted != nil && cleared.Contains(b.lastDeleted)
	if !cleared.Overlaps(b.filter.Span) || listed && b.filter.Shards > 1 {
		return
	}
	inside, _ := cleared.Cut(b.filter.Span)
	if keys.GroupSpan(inside.Start).Covers(inside) && !b.filter.Has(inside.Start) {
		return
	}
	c := b.started()
	if listed {
		c.Writes = nil
	}
	c.DeletedSpans = append(c.DeletedSpans, &api.KeySpan{Start: bytes.Clone(inside.Start), End: bytes.Clone(inside.End)})
}

// addPart takes the record of a part, which follows any keys that the part's commit has written.
// The value is empty if the record is deleted.
func (b *changeBuilder) addPart(key, value []byte) (err error) {
	group, id, ok := splitPartKey(key)
	if !ok {
		return fmt.Errorf("%w: the key of a transaction's record", wire.ErrMalformed)
	}
	var encoded []byte
	if len(value) > 0 {
		if encoded, err = partIn(key, value); err != nil {
			return err
		}
	}
	if b.filter.Parts && b.filter.Has(group) {
		c := b.started()
		c.Parts = append(c.Parts, &api.PartChange{Group: group, Id: bytes.Clone(id), Record: bytes.Clone(encoded)})
	}
	if b.change == nil || encoded == nil {
		return nil
	}
	record, err := txn.DecodeRecord(encoded)
	if err == nil && !record.Open() {
		b.change.CommitTime, b.change.TransactionId = int64(record.Time), bytes.Clone(id)
	}
	return err
}

// splitPartKey is the inverse of partKey. The group shares no memory with the key.
func splitPartKey(key []byte) (group, id []byte, ok bool) {
	const groupStart, terminator = idBucketLen + 1, 2
	idStart := len(key) - len(txn.ID{})
	if idStart < groupStart+terminator {
		return nil, nil, false
	}
	return bytes.ReplaceAll(key[groupStart:idStart-terminator], []byte{0, 0xff}, []byte{0}), key[idStart:], true
}
