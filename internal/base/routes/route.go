// Package routes keeps the way to every range of a key space in about 30 bytes each, and
// passes it from one process to another in the same compact form.
//
// A route is only a hint, since the nodes check every request. So nothing here expires: an
// old route still leads to a replica that knows better, even while the directory is down.
package routes

import (
	"encoding/binary"
	"iter"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Voters is a list of nodes, each as an unsigned varint.
type Voters []byte

// With returns the list with node added at its end, as append does.
func (v Voters) With(node ranges.NodeID) Voters { return binary.AppendUvarint(v, uint64(node)) }

// All yields the nodes in order.
func (v Voters) All() iter.Seq[ranges.NodeID] {
	return func(yield func(ranges.NodeID) bool) {
		for rest := v; len(rest) > 0; {
			node, n := binary.Uvarint(rest)
			if n <= 0 || !yield(ranges.NodeID(node)) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Has reports whether node is in the list.
func (v Voters) Has(node ranges.NodeID) bool {
	for voter := range v.All() {
		if voter == node {
			return true
		}
	}
	return false
}

// Hint is who is thought to hold a range's lease. It is the only part of a route that changes in place.
type Hint struct {
	Holder ranges.NodeID
	// confirmed is a clock.Mono in two halves, which spares each route four bytes of padding.
	confirmed [2]uint32
}

// Denied stands in for the time of confirmation of a holder that has said it is not. Such a
// holder is kept for its region, which is where the next one will probably be.
const Denied clock.Mono = -1

// Confirmed returns when a replica last named the holder. It is zero for a guess, or Denied.
func (h *Hint) Confirmed() clock.Mono {
	return clock.Mono(uint64(h.confirmed[0])<<32 | uint64(h.confirmed[1]))
}

// Set replaces the hint.
func (h *Hint) Set(holder ranges.NodeID, confirmed clock.Mono) {
	h.Holder, h.confirmed = holder, [2]uint32{uint32(uint64(confirmed) >> 32), uint32(confirmed)}
}

// Route leads to the range that has the keys from Start up to the next route's.
type Route struct {
	Start []byte
	// Generation is the range's. Zero marks a gap, where no range is known.
	Generation uint64
	Voters     Voters
	Hint       Hint
}

// Page is the routes of consecutive keys, in order.
type Page struct {
	Routes []Route
	// End is where the last route ends. Empty means the end of the key space.
	End []byte
}

// PageOf returns the page of one range. Its holder is a guess, or zero.
func PageOf(d *ranges.Descriptor, holder ranges.NodeID) Page {
	route := Route{Start: d.Span.Start, Generation: d.Generation, Hint: Hint{Holder: holder}}
	for _, replica := range d.Replicas {
		if replica.Votes() {
			route.Voters = route.Voters.With(replica.Node)
		}
	}
	return Page{Routes: []Route{route}, End: d.Span.End}
}
