package router

import (
	"bytes"

	"github.com/tidwall/btree"

	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// route is what is known of the range that has some keys. It is only a hint:
// the nodes check everything.
type route struct {
	// span is the range's, less any part that a newer range is known to have.
	span       keys.Span
	generation uint64
	voters     []ranges.NodeID
	holder     ranges.NodeID
	// confirmed is when a replica last named holder. It is zero for the
	// directory's guess, or denied.
	confirmed clock.Mono
}

// denied marks a holder that has said it is not. It is kept for its region,
// which is where the next one will probably be.
const denied clock.Mono = -1

// cache holds the routes of one space, which never overlap. Nothing expires: an
// old route still leads to a replica that knows better, while the directory may
// be down. So it is bounded by the cluster's ranges.
type cache struct {
	routes btree.Map[string, *route] // by start key
}

// find returns the route for a request, or nil. Either way it also returns where
// the route or the gap starts.
func (c *cache) find(shape batch.Shape) (found *route, start []byte) {
	visit := func(_ string, r *route) bool {
		switch {
		case shape.In(r.span):
			found, start = r, r.span.Start
		case bytes.Equal(r.span.Start, shape.Key) && len(shape.Key) > 0:
			return true // the keys just below are in the route before
		default:
			start = r.span.End
		}
		return false
	}
	if shape.Before && len(shape.Key) == 0 {
		c.routes.Reverse(visit)
	} else {
		c.routes.Descend(string(shape.Key), visit)
	}
	return found, start
}

// learn returns the route for d, or nil if a newer range overlaps it.
func (c *cache) learn(d *ranges.Descriptor) *route {
	older := c.overlapping(d.Span)
	for _, r := range older {
		if r.generation > d.Generation {
			return nil
		}
		if r.generation == d.Generation && r.span.Covers(d.Span) {
			return r
		}
	}
	learned := &route{span: d.Span, generation: d.Generation, voters: make([]ranges.NodeID, 0, len(d.Replicas))}
	for _, replica := range d.Replicas {
		if replica.Votes() {
			learned.voters = append(learned.voters, replica.Node)
		}
	}
	for _, r := range older {
		learned.holder, learned.confirmed = r.holder, r.confirmed
		c.cut(r, d.Span)
	}
	c.put(learned)
	return learned
}

// cut takes span out of r. What is left stays, since the other half of a split
// starts out on the same nodes.
func (c *cache) cut(r *route, span keys.Span) {
	c.routes.Delete(string(r.span.Start))
	if bytes.Compare(r.span.Start, span.Start) < 0 {
		left := *r
		left.span.End = span.Start
		c.put(&left)
	}
	if len(span.End) > 0 && r.span.Contains(span.End) {
		right := *r
		right.span.Start = span.End
		c.put(&right)
	}
}

func (c *cache) put(r *route) { c.routes.Set(string(r.span.Start), r) }

func (c *cache) overlapping(span keys.Span) []*route {
	from := span.Start
	if first, _ := c.find(batch.Shape{Key: from}); first != nil {
		from = first.span.Start
	}
	var found []*route
	c.routes.Ascend(string(from), func(_ string, r *route) bool {
		if !r.span.Overlaps(span) {
			return false
		}
		found = append(found, r)
		return true
	})
	return found
}
