package state

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// recordsAhead is how far the fetching of a tail's records runs ahead of reading them.
const recordsAhead = 2

// tailUse is what a view does with the tails during a request that is one reverse scan.
// The zero value does nothing with them.
type tailUse struct {
	// hit means that records has all that the scan can reach, in key order.
	hit bool
	// With a claim, records is what the scan has read, last key first, and is every key of covers.
	claim   tailClaim
	covers  extent
	records []storedRecord
}

// findTail prepares the view for b, and reports whether b can then run without a cursor.
// The caller must call leaveTail.
func (v *view) findTail(c *tails, space api.Space, b *api.Batch) (hit bool) {
	if len(b.Conditions) > 0 || len(b.ThenOps) != 1 {
		return false
	}
	var span keys.Span
	var limit uint32
	var room [128]byte
	if op := b.ThenOps[0].GetLedger(); op.GetEntries() != nil {
		span.Start, span.End = account.EntrySpan(room[:0], op)
		limit = op.GetEntries().Limit
	} else if scan := b.ThenOps[0].GetScan(); scan.GetReverse() && !scan.Count && scan.Selection == nil {
		span, limit = keys.Span{Start: scan.Start, End: scan.End}, scan.MaxKeys
	}
	if limit == 0 {
		return false
	}
	v.buf = dataExtent(v.buf, space, span)
	// A scan looks at one key more than it returns, to tell whether it has reached the end.
	v.tail.records, v.tail.hit, v.tail.claim = c.get(v.buf, int(limit)+1, v.tail.records)
	return v.tail.hit
}

// leaveTail ends the request. sound means that what it read has been found free of damage.
func (v *view) leaveTail(sound bool) {
	use := &v.tail
	if sound && use.covers.hi != nil {
		slices.Reverse(use.records)
		use.claim.fill(use.covers, slices.Clone(use.records))
	}
	clear(use.records)
	*use = tailUse{records: use.records[:0]}
}

// walkData is walk for users' keys, which a tail may have or want.
func (v *view) walkData(x extent, reverse bool, visit func(key, value []byte) (bool, error)) error {
	switch {
	case v.tail.hit:
		return v.walkTail(visit)
	case v.tail.claim.tail != nil:
		return v.walkAndCopy(x, visit)
	}
	return v.walk(x, reverse, visit)
}

func (v *view) walkTail(visit func(key, value []byte) (bool, error)) error {
	for i, r := range slices.Backward(v.tail.records) {
		if i >= recordsAhead {
			next := v.tail.records[i-recordsAhead]
			prefetch.Slice(next.key)
			prefetch.Slice(next.data)
		}
		if err := v.spent.count(r.size()); err != nil {
			return err
		}
		if more, err := visit(r.key, r.data); !more || err != nil {
			return err
		}
	}
	return nil
}

// walkAndCopy walks x backwards, and keeps as much as a tail can hold.
func (v *view) walkAndCopy(x extent, visit func(key, value []byte) (bool, error)) error {
	use, size, whole := &v.tail, 0, true
	err := v.walk(x, true, func(key, value []byte) (bool, error) {
		if size += len(key) + len(value); size <= tailBytes {
			use.records = append(use.records, copyRecord(key, value))
		}
		more, err := visit(key, value)
		whole = more && size <= tailBytes
		return more, err
	})
	if whole {
		use.covers = extent{bytes.Clone(x.lo), bytes.Clone(x.hi)}
	} else if len(use.records) > 0 {
		use.covers = extent{bytes.Clone(use.records[len(use.records)-1].key), bytes.Clone(x.hi)}
	}
	return err
}
