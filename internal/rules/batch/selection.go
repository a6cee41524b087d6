package batch

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

const (
	// ListingBytes covers the memory that a key takes in a list, besides its bytes and its value's.
	ListingBytes = 128
	// maxCandidateBytes holds all that a batch may read, so only a lone scan sorts more than once.
	maxCandidateBytes = MaxExaminedBytes + MaxExaminedKeys*ListingBytes
)

var errSelectedSize = undo(api.Code_CODE_INVALID,
	fmt.Sprintf("the result would pass the limit of %d bytes: narrow the span, or set a limit", MaxSelectedBytes))

// Passes reports whether kv is within the bounds that s sets on revisions.
func Passes(s *api.Selection, kv *api.KeyValue) bool {
	within := func(revision, least, most int64) bool { return revision >= least && (most == 0 || revision <= most) }
	return within(kv.ModRevision, s.MinModRevision, s.MaxModRevision) && within(kv.CreateRevision, s.MinCreateRevision, s.MaxCreateRevision)
}

var orders = map[api.Target]func(a, b *api.KeyValue) int{
	api.Target_TARGET_VALUE:           func(a, b *api.KeyValue) int { return bytes.Compare(a.Value, b.Value) },
	api.Target_TARGET_VERSION:         func(a, b *api.KeyValue) int { return cmp.Compare(a.Version, b.Version) },
	api.Target_TARGET_CREATE_REVISION: func(a, b *api.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) },
	api.Target_TARGET_MOD_REVISION:    func(a, b *api.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) },
}

// Sort puts kvs in the order of s, if it has one. It is unstable in just the way that etcd's is, so ties fall alike.
func Sort(s *api.Selection, kvs []*api.KeyValue) {
	switch order := orders[s.GetSortBy()]; {
	case s.SortBy == nil:
	case s.Descending:
		slices.SortFunc(kvs, func(a, b *api.KeyValue) int { return order(b, a) })
	default:
		slices.SortFunc(kvs, order)
	}
}

func checkSelection(s *api.Selection) error {
	if s != nil && orders[s.GetSortBy()] == nil {
		return fmt.Errorf("it cannot sort by target %d", s.GetSortBy())
	}
	return nil
}

// candidates are the keys that may yet be in the result of a scan that selects.
type candidates struct {
	scan *api.Scan
	kvs  []*api.KeyValue
	size int
}

func listedSize(kv *api.KeyValue) int { return len(kv.Key) + len(kv.Value) + ListingBytes }

// offer copies the key if it is a candidate. It reports false once the result is known to be too large.
func (c *candidates) offer(key []byte, r Record) bool {
	s := c.scan.Selection
	kv := &api.KeyValue{CreateRevision: r.CreateRevision, ModRevision: r.ModRevision, Version: r.Version}
	if !Passes(s, kv) || s.SortBy == nil && c.scan.MaxKeys > 0 && len(c.kvs) >= int(c.scan.MaxKeys) {
		return true
	}
	kv.Key = bytes.Clone(key)
	if !c.scan.KeysOnly || s.GetSortBy() == api.Target_TARGET_VALUE {
		kv.Value = bytes.Clone(r.Value)
	}
	c.kvs, c.size = append(c.kvs, kv), c.size+listedSize(kv)
	if c.size <= maxCandidateBytes {
		return true
	}
	c.narrow()
	return c.size <= MaxSelectedBytes
}

// narrow sorts the candidates, and drops those past the scan's limit.
func (c *candidates) narrow() {
	Sort(c.scan.Selection, c.kvs)
	if most := int(c.scan.MaxKeys); most > 0 && most < len(c.kvs) {
		for _, kv := range c.kvs[most:] {
			c.size -= listedSize(kv)
		}
		c.kvs = slices.Delete(c.kvs, most, len(c.kvs))
	}
}

// selectFrom is scan for one that has a selection. No key could say where to resume a sorted
// result, so it returns all of this range's part or fails.
func (e *Evaluator) selectFrom(scan *api.Scan, out *api.OpResult) error {
	span, edge := e.clip(keys.Span{Start: scan.Start, End: scan.End}, scan.Reverse)
	c, fits, held := candidates{scan: scan}, true, e.data.held
	later := prospects{scan: scan, revision: e.revision}
	err := e.data.scan(span, scan.Reverse, func(key []byte, r Record) bool {
		if scan.Count {
			out.Number++
		}
		if e.Stage == Voting {
			later.offer(key, r)
		}
		fits = c.offer(key, r)
		e.data.held = held + c.size
		return fits && (e.lone || !e.exhausted())
	})
	if e.data.held = held; err != nil {
		return err
	}
	c.narrow()
	size := 0
	for _, kv := range c.kvs {
		if scan.KeysOnly {
			kv.Value = nil
		}
		size += len(kv.Key) + len(kv.Value)
	}
	framed := size + len(c.kvs)*framingBytes
	if e.results.size += framed; later.open {
		more := later.largest() - framed
		e.results.size, e.headroom, e.mayVary = e.results.size+more, e.headroom+more, true
	}
	switch {
	case !e.lone && e.exhausted():
		return errExamined
	case !e.lone && (!fits || e.results.size > MaxResultBytes):
		return e.resultTooLarge()
	case !fits || size+len(c.kvs)*ListingBytes > MaxSelectedBytes:
		return errSelectedSize
	}
	out.Kvs, out.Resume = slices.Clone(c.kvs), e.results.resume(edge)
	if scan.Count {
		out.CountResume = e.results.resume(edge)
	}
	return nil
}
