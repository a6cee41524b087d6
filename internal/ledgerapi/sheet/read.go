// Package sheet reads posts from CSV files as spreadsheets save them, and writes statements
// that a spreadsheet can open safely. It never guesses at an amount or a date.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/internal/base/textfile"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxTitleLines is how many lines may come before the columns' names.
	maxTitleLines = 20
	// maxMistakes is how many bad rows one error describes.
	maxMistakes = 20
)

var (
	requiredColumns = []string{"account", "id", "amount"}
	optionalColumns = []string{"time", "data"}
)

// Row is one post of a file.
type Row struct {
	// Line is where the row starts, counted from 1.
	Line     int
	Merchant ledger.Merchant
	ledger.Posting
}

// File is what a file asks for.
type File struct {
	Rows []Row
	// Ignored names the columns that mean nothing to a post.
	Ignored []string
}

// Read reads a whole file, or returns an error that names each bad row.
func Read(file []byte) (File, error) {
	lines, err := readLines(file)
	if err != nil {
		return File{}, err
	}
	h, err := findHeader(lines)
	if err != nil {
		return File{}, err
	}
	type post struct {
		merchant ledger.Merchant
		id       string
	}
	var mistakes []error
	out, firstUse := File{Ignored: h.ignored}, map[post]int{}
	for r := newReader(strings.Join(lines[h.line:], "\n"), h.separator); len(mistakes) < maxMistakes; {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w: put the whole cell in quotes, and double each quote inside it", h.line+bad.StartLine, bad.Err))
			break
		} else if errors.Is(err, io.EOF) {
			break
		} else if isBlank(cells) {
			continue
		}
		row, err := h.parse(cells)
		line, _ := r.FieldPos(0)
		row.Line = h.line + line
		switch first, used := firstUse[post{row.Merchant, row.ID}]; {
		case err != nil:
		case !used:
			firstUse[post{row.Merchant, row.ID}] = len(out.Rows)
		case out.Rows[first].Amount != row.Amount || !bytes.Equal(out.Rows[first].Data, row.Data):
			err = fmt.Errorf("line %d has the same account and the ID %q, with another amount or other data", out.Rows[first].Line, row.ID)
		}
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w", row.Line, err))
		}
		out.Rows = append(out.Rows, row)
	}
	if len(mistakes) > 0 {
		return File{}, errors.Join(mistakes...)
	}
	return out, nil
}

func readLines(file []byte) ([]string, error) {
	if bytes.HasPrefix(file, []byte("PK\x03\x04")) {
		return nil, errors.New("the file is a workbook or a ZIP archive: save the sheet as \"CSV UTF-8\"")
	}
	numbered, err := textfile.Lines(file)
	if err != nil {
		return nil, err
	}
	var lines []string
	for number, line := range numbered {
		if !utf8.ValidString(line) {
			return nil, fmt.Errorf("line %d is not in the UTF-8 encoding: save the file again as \"CSV UTF-8\"", number)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func newReader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	// With tabs as separators, trimming would swallow empty cells.
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

// header is the line that names the columns.
type header struct {
	line      int
	separator rune
	// width counts its cells, with any empty ones at the end.
	width int
	// names are in lower case, and the last is not empty.
	names   []string
	ignored []string
}

// findHeader takes the first line that has the required names, with whichever separator gives it them.
func findHeader(lines []string) (header, error) {
	fewest := requiredColumns
	for i, line := range lines[:min(len(lines), maxTitleLines+1)] {
		for _, separator := range ",;\t" {
			names, _ := newReader(strings.ToLower(line), separator).Read() // A title need not be CSV.
			for j := range names {
				names[j] = strings.TrimSpace(names[j])
			}
			missing := slices.DeleteFunc(slices.Clone(requiredColumns), func(name string) bool { return slices.Contains(names, name) })
			if len(missing) == 0 {
				return newHeader(lines[:i], separator, names)
			} else if len(missing) < len(fewest) {
				fewest = missing
			}
		}
	}
	return header{}, fmt.Errorf("the file has no column named %s: its first row must name the columns account, id and amount, and may name time and data",
		strings.Join(fewest, " or "))
}

func newHeader(above []string, separator rune, names []string) (header, error) {
	// Sorting a whole sheet can move its header down, and the rows above it must not be taken for a title.
	for i, line := range above {
		cells, _ := newReader(line, separator).Read()
		if at := slices.Index(names, "account"); len(cells) >= len(requiredColumns) && at < len(cells) && !isBlank(slices.Delete(slices.Clone(cells), at, at+1)) {
			if _, err := ledger.ParseMerchant(strings.TrimSpace(cells[at])); err == nil {
				return header{}, fmt.Errorf("line %d looks like a post, but comes before the columns' names on line %d", i+1, len(above)+1)
			}
		}
	}
	width := len(names)
	for names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	h := header{line: len(above) + 1, separator: separator, width: width, names: names}
	for i, name := range names {
		switch known := slices.Contains(requiredColumns, name) || slices.Contains(optionalColumns, name); {
		case known && slices.Index(names, name) != i:
			return header{}, fmt.Errorf("line %d: two columns are named %s", h.line, name)
		case !known && name != "":
			h.ignored = append(h.ignored, name)
		}
	}
	return h, nil
}

func (h header) parse(cells []string) (row Row, err error) {
	// A row that is cut short, or has an unquoted 1,250, would otherwise post a part of its amount.
	if len(cells) < len(h.names) || len(cells) > h.width || !isBlank(cells[len(h.names):]) {
		return row, fmt.Errorf("it has %d cells, and line %d names %d columns", len(cells), h.line, len(h.names))
	}
	cell := func(name string) string {
		if i := slices.Index(h.names, name); i >= 0 {
			return strings.TrimSpace(cells[i])
		}
		return ""
	}
	if row.Merchant, err = ledger.ParseMerchant(fromTextCell(cell("account"))); err != nil {
		return row, err
	}
	if row.ID, err = parseID(cell("id")); err != nil {
		return row, err
	}
	if row.Amount, err = ParseAmount(cell("amount")); err != nil {
		return row, err
	}
	if row.Time, err = parseTime(cell("time")); err != nil {
		return row, err
	}
	row.Data = []byte(fromTextCell(cell("data")))
	return row, row.Check(row.Merchant)
}
