package keys

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func span(start, end string) Span { return Span{Start: []byte(start), End: []byte(end)} }

// anyKey draws from few bytes, so that keys often share prefixes and groups.
var anyKey = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', '{', '|', '}', '~', 0xff}), 0, 5)

func TestGroup(t *testing.T) {
	for _, c := range []struct{ name, key, want string }{
		{"ends at the brace", "east/{m1}/balance", "east/{m1}"},
		{"only the first brace counts", "{a}{b}", "{a}"},
		{"no opening brace is needed", "a}b", "a}"},
		{"a key with no closing brace is its own group", "east/{m1", "east/{m1"},
		{"the empty key", "", ""},
		{"so is an archived ID with one", "east/{00000042~id/{till}-1", "east/{00000042~id/{till}-1"},
		{"whatever its region", "e/{00000001~x/{00000042~id/}1", "e/{00000001~x/{00000042~id/}1"},
		{"but not a live ID that looks like one", "east/{00000042}/id//{00000042~id/}1", "east/{00000042}"},
		{"nor a key with no merchant's number", "east/{0000004x~id/}1", "east/{0000004x~id/}"},
	} {
		if got := string(Group([]byte(c.key))); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestGroupSpanHasExactlyTheGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := anyKey.Draw(t, "a"), anyKey.Draw(t, "b")
		start := []byte(rapid.SampledFrom([]string{"", "e/{00000042~id", "e/{00000042~id/"}).Draw(t, "start"))
		a, b = slices.Concat(start, a), slices.Concat(start, b)
		if got, want := GroupSpan(a).Contains(b), bytes.Equal(Group(a), Group(b)); got != want {
			t.Fatalf("%v contains %q: got %t", GroupSpan(a), b, got)
		}
	})
}

func TestPrefixHasExactlyTheKeysThatStartWithIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := anyKey.Draw(t, "prefix"), anyKey.Draw(t, "key")
		if got := Prefix(prefix).Contains(key); got != bytes.HasPrefix(key, prefix) {
			t.Fatalf("%v contains %q: got %t", Prefix(prefix), key, got)
		}
	})
}

func TestBoundsLeaveTheCallersMemoryAlone(t *testing.T) {
	whole := []byte("abcd")
	Next(whole[:2])
	Prefix(whole[:2])
	if string(whole) != "abcd" {
		t.Errorf("the key became %q", whole)
	}
}

func TestSpanAndKey(t *testing.T) {
	for _, c := range []struct {
		name             string
		span             Span
		key              string
		contains, before bool
	}{
		{"below the start", span("b", "d"), "a", false, false},
		{"at the start", span("b", "d"), "b", true, false},
		{"just after the start", span("b", "d"), "b\x00", true, true},
		{"at the end", span("b", "d"), "d", false, true},
		{"just after the end", span("b", "d"), "d\x00", false, false},
		{"no upper bound", span("b", ""), "\xff\xff", true, true},
		{"an empty key is the first, and an empty end the last", span("", "d"), "", true, false},
		{"the last span has the end of the key space", span("b", ""), "", false, true},
	} {
		if got := c.span.Contains([]byte(c.key)); got != c.contains {
			t.Errorf("%s: Contains is %t", c.name, got)
		}
		if got := c.span.ContainsBefore([]byte(c.key)); got != c.before {
			t.Errorf("%s: ContainsBefore is %t", c.name, got)
		}
	}
}

func TestSpanAndSpan(t *testing.T) {
	outer := span("b", "d")
	for _, c := range []struct {
		name             string
		other            Span
		covers, overlaps bool
	}{
		{"itself", outer, true, true},
		{"inside", span("b1", "c"), true, true},
		{"one key too many", span("b", "d\x00"), false, true},
		{"starts too early", span("a", "c"), false, true},
		{"has no end", span("c", ""), false, true},
		{"the neighbour below", span("a", "b"), false, false},
		{"the neighbour above", span("d", ""), false, false},
	} {
		if got := outer.Covers(c.other); got != c.covers {
			t.Errorf("%s: Covers is %t", c.name, got)
		}
		if outer.Overlaps(c.other) != c.overlaps || c.other.Overlaps(outer) != c.overlaps {
			t.Errorf("%s: Overlaps should be %t both ways", c.name, c.overlaps)
		}
	}
}

func TestText(t *testing.T) {
	for _, c := range []struct{ name, key, want string }{
		{"plain", "east/{m1}/é x", "east/{m1}/é x"},
		{"empty", "", `""`},
		{"looks quoted", `"a"`, `"\"a\""`},
		{"a space at the edge", "a ", `"a "`},
		{"a terminal's escape", "\x1b[2J", `"\x1b[2J"`},
		{"reverses the line", "a\u202eb", `"a\u202eb"`},
		{"not UTF-8", "\xff", `"\xff"`},
	} {
		if got := Text([]byte(c.key)); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestTextCanBeReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOf(rapid.Byte()).Draw(t, "key")
		text := Text(key)
		if strings.HasPrefix(text, `"`) {
			text, _ = strconv.Unquote(text)
		}
		if text != string(key) {
			t.Fatalf("%q came back as %q", key, text)
		}
	})
}
