package cli

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// blob is a key or value, which may be any bytes.
type blob []byte

func (b blob) String() string { return keys.Text(b) }

// MarshalJSON gives a string, or {"base64": ...} for what a JSON string cannot hold.
func (b blob) MarshalJSON() ([]byte, error) {
	if !utf8.Valid(b) {
		return json.Marshal(map[string][]byte{"base64": b})
	}
	var s strings.Builder
	err := writeJSON(&s, string(b))
	return []byte(s.String()), err
}

// safeLines escapes all that is not printable but line breaks. Messages from
// nodes can quote what users wrote.
func safeLines(s string) string {
	return escapeUnprintable(s, func(w *strings.Builder, r rune) {
		quoted := strconv.QuoteRune(r)
		w.WriteString(quoted[1 : len(quoted)-1])
	})
}

// safeJSON escapes the control characters that encoding/json lets through,
// such as U+009B, which starts a terminal command.
func safeJSON(s string) string {
	return escapeUnprintable(s, func(w *strings.Builder, r rune) {
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(w, `\u%04x`, unit)
		}
	})
}

func escapeUnprintable(s string, escape func(*strings.Builder, rune)) string {
	var w strings.Builder
	w.Grow(len(s))
	for _, r := range s {
		if r == '\n' || strconv.IsPrint(r) {
			w.WriteRune(r)
		} else {
			escape(&w, r)
		}
	}
	return w.String()
}

// shellWord quotes text for a command that a message suggests.
func shellWord(text []byte) string {
	return "'" + strings.ReplaceAll(string(text), "'", `'\''`) + "'"
}

// count returns "1 key" or "2 keys".
func count[N int | int64 | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

func join[T any](items []T, separator string, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, separator)
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

func nodeName(id uint32) string {
	if id == 0 {
		return "-"
	}
	return strconv.FormatUint(uint64(id), 10)
}
