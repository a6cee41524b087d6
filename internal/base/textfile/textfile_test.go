package textfile

import (
	"maps"
	"testing"
)

func TestLines(t *testing.T) {
	for _, c := range []struct {
		name, file string
		// want is nil for a file that is refused.
		want map[int]string
	}{
		{"every ending", "a\nb\r\nc\rd", map[int]string{1: "a", 2: "b", 3: "c", 4: "d"}},
		{"marked UTF-8", "\ufeffé", map[int]string{1: "é"}},
		{"not UTF-8", "\ufeff\xe9", map[int]string{1: "\xe9"}},
		{"U+FFFD in UTF-8", "\ufeff\ufffd", map[int]string{1: "\ufffd"}},
		{"little-endian UTF-16", "\xff\xfea\x00\n\x00\xe9\x00", map[int]string{1: "a", 2: "é"}},
		{"big-endian UTF-16", "\xfe\xff\x00a", map[int]string{1: "a"}},
		{"UTF-16 cut within a unit", "\xff\xfea\x00b", nil},
		{"UTF-16 cut within a pair", "\xff\xfea\x00\x3d\xd8", nil},
	} {
		var got map[int]string
		lines, err := Lines([]byte(c.file))
		if err == nil {
			got = maps.Collect(lines)
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, %v, want %v", c.name, got, err, c.want)
		}
	}
}
