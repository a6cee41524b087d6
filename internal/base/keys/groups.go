package keys

import (
	"bytes"
	"slices"
)

// PartedGroups returns, in order, the spans of the key groups of which the set has some keys and not all.
func (s *Set) PartedGroups() (groups []Span) {
	for _, span := range s.Spans() {
		for _, edge := range [][]byte{span.Start, span.End} {
			if group := Group(edge); IsShared(group) && len(group) < len(edge) {
				groups = append(groups, Prefix(group))
			}
		}
	}
	return slices.CompactFunc(groups, func(a, b Span) bool { return bytes.Equal(a.Start, b.Start) })
}

// WholeGroups returns the set with all the keys of every group of which it has any.
func (s *Set) WholeGroups() *Set { return NewSet(slices.Concat(s.Spans(), s.PartedGroups())...) }
