package state

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// countSlots bounds the counts that are remembered, each of which has three keys.
	countSlots = 256
	// minRemembered is the least count that is worth a slot.
	minRemembered = 256
)

// counts remembers how many keys long spans had. etcd's Range reports that whatever its limit,
// so without this a read of the first ten keys would step over all the others every time.
// It is safe for concurrent use.
type counts struct {
	slots [countSlots]atomic.Pointer[spanCount]
}

// spanCount is what a scan counted. It never changes once shared.
type spanCount struct {
	of                 rangeVersion
	start, end, resume []byte
	keys               int64
}

// rangeVersion names one content of a range. Every write that changes a key raises the revision.
// A refill may change keys without that, and then begins a new era of the row cache.
type rangeVersion struct {
	id         ranges.ID
	generation uint64
	revision   int64
	era        era
}

// loneCount returns b's scan, if all that b does is to scan forwards and count.
func loneCount(b *api.Batch) *api.Scan {
	if len(b.Conditions) > 0 || len(b.ThenOps) != 1 || len(b.ElseOps) > 0 {
		return nil
	}
	if scan := b.ThenOps[0].GetScan(); scan.GetCount() && !scan.Reverse && scan.Selection == nil {
		return scan
	}
	return nil
}

// scan answers a lone count at the given version, by way of run, which evaluates a batch into resp.
func (c *counts) scan(scan *api.Scan, at rangeVersion, resp *api.Response, run func(*api.Batch) error) error {
	slot := &c.slots[(xxhash.Sum64(scan.Start)^xxhash.Sum64(scan.End)>>8^uint64(at.id))%countSlots]
	known := slot.Load()
	if known != nil && (known.of != at || !bytes.Equal(known.start, scan.Start) || !bytes.Equal(known.end, scan.End)) {
		known = nil
	}
	scan = &api.Scan{Start: scan.Start, End: scan.End, MaxKeys: scan.MaxKeys, MaxBytes: scan.MaxBytes, KeysOnly: scan.KeysOnly, Count: known == nil}
	if err := run(&api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Scan{Scan: scan}}}}); err != nil || resp.Result == nil {
		return err
	}
	switch out := resp.Result.Results[0]; {
	case known != nil:
		out.Number, out.CountResume = known.keys, bytes.Clone(known.resume)
	case out.Number >= minRemembered:
		slot.Store(&spanCount{at, bytes.Clone(scan.Start), bytes.Clone(scan.End), bytes.Clone(out.CountResume), out.Number})
	}
	return nil
}
