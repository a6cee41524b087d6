package feed

import (
	"bytes"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Piece is a span whose keys share a state.
type Piece[State any] struct {
	Span  keys.Span
	State State
}

// SpanMap gives a state to each of some keys. Dividing a piece copies its state, so any slice in
// a state must be replaced, and never changed in place. The zero SpanMap is empty.
type SpanMap[State any] struct {
	// pieces are in key order, and do not overlap.
	pieces []*Piece[State]
}

// All returns the pieces in key order. The slice is good until the map next changes.
func (m *SpanMap[State]) All() []*Piece[State] { return m.pieces }

// Within divides any piece that crosses a bound of span, and returns the pieces that are inside it.
// The slice is good until the map next changes. The map keeps none of span's memory.
func (m *SpanMap[State]) Within(span keys.Span) []*Piece[State] {
	first, end := m.isolate(span)
	return m.pieces[first:end]
}

// Set gives all of span's keys a state. The map keeps the span.
func (m *SpanMap[State]) Set(span keys.Span, state State) {
	first, end := m.isolate(span)
	m.pieces = slices.Replace(m.pieces, first, end, &Piece[State]{span, state})
}

// DeleteFunc removes the pieces for which doomed reports true.
func (m *SpanMap[State]) DeleteFunc(doomed func(*Piece[State]) bool) {
	m.pieces = slices.DeleteFunc(m.pieces, doomed)
}

func (m *SpanMap[State]) isolate(span keys.Span) (first, end int) {
	first = m.divide(span.Start)
	if len(span.End) == 0 {
		return first, len(m.pieces)
	}
	// Nearly always the span is one piece or none, so a second search would cost more.
	for end = first; end < len(m.pieces) && bytes.Compare(m.pieces[end].Span.Start, span.End) < 0; end++ {
		if m.pieces[end].Span.Contains(span.End) {
			return first, m.divide(span.End)
		}
	}
	return first, end
}

// divide returns the position of the first piece that starts at or after key, once no piece crosses key.
func (m *SpanMap[State]) divide(key []byte) int {
	i := sort.Search(len(m.pieces), func(i int) bool { return bytes.Compare(m.pieces[i].Span.Start, key) >= 0 })
	if i > 0 && m.pieces[i-1].Span.Contains(key) {
		left, right := m.pieces[i-1], *m.pieces[i-1]
		left.Span.End = bytes.Clone(key)
		right.Span.Start = left.Span.End
		m.pieces = slices.Insert(m.pieces, i, &right)
	}
	return i
}
