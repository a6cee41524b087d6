package keys

import "bytes"

// Clone returns a span that shares no memory with s.
func (s Span) Clone() Span { return Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)} }

// Cut divides s into the part that is inside other, and the parts, up to two, that
// are outside it. The spans must overlap.
func (s Span) Cut(other Span) (inside Span, outside []Span) {
	inside = s
	if bytes.Compare(s.Start, other.Start) < 0 {
		inside.Start, outside = other.Start, append(outside, Span{Start: s.Start, End: other.Start})
	}
	if len(other.End) > 0 && s.endsAfter(other.End) {
		inside.End, outside = other.End, append(outside, Span{Start: other.End, End: s.End})
	}
	return inside, outside
}

// CutEach divides spans into their parts inside other, and their parts outside it.
func CutEach(spans []Span, other Span) (inside, outside []Span) {
	for _, span := range spans {
		if !span.Overlaps(other) {
			outside = append(outside, span)
			continue
		}
		in, out := span.Cut(other)
		inside, outside = append(inside, in), append(outside, out...)
	}
	return inside, outside
}
