package state

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// A request ID's record is a zero byte, the digest of its batch, and its encoded response.
// In format 1 it was the response alone, which never starts with a zero.
const (
	idRecordFormat2 = 0
	idRecordHeader  = 1 + 8
)

func appendIDRecord(buf []byte, digest uint64, resp *api.Response) ([]byte, error) {
	buf = binary.LittleEndian.AppendUint64(append(buf, idRecordFormat2), digest)
	start, size := len(buf), resp.SizeVT()
	buf = slices.Grow(buf, size)[:start+size]
	_, err := resp.MarshalToSizedBufferVT(buf[start:])
	return buf, err
}

// digest tells a retry from another batch that reuses its ID.
func (r *reader) digest(b *api.Batch) uint64 {
	size := b.SizeVT()
	r.record = slices.Grow(r.record[:0], size)[:size]
	_, _ = b.MarshalToSizedBufferVT(r.record) // It fails only for lack of room.
	return xxhash.Sum64(r.record)
}

// findID looks up the record of the ID with the given key.
func (e *Evaluator) findID(r *reader, key []byte) (record []byte, found bool, err error) {
	if record, found = e.pending.get(key); found || !e.engine.horizon.mayHave(key) {
		return record, found, nil
	}
	return r.view.probe(key, false)
}

// recall fills in resp if the request whose ID has the key r.id must not run.
func (e *Evaluator) recall(r *reader, id *api.RequestID, b *api.Batch, now clock.Wall, resp *api.Response) (answered bool, err error) {
	record, found, err := e.findID(r, r.id)
	switch {
	case err != nil:
		return false, err
	case !found:
		// This follows the lookup, since an ID counts as forgotten from before it is deleted.
		resp.Error = e.judgeTime(id.UnixMilli, now)
		return resp.Error != nil, nil
	case len(record) < idRecordHeader || record[0] != idRecordFormat2:
	case binary.LittleEndian.Uint64(record[1:]) != r.digest(b):
		resp.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: "the request ID was already used for a different batch: give each write an ID of its own"}
		return true, nil
	default:
		record = record[idRecordHeader:]
	}
	if err := r.view.spent.count(len(record)); err != nil {
		return false, err
	}
	if err := resp.UnmarshalVT(record); err != nil {
		return false, fmt.Errorf("%w: the record of a request ID: %w", ErrCorrupt, err)
	}
	return true, nil
}

// judgeTime returns the refusal of an ID that is not on record, or nil if it is sure to be new.
func (e *Evaluator) judgeTime(unixMilli int64, now clock.Wall) *api.Error {
	const lifetime = int64(batch.IDLifetime / time.Millisecond)
	forgotten := e.engine.forgotten.Load()
	// After clocks have been wrong for long, IDs of the present time may have been forgotten.
	usable := forgotten.nextKept(max(now.UnixMilli(), e.mark.UnixMilli()))
	switch {
	case unixMilli < max(now.UnixMilli()-lifetime, e.mark.UnixMilli()) || forgotten.nextKept(unixMilli) != unixMilli:
		return &api.Error{Code: api.Code_CODE_ID_TOO_OLD, IdUnixMilli: usable, Message: fmt.Sprintf(
			"the request ID is from %s, and the range may no longer remember it: an earlier attempt may have applied", formatMilli(unixMilli))}
	case unixMilli > usable+lifetime:
		// It would have to be kept until its time came.
		return &api.Error{Code: api.Code_CODE_INVALID, IdUnixMilli: usable, Message: fmt.Sprintf(
			"the request ID is from %s, which is in the future: make IDs from the cluster's time", formatMilli(unixMilli))}
	}
	return nil
}

func formatMilli(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }

// noteID must be called for each request ID before it can be found in the store.
func (e *Engine) noteID(key []byte) {
	if b, ok := bucketOfKey(key); ok && b != partsBucket {
		e.horizon.note(key)
		e.forgotten.touch(b)
	}
}

// eachBucket visits, in order, the buckets from the given one on that have anything stored.
func (c *cursor) eachBucket(from bucket, visit func(bucket)) error {
	for rest := prefixExtent(idPrefix); ; from++ {
		rest.lo = from.appendPrefix(nil)
		key, err := c.first(rest)
		var ok bool
		if from, ok = bucketOfKey(key); !ok {
			return err
		}
		visit(from)
	}
}

// extents returns, in order, where span may have anything stored: its part of each
// bucket in use from the given one on, its parts of transactions, and last its keys.
// After an error only buckets of request IDs are missing.
func (c *cursor) extents(space api.Space, span keys.Span, from bucket) ([]extent, error) {
	var found []extent
	err := c.eachBucket(from, func(b bucket) {
		if b < partsBucket {
			found = append(found, b.extent(space, span))
		}
	})
	return append(found, partsBucket.extent(space, span), dataExtent(extent{}, space, span)), err
}
