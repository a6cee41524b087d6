// Package textfile reads the files that people write for commands, however their
// editor or shell saved them.
package textfile

import (
	"bytes"
	"errors"
	"iter"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Lines yields each line's number, from 1, and its text without the ending. The file
// is UTF-8, or UTF-16 with a byte order mark. Bytes that are not UTF-8 are left for
// the caller to refuse, since it knows where they matter.
func Lines(file []byte) (iter.Seq2[int, string], error) {
	lines, err := Split(file)
	if err != nil {
		return nil, err
	}
	return func(yield func(int, string) bool) {
		number := 0
		for line := range lines {
			if number++; !yield(number, line) {
				return
			}
		}
	}, nil
}

// Split yields the same lines as Lines, each with the exact text between it and the next.
func Split(file []byte) (iter.Seq2[string, string], error) {
	text := bytes.TrimPrefix(file, []byte("\ufeff"))
	if bytes.HasPrefix(file, []byte("\xff\xfe")) || bytes.HasPrefix(file, []byte("\xfe\xff")) {
		var err error
		if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), file); err != nil {
			return nil, err
		}
	}
	// The decoder puts U+FFFD for what it cannot read, which would end up in a key.
	if lost := []byte(string(utf8.RuneError)); bytes.Contains(text, lost) && !bytes.HasSuffix(file, text) {
		return nil, errors.New("the file is UTF-16, and is cut short or damaged: save it again as UTF-8")
	}
	return func(yield func(line, ending string) bool) {
		for rest := strings.TrimPrefix(string(text), "\ufeff"); ; {
			end := strings.IndexAny(rest, "\r\n")
			if end < 0 {
				yield(rest, "")
				return
			}
			// Files that were joined together have a byte order mark in the middle too.
			next := strings.TrimPrefix(strings.TrimPrefix(strings.TrimPrefix(rest[end:], "\r"), "\n"), "\ufeff")
			if !yield(rest[:end], rest[end:len(rest)-len(next)]) {
				return
			}
			rest = next
		}
	}, nil
}
