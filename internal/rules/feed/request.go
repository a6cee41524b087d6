// Package feed has the rules of the change feed, with no clock, disk or network.
//
// A feed delivers the changes to a span of keys, and marks. A mark at time T says that every
// change which committed by T has been delivered. It is the least closed timestamp of spans that
// cover all the keys. Positions are spans and timestamps, and never ranges or log indexes, so
// they mean the same on every node, and after any split or move.
//
// A consumer's Tracker decides which node to ask for which keys. Package changes answers on each node.
package feed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// These end a feed. Asking again in the same way would not help.
var (
	ErrInvalid      = errors.New("invalid request")
	ErrCompacted    = errors.New("the changes that follow the cursor are no longer kept")
	ErrRewritten    = errors.New("a recovery may have undone changes that were delivered")
	ErrOtherCluster = errors.New("the cursor is from another cluster")
)

const (
	// DefaultLag is the 5 s between an idle range's renewals, and the time for one to show in a mark.
	DefaultLag = 6500 * time.Millisecond
	// MinLag leaves an idle range a few entries a second.
	MinLag = time.Second
	// maxBoundBytes is above the longest key.
	maxBoundBytes = 8 << 10
)

// Filter says what a feed delivers.
type Filter struct {
	Span keys.Span
	// Shard is below Shards, which is at least 1.
	Shard, Shards uint32
	// Parts, Revisions and InOrder are as in the API.
	Parts, Revisions, InOrder bool
}

// Check returns a request's filter, and how far its marks may trail. The error wraps ErrInvalid.
func Check(req *api.FeedRequest) (Filter, time.Duration, error) {
	f := Filter{Span: keys.Span{Start: req.GetStart(), End: req.GetEnd()}, Shard: req.GetShard(), Shards: max(req.GetShards(), 1)}
	f.Parts, f.Revisions, f.InOrder = req.GetParts(), req.GetRevisions(), req.GetInOrder()
	lag := cmp.Or(time.Duration(req.GetMaxLagMillis())*time.Millisecond, DefaultLag)
	switch {
	case f.Shard >= f.Shards:
		return f, 0, fmt.Errorf("%w: there is no shard %d of %d, since they are numbered from 0", ErrInvalid, f.Shard, f.Shards)
	case lag < MinLag:
		return f, 0, fmt.Errorf("%w: marks cannot trail by as little as %v: ask for %v or more", ErrInvalid, lag, MinLag)
	}
	return f, min(lag, DefaultLag), CheckSpan(f.Span)
}

// CheckSpan refuses a span that has no keys, or whose bounds are too long. The error wraps ErrInvalid.
func CheckSpan(span keys.Span) error {
	switch {
	case max(len(span.Start), len(span.End)) > maxBoundBytes:
		return fmt.Errorf("%w: a bound of the span is longer than %d bytes", ErrInvalid, maxBoundBytes)
	case len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0:
		return fmt.Errorf("%w: the span %v has no keys", ErrInvalid, span)
	}
	return nil
}

// Has reports whether the feed delivers the changes to a key.
func (f Filter) Has(key []byte) bool {
	return f.Span.Contains(key) && (f.Shards <= 1 || ShardOf(key, f.Shards) == f.Shard)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ShardOf returns the shard that has a key's group. Consumers keep state by shard, so it must never change.
func ShardOf(key []byte, shards uint32) uint32 {
	// A checksum is linear, so similar keys would crowd into a few shards without the multiplication.
	const goldenRatio = 0x9e3779b1
	return uint32(uint64(crc32.Checksum(keys.Group(key), castagnoli)*goldenRatio) * uint64(shards) >> 32)
}
