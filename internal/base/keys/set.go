package keys

import (
	"bytes"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Set is any number of spans of keys. The nil Set is the only empty one. A Set never
// changes once made, so any goroutine may keep it.
type Set struct {
	// spans are in order, and no two overlap or touch. So equal sets have equal encodings.
	spans []Span
}

// NewSet returns the keys that are in any of the spans. It shares no memory with them.
func NewSet(spans ...Span) *Set {
	var merged []Span
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return bytes.Compare(a.Start, b.Start) }) {
		last := len(merged) - 1
		switch s = (Span{append([]byte(nil), s.Start...), append([]byte(nil), s.End...)}); {
		case !s.Contains(s.Start):
		case last < 0 || !merged[last].Contains(s.Start) && !bytes.Equal(merged[last].End, s.Start):
			merged = append(merged, s)
		case !merged[last].ContainsBefore(s.End):
			merged[last].End = s.End
		}
	}
	if merged == nil {
		return nil
	}
	return &Set{merged}
}

// Spans returns the set's spans in order. The caller must not change them.
func (s *Set) Spans() []Span {
	if s == nil {
		return nil
	}
	return slices.Clip(s.spans)
}

// Overlapping returns those of the set's spans that share a key with the non-empty span, in order.
func (s *Set) Overlapping(span Span) []Span {
	all := s.Spans()
	all = all[sort.Search(len(all), func(i int) bool { return all[i].endsAfter(span.Start) }):]
	return all[:sort.Search(len(all), func(i int) bool { return !span.endsAfter(all[i].Start) })]
}

// Find returns the span that has key, if there is one.
func (s *Set) Find(key []byte) (Span, bool) {
	all := s.Spans()
	if i := sort.Search(len(all), func(i int) bool { return all[i].endsAfter(key) }); i < len(all) && all[i].Contains(key) {
		return all[i], true
	}
	return Span{}, false
}

// Hull returns the shortest span that has all the set's keys within the non-empty span, and whether there are any.
func (s *Set) Hull(span Span) (Span, bool) {
	own := s.Overlapping(span)
	if len(own) == 0 {
		return Span{}, false
	}
	inside, _ := span.Cut(Span{own[0].Start, own[len(own)-1].End})
	return inside, true
}

// With returns the keys that are in s or in span.
func (s *Set) With(span Span) *Set { return NewSet(append(s.Spans(), span)...) }

// Within returns the keys of s that are in the non-empty span.
func (s *Set) Within(span Span) *Set {
	var parts []Span
	for _, own := range s.Overlapping(span) {
		inside, _ := own.Cut(span)
		parts = append(parts, inside)
	}
	return NewSet(parts...)
}

// Without returns the keys of s that are not in the non-empty span.
func (s *Set) Without(span Span) *Set { return s.Minus(NewSet(span)) }

// Minus returns the keys of s that are not in other.
func (s *Set) Minus(other *Set) *Set {
	var parts []Span
	for _, own := range s.Spans() {
		reached := false
		for _, hole := range other.Overlapping(own) {
			if bytes.Compare(own.Start, hole.Start) < 0 {
				parts = append(parts, Span{own.Start, hole.Start})
			}
			own.Start, reached = hole.End, len(hole.End) == 0
		}
		if !reached {
			parts = append(parts, own) // NewSet drops it if the last hole has left nothing.
		}
	}
	return NewSet(parts...)
}

// Append adds the set's encoding to buf.
func (s *Set) Append(buf []byte) []byte {
	buf = wire.Append(buf, len(s.Spans()))
	for _, span := range s.Spans() {
		buf = wire.AppendBytes(wire.AppendBytes(buf, span.Start), span.End)
	}
	return buf
}

// ReadSet consumes what Append wrote. The result shares no memory with the reader.
func ReadSet(r *wire.Reader) *Set {
	var spans []Span
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		spans = append(spans, Span{Start: r.Bytes(), End: r.Bytes()})
	}
	set := NewSet(spans...)
	if len(set.Spans()) != len(spans) {
		r.Fail()
	}
	return set
}

// Equal reports whether the two sets have the same keys.
func (s *Set) Equal(other *Set) bool { return bytes.Equal(s.Append(nil), other.Append(nil)) }
