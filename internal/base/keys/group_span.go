package keys

import "bytes"

// IsGroup reports whether s is one whole key group and nothing else.
func (s Span) IsGroup() bool {
	// A group's end differs from it only in the last byte. Most spans fail that test, which allocates nothing.
	group := Group(s.Start)
	return len(s.End) > 0 && bytes.HasPrefix(group, s.End[:len(s.End)-1]) && (s.End[len(s.End)-1] == 0 || IsShared(group)) &&
		bytes.Equal(s.End, GroupSpan(s.Start).End)
}
