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

var lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Lines yields each line's number, from 1, and its text without the ending. The file
// is UTF-8, or UTF-16 with a byte order mark. Bytes that are not UTF-8 are left for
// the caller to refuse, since it knows where they matter.
func Lines(file []byte) (iter.Seq2[int, string], error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil {
		return nil, err
	}
	// The decoder puts U+FFFD for what it cannot read, which would end up in a key.
	if lost := []byte(string(utf8.RuneError)); bytes.Contains(text, lost) && !bytes.HasSuffix(file, text) {
		return nil, errors.New("the file is UTF-16, and is cut short or damaged: save it again as UTF-8")
	}
	return func(yield func(int, string) bool) {
		number := 0
		for line := range strings.SplitSeq(lineEndings.Replace(string(text)), "\n") {
			number++
			// Files that were joined together have a byte order mark in the middle too.
			if !yield(number, strings.TrimPrefix(line, "\ufeff")) {
				return
			}
		}
	}, nil
}
