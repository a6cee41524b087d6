package bootstrap

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func asUTF16(order binary.AppendByteOrder, text string) string {
	var data []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		data = order.AppendUint16(data, unit)
	}
	return string(data)
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const text = "split a#1  # why\n\n \t\n# only a comment\n\tsplit \"b \\xff\"\nsplit é\nplace \"\" east, west\nplace 'w\\ /*' 'west,east'\nrtt east west 75ms"
	want := Layout{
		Splits:   [][]byte{[]byte("a#1"), []byte("b \xff"), []byte("é")},
		Policies: []placement.Policy{{Prefix: []byte{}, Regions: []string{"east", "west"}}, {Prefix: []byte(`w\ /*`), Regions: []string{"west", "east"}}},
		Nearness: placement.Nearness{{A: "east", B: "west", Time: 75 * time.Millisecond}},
	}
	crlf := strings.ReplaceAll(text, "\n", "\r\n") + "\r\n"
	for name, file := range map[string]string{
		"no last newline":   text,
		"Notepad":           "\ufeff" + crlf,
		"carriage returns":  strings.ReplaceAll(text, "\n", "\r"),
		"PowerShell":        asUTF16(binary.LittleEndian, crlf),
		"big-endian UTF-16": asUTF16(binary.BigEndian, text),
	} {
		got, err := ParseLayout(strings.NewReader(file))
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s", name, err, diff)
		}
	}
	if got, err := ParseLayout(strings.NewReader(LayoutExample)); err != nil || len(got.Nearness) != 3 {
		t.Errorf("the example gives %v, %v", got, err)
	}
}

func TestAnEmptyFileIsRefused(t *testing.T) {
	for file, refused := range map[string]bool{"": true, "\ufeff \r\n": true, "# nothing yet\n": false} {
		if _, err := ParseLayout(strings.NewReader(file)); (err != nil) != refused {
			t.Errorf("%q: got %v", file, err)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for line, want := range map[string]string{
		"east/{00000075}":          "write `split KEY`",
		"split":                    "write `split KEY`",
		"split a b":                "quotes around",
		`split "a`:                 "is not closed",
		"place 'west/ west":        "is not closed",
		"place “west/” west":       "typographic quote",
		"place ‘west/’ west":       "typographic quote",
		"place west/\u200b west":   `write it as \u200b`,
		"place 'we\u00adst/' west": "invisible character",
		"split \u3164west/":        "invisible character",
		"place `west/` west":       "punctuation",
		"place west/, west":        "punctuation",
		"place west/* west":        "punctuation",
		`split "a\q"`:              "bad escape",
		`split "a"b`:               "a space must follow",
		`split ""`:                 "is empty",
		"split caf\xe9":            "not UTF-8",
		"split a/{1}/b":            "inside key group",
		`split "first"`:            "already on line 1",
		"place a/":                 "write `place",
		"place a/ east,east":       "twice",
		"rtt east west 75":         "such as 30ms",
		"rtt east east 1ms":        "OTHER-REGION",
	} {
		_, err := ParseLayout(strings.NewReader("split first\r\n\r\n" + line + "\r\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want line 3 and %q", line, err, want)
		}
	}
}
