package backuplog

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// appendSpan adds a name that sorts by the span's start, whatever bytes that has.
func appendSpan(key, start, end []byte) []byte {
	return append(append(hex.AppendEncode(key, start), 0), end...)
}

// deletedSpans walks a copy's deleted spans beside its keys.
type deletedSpans struct {
	// ahead is at the first span that starts after the last key.
	ahead *pebble.Iterator
	// covering has those that hold the last key, unless another is both as late and as long.
	covering []deletedSpan
}

type deletedSpan struct {
	keys.Span
	at clock.Timestamp
}

func (s deletedSpan) outdoes(other deletedSpan) bool {
	return s.at >= other.at && keys.Span{End: s.End}.Covers(other.Span)
}

// after reports whether a span that has key was deleted after the given time. Keys must come in order.
func (d *deletedSpans) after(key []byte, at clock.Timestamp) (bool, error) {
	for ; d.ahead.Valid(); d.ahead.Next() {
		digits, _, _ := bytes.Cut(d.ahead.Key()[keyPrefixBytes:], []byte{0})
		start, err := hex.AppendDecode(nil, digits)
		if err != nil {
			return false, err
		} else if bytes.Compare(start, key) > 0 {
			break
		}
		at, end := splitValue(d.ahead.Value())
		next := deletedSpan{keys.Span{Start: start, End: slices.Clone(end)}, at}
		if next.Contains(key) && !slices.ContainsFunc(d.covering, func(s deletedSpan) bool { return s.outdoes(next) }) {
			d.covering = append(slices.DeleteFunc(d.covering, next.outdoes), next)
		}
	}
	d.covering = slices.DeleteFunc(d.covering, func(s deletedSpan) bool { return !s.Contains(key) })
	return slices.ContainsFunc(d.covering, func(s deletedSpan) bool { return s.at > at }), d.ahead.Error()
}
