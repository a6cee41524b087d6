// Package keys defines spans of keys and key groups. A batch stays within one
// group and a split never cuts one, so whether a batch is allowed never depends
// on where the splits fell.
package keys

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Group returns key's prefix through the first '}', or all of it if it has
// none. A key that is its own group is a place where a range may split.
//
// A ledger's archived ID is its own group even if it has a '}'. Callers choose those IDs, and ones that began alike
// would otherwise form a group that grows without bound. The ledger cannot store them under other keys
// instead, since release 0.2's package would then miss them, and post a repeat twice.
func Group(key []byte) []byte {
	if group := ThroughBrace(key); len(group) == len(key) || !startsArchivedID(group) {
		return group
	}
	return key
}

// ThroughBrace is Group as release 0.2 defines it, with no exception.
func ThroughBrace(key []byte) []byte {
	if i := bytes.IndexByte(key, '}'); i >= 0 {
		return key[:i+1]
	}
	return key
}

// IsArchivable reports whether key is named like an entry or an ID in a ledger's key group, which an archiver moves out of it.
func IsArchivable(key []byte) bool {
	name := key[len(ThroughBrace(key)):]
	return bytes.HasPrefix(name, []byte("/e/")) || bytes.HasPrefix(name, []byte("/id/"))
}

// startsArchivedID reports whether prefix contains "/{NNNNNNNN~id/", where each N is a digit.
func startsArchivedID(prefix []byte) bool {
	const opening, digits, place = "/{", 8, "~id/"
	for at := len(opening) + digits; at < len(prefix); at++ {
		skipped := bytes.IndexByte(prefix[at:], place[0])
		if skipped < 0 {
			break
		}
		at += skipped
		if bytes.HasPrefix(prefix[at:], []byte(place)) && bytes.HasSuffix(prefix[:at-digits], []byte(opening)) &&
			len(bytes.TrimLeft(prefix[at-digits:at], "0123456789")) == 0 {
			return true
		}
	}
	return false
}

// IsShared reports whether a group has the longer keys that start with it, and not only one key.
func IsShared(group []byte) bool {
	return bytes.HasSuffix(group, []byte{'}'}) && !startsArchivedID(group)
}

// GroupSpan returns the span of every key in key's group.
func GroupSpan(key []byte) Span {
	group := Group(key)
	if IsShared(group) {
		return Prefix(group)
	}
	return Span{Start: group, End: Next(group)}
}

// Next returns the first key after key.
func Next(key []byte) []byte {
	return append(slices.Clip(key), 0)
}

// Prefix returns the span of the keys that start with prefix.
func Prefix(prefix []byte) Span {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return Span{Start: prefix, End: append(slices.Clip(prefix[:i]), b+1)}
		}
	}
	return Span{Start: prefix}
}

// Text returns key as it is if that cannot be misread or garble a terminal, and
// otherwise quoted as in Go.
func Text(key []byte) string {
	s := string(key)
	plain := s != "" && s[0] != '"' && s == strings.TrimSpace(s) && utf8.ValidString(s) &&
		!strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) })
	if plain {
		return s
	}
	return strconv.Quote(s)
}

// Span is the keys from Start up to, and not including, End. An empty End means
// that there is no upper bound.
type Span struct {
	Start, End []byte
}

// Contains reports whether key is in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && s.endsAfter(key)
}

// ContainsBefore reports whether the keys just below end are in s. An empty end
// stands for the end of the key space.
func (s Span) ContainsBefore(end []byte) bool {
	if len(end) == 0 {
		return len(s.End) == 0
	}
	return bytes.Compare(s.Start, end) < 0 && (len(s.End) == 0 || bytes.Compare(end, s.End) <= 0)
}

// Covers reports whether every key of the non-empty span inner is in s.
func (s Span) Covers(inner Span) bool {
	return s.Contains(inner.Start) && s.ContainsBefore(inner.End)
}

// Overlaps reports whether the non-empty spans s and other share a key.
func (s Span) Overlaps(other Span) bool {
	return s.endsAfter(other.Start) && other.endsAfter(s.Start)
}

func (s Span) endsAfter(key []byte) bool {
	return len(s.End) == 0 || bytes.Compare(key, s.End) < 0
}

func (s Span) String() string {
	if len(s.End) == 0 {
		return fmt.Sprintf("[%q, end)", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}
