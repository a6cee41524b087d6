// Package sheet reads posts from CSV files as spreadsheets save them, and writes statements
// that a spreadsheet can open safely. It never guesses at an amount or a date.
package sheet

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/ledger"
)

// maxMistakes is how many bad rows one error describes.
const maxMistakes = 20

// Row is one post of a file.
type Row struct {
	// Line is where the row starts, counted from 1.
	Line     int
	Merchant ledger.Merchant
	ledger.Posting
	// Currency is empty unless the row names one. The caller must compare it with the account's.
	Currency string
	// Kind is Post unless the file is a statement. The caller must not post a row of another kind.
	Kind Kind
}

// File is what a file asks for.
type File struct {
	Rows []Row
	// Ignored names the columns that mean nothing to a post.
	Ignored []string
}

// Read reads a whole file, or returns an error that names each bad row.
func Read(file []byte) (File, error) {
	lines, endings, err := readLines(file)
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
	out, firstLine := File{Ignored: h.ignored}, map[post]int{}
	for r := newRecords(h, lines, endings); len(mistakes) < maxMistakes; {
		cells, line, err := r.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			mistakes = append(mistakes, err)
			break
		}
		if isBlank(cells) {
			continue
		}
		row, err := h.parse(cells)
		row.Line = line
		switch first, used := firstLine[post{row.Merchant, row.ID}]; {
		case err != nil:
		case used:
			// Even equal rows may be two payments, whose long IDs a spreadsheet has cut to 15 digits.
			err = fmt.Errorf("line %d has the same account and the ID %q: give each payment an ID of its own, and one row", first, row.ID)
		default:
			firstLine[post{row.Merchant, row.ID}] = line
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

func (h header) parse(cells []string) (row Row, err error) {
	// A row that is cut short, or has an unquoted 1,250, would otherwise post a part of its amount.
	if len(cells) < len(h.names) || len(cells) > h.width || !isBlank(cells[len(h.names):]) {
		return row, fmt.Errorf("it has %d cells, and line %d names %d columns", len(cells), h.line, len(h.names))
	}
	if slices.ContainsFunc(cells, func(cell string) bool { return holdsRow(cell, h.separator) }) {
		return row, errors.New("a quote mark starts a cell that takes in what looks like another row: put each cell that has a quote mark in quotes, and double the marks inside it")
	}
	written := func(name string) string {
		if i := slices.Index(h.names, name); i >= 0 {
			return cells[i]
		}
		return ""
	}
	cell := func(name string) string { return strings.TrimSpace(written(name)) }
	if row.Merchant, err = ledger.ParseMerchant(fromTextCell(cell("account"))); err != nil {
		return row, err
	}
	if row.ID, err = h.parseID(written("id")); err != nil {
		return row, err
	}
	if row.Amount, err = ParseAmount(cell("amount")); err != nil {
		return row, err
	}
	if kind := cell("type"); row.Amount > 0 && (strings.EqualFold(kind, "debit") || strings.EqualFold(kind, "dr")) {
		return row, fmt.Errorf("its type is %s, but its amount is a credit: give each debit a negative amount, or remove the column type", kind)
	}
	if row.Time, err = parseTime(cell("time")); err != nil {
		return row, err
	}
	if row.Kind = Post; h.statement {
		if row.Kind, err = parseKind(cell("kind")); err != nil {
			return row, err
		}
	}
	row.Data, row.Currency = []byte(h.parseData(written("data"))), fromTextCell(cell("currency"))
	return row, row.Check(row.Merchant)
}
