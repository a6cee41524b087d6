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
