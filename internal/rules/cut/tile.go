package cut

import (
	"bytes"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Gaps returns the keys that none of spans has. The spans must be in order of their
// starts. It fails if two of them overlap, which the marks of one cut never do.
func Gaps(spans []keys.Span) (gaps []keys.Span, err error) {
	var next []byte
	for i, span := range spans {
		order := bytes.Compare(span.Start, next)
		switch {
		case len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0:
			return nil, fmt.Errorf("the span %v is empty", span)
		case i > 0 && (order < 0 || len(next) == 0):
			return nil, fmt.Errorf("the spans %v and %v overlap", spans[i-1], span)
		case order > 0:
			gaps = append(gaps, keys.Span{Start: next, End: span.Start})
		}
		next = span.End
	}
	if len(spans) == 0 || len(next) > 0 {
		gaps = append(gaps, keys.Span{Start: next})
	}
	return gaps, nil
}
