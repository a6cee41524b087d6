package feed

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Everything is the filter whose changes an Index takes.
var Everything = Filter{Parts: true, InOrder: true}

// Index finds the feeds that a write may concern, without looking at the others. The zero Index is empty.
type Index[Feed comparable] struct {
	filters map[Feed]Filter
	// The rest is built from filters when it is next needed. byShard is nil until then.
	byShard map[shard]intervals[Feed]
	// counts has each number of shards that is in use.
	counts []uint32
	// all has every feed, and revisions those that hear of any write to their ranges.
	all, revisions intervals[Feed]
}

type shard struct{ number, of uint32 }

// Add takes a feed whose filter has passed Check.
func (x *Index[Feed]) Add(filter Filter, feed Feed) {
	if x.filters == nil {
		x.filters = map[Feed]Filter{}
	}
	x.filters[feed], x.byShard = filter, nil
}

// Remove forgets a feed.
func (x *Index[Feed]) Remove(feed Feed) {
	delete(x.filters, feed)
	*x = Index[Feed]{filters: x.filters}
}

// Len returns the number of feeds.
func (x *Index[Feed]) Len() int { return len(x.filters) }

// Match visits every feed that gets something from a write to the range with the given span, in no order.
// It may visit a feed twice, or one that gets nothing. change is the write as the filter Everything
// shows it, or nil if it concerns every feed of the range.
func (x *Index[Feed]) Match(span keys.Span, change *api.Change, visit func(Feed)) {
	if x.byShard == nil {
		x.build()
	}
	if change == nil || len(change.DeletedSpans) > 0 {
		x.all.overlapping(span, visit)
		return
	}
	x.revisions.overlapping(span, visit)
	for _, kv := range change.Writes {
		x.matchKey(kv.Key, visit)
	}
	for _, part := range change.Parts {
		x.matchKey(part.Group, visit)
	}
}

func (x *Index[Feed]) matchKey(key []byte, visit func(Feed)) {
	only := keys.Span{Start: key, End: keys.Next(key)}
	for _, count := range x.counts {
		x.byShard[shard{ShardOf(key, count), count}].overlapping(only, visit)
	}
}

func (x *Index[Feed]) build() {
	*x = Index[Feed]{filters: x.filters, byShard: map[shard]intervals[Feed]{}}
	for feed, filter := range x.filters {
		x.all = append(x.all, interval[Feed]{span: filter.Span, feed: feed})
	}
	slices.SortFunc(x.all, func(a, b interval[Feed]) int { return bytes.Compare(a.span.Start, b.span.Start) })
	for _, one := range x.all {
		if filter := x.filters[one.feed]; filter.Revisions {
			x.revisions = append(x.revisions, one)
		} else {
			key := shard{filter.Shard, filter.Shards}
			x.byShard[key], x.counts = append(x.byShard[key], one), append(x.counts, filter.Shards)
		}
	}
	slices.Sort(x.counts)
	x.counts = slices.Compact(x.counts)
	x.all.measure()
	x.revisions.measure()
	for _, some := range x.byShard {
		some.measure()
	}
}

// intervals is an interval tree. It is sorted by start, and the root of any part is that part's middle.
type intervals[Feed any] []interval[Feed]

type interval[Feed any] struct {
	span keys.Span
	feed Feed
	// reach is the greatest end in its subtree. Like an end, it is empty for the end of the key space.
	reach []byte
}

// measure sets every reach.
func (t intervals[Feed]) measure() {
	if len(t) == 0 {
		return
	}
	root := &t[len(t)/2]
	root.reach = root.span.End
	for _, side := range []intervals[Feed]{t[:len(t)/2], t[len(t)/2+1:]} {
		if side.measure(); len(side) == 0 || len(root.reach) == 0 {
			continue
		}
		if reach := side[len(side)/2].reach; len(reach) == 0 || bytes.Compare(reach, root.reach) > 0 {
			root.reach = reach
		}
	}
}

func (t intervals[Feed]) overlapping(span keys.Span, visit func(Feed)) {
	for len(t) > 0 {
		root := &t[len(t)/2]
		if len(root.reach) > 0 && bytes.Compare(root.reach, span.Start) <= 0 {
			return
		}
		t[:len(t)/2].overlapping(span, visit)
		if len(span.End) > 0 && bytes.Compare(root.span.Start, span.End) >= 0 {
			return
		}
		if root.span.Overlaps(span) {
			visit(root.feed)
		}
		t = t[len(t)/2+1:]
	}
}
