package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/internal/base/textfile"
	"tallybrook.example/leasekeeper/ledger"
)

// readLines returns a file's lines with the ending of each, and the first few, among which its header must be.
func readLines(file []byte) (_ iter.Seq2[string, string], first []string, _ error) {
	if bytes.HasPrefix(file, []byte("PK\x03\x04")) {
		return nil, nil, errors.New("the file is a workbook or a ZIP archive: save the sheet as \"CSV UTF-8\"")
	}
	split, err := textfile.Split(file)
	if err != nil {
		return nil, nil, err
	}
	number := 0
	for line := range split {
		// UTF-16 with no byte order mark passes for UTF-8 with a zero byte beside each letter.
		if number++; !utf8.ValidString(line) || number == 1 && strings.Contains(line, "\x00") {
			return nil, nil, fmt.Errorf("line %d is not in the UTF-8 encoding: save the file again as \"CSV UTF-8\"", number)
		}
		if len(first) <= maxTitleLines {
			first = append(first, line)
		}
	}
	return split, first, nil
}

func newReader(text io.Reader, separator rune, padded bool) *csv.Reader {
	r := csv.NewReader(text)
	// With tabs as separators, trimming would swallow empty cells.
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, padded && separator != '\t'
	return r
}

// records reads the rows below a header, with each cell as it was written.
type records struct {
	header header
	lines  *lineWindow
	csv    *csv.Reader
}

func newRecords(h header, nextLine func() (line, ending string, ok bool)) records {
	for range h.line {
		nextLine()
	}
	lines := &lineWindow{next: nextLine, first: 1}
	return records{h, lines, newReader(lines, h.separator, h.padded)}
}

// lineWindow gives package csv lines that all end in a line feed, and keeps them until their row has been read.
type lineWindow struct {
	next func() (line, ending string, ok bool)
	// texts and endings start with the line that csv numbers first.
	texts, endings []string
	first          int
	unread         string
}

func (w *lineWindow) Read(into []byte) (int, error) {
	if w.unread == "" {
		line, ending, ok := w.next()
		if !ok {
			return 0, io.EOF
		}
		w.texts, w.endings, w.unread = append(w.texts, line), append(w.endings, ending), line+"\n"
	}
	n := copy(into, w.unread)
	w.unread = w.unread[n:]
	return n, nil
}

func (w *lineWindow) dropBefore(line int) {
	w.texts, w.endings, w.first = slices.Delete(w.texts, 0, line-w.first), slices.Delete(w.endings, 0, line-w.first), line
}

// next returns a row and the line on which it starts, or io.EOF. Nothing can be read after an error.
func (r records) next() (cells []string, line int, _ error) {
	cells, err := r.csv.Read()
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, 0, fmt.Errorf("line %d: %w: put the whole cell in quotes, and double each quote inside it", r.header.line+bad.StartLine, bad.Err)
	} else if err != nil {
		return nil, 0, err
	}
	line, _ = r.csv.FieldPos(0)
	r.lines.dropBefore(line)
	for i, cell := range cells {
		if cell == "" {
			continue // Its place may be past the end of its line.
		}
		at, column := r.csv.FieldPos(i)
		switch quoted := strings.HasPrefix(r.lines.texts[at-line][column-1:], `"`); {
		case quoted:
			cells[i] = withEndings(cell, r.lines.endings[at-line:])
		case r.header.padded:
			cells[i] = strings.TrimSpace(cell)
		}
	}
	return cells, r.header.line + line, nil
}

// withEndings gives a cell's lines the endings that they had in the file. Package csv knows only one kind.
func withEndings(cell string, endings []string) string {
	lines := strings.Split(cell, "\n")
	for i := range len(lines) - 1 {
		lines[i] += endings[i]
	}
	return strings.Join(lines, "")
}

// holdsRow reports whether a cell may be several rows of a file that quotes nothing, which two stray quote
// marks have joined. It then runs from some column to the same one of a later row, so it has an account in it.
func holdsRow(cell string, separator rune) bool {
	return strings.ContainsAny(cell, "\r\n") && strings.Count(cell, string(separator)) >= len(requiredColumns)-1 &&
		slices.ContainsFunc(strings.FieldsFunc(cell, func(r rune) bool { return r == separator || r == '\r' || r == '\n' }), isAccount)
}

func isAccount(cell string) bool {
	_, err := ledger.ParseMerchant(strings.TrimSpace(cell))
	return err == nil
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func hasOuterSpace(cell string) bool { return cell != strings.TrimSpace(cell) }
