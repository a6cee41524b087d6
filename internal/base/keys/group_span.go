package keys

import "bytes"

// IsGroup reports whether s is one whole key group and nothing else.
func (s Span) IsGroup() bool { return len(s.End) > 0 && bytes.Equal(s.End, GroupSpan(s.Start).End) }
