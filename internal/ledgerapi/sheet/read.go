// Package sheet reads posts from CSV files as spreadsheets save them, and writes statements
// that a spreadsheet can open safely. It never guesses at an amount or a date.
package sheet

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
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
	// Kind is Post unless the row is from a statement. The caller must not post a row of another kind.
	Kind Kind
}

// File is what a file asks for.
type File struct {
	// Accounts are in the order of their first rows.
	Accounts []*Account
	RowCount int
	// Ignored names the columns that mean nothing to a post.
	Ignored []string
}

// Read reads a whole file, or returns an error that names each bad row.
func Read(file []byte) (File, error) {
	lines, first, err := readLines(file)
	if err != nil {
		return File{}, err
	}
	h, err := findHeader(first)
	if err != nil {
		return File{}, err
	}
	nextLine, stop := iter.Pull2(lines)
	defer stop()
	var mistakes []error
	out := collector{File: File{Ignored: h.ignored}, accounts: map[ledger.Merchant]*Account{}, ids: map[uint64]struct{}{}, kinds: new(kindColumn)}
	for r := newRecords(h, nextLine); len(mistakes) < maxMistakes; {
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
		row, sign, err := h.parse(cells)
		if row.Line = line; err == nil {
			err = out.add(row, sign)
		}
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w", line, err))
		}
	}
	if len(mistakes) > 0 {
		return File{}, errors.Join(mistakes...)
	}
	return out.File, nil
}

// collector sorts rows into a File's accounts.
type collector struct {
	File
	accounts map[ledger.Merchant]*Account
	// ids has a hash of each row's account and ID.
	ids   map[uint64]struct{}
	kinds *kindColumn
}

var hashSeed = maphash.MakeSeed()

func (c *collector) add(row Row, sign kindSign) error {
	account := c.accounts[row.Merchant]
	if account == nil {
		account = &Account{Merchant: row.Merchant, FirstLine: row.Line, kinds: c.kinds}
		account.Merchant.Region = strings.Clone(row.Merchant.Region) // It would keep its whole row in memory.
		c.accounts[account.Merchant], c.Accounts = account, append(c.Accounts, account)
	}
	type post struct {
		merchant ledger.Merchant
		id       string
	}
	hash := maphash.Comparable(hashSeed, post{row.Merchant, row.ID})
	if _, seen := c.ids[hash]; seen {
		for earlier := range account.Rows() {
			if earlier.ID == row.ID {
				// Even equal rows may be two payments, whose long IDs a spreadsheet has cut to 15 digits.
				return fmt.Errorf("line %d has the same account and the ID %q: give each payment an ID of its own, and one row", earlier.Line, row.ID)
			}
		}
	}
	c.ids[hash] = struct{}{}
	c.RowCount++
	c.kinds.add(sign)
	account.add(row, sign)
	return nil
}

func (h header) parse(cells []string) (row Row, sign kindSign, err error) {
	// A row that is cut short, or has an unquoted 1,250, would otherwise post a part of its amount.
	if len(cells) < len(h.names) || len(cells) > h.width || !isBlank(cells[len(h.names):]) {
		return row, sign, fmt.Errorf("it has %d cells, and line %d names %d columns", len(cells), h.line, len(h.names))
	}
	if slices.ContainsFunc(cells, func(cell string) bool { return holdsRow(cell, h.separator) }) {
		return row, sign, errors.New("a quote mark starts a cell that takes in what looks like another row: put each cell that has a quote mark in quotes, and double the marks inside it")
	}
	written := func(name string) string {
		if i := slices.Index(h.names, name); i >= 0 {
			return cells[i]
		}
		return ""
	}
	cell := func(name string) string { return strings.TrimSpace(written(name)) }
	if row.Merchant, err = ledger.ParseMerchant(fromTextCell(cell("account"))); err != nil {
		return row, sign, err
	}
	if row.ID, err = h.parseID(written("id")); err != nil {
		return row, sign, err
	}
	if row.Amount, err = ParseAmount(cell("amount")); err != nil {
		return row, sign, err
	}
	for i, name := range h.names {
		if kind := strings.TrimSpace(cells[i]); row.Amount > 0 && debitType.MatchString(kind) && typeColumn.MatchString(name) {
			return row, sign, fmt.Errorf("its type is %s, but its amount is a credit: give each debit a negative amount, or remove the column %s", kind, name)
		}
	}
	if row.Time, err = parseTime(cell("time")); err != nil {
		return row, sign, err
	}
	if sign, err = h.parseKind(cell("kind"), cell("transfer")); err != nil {
		return row, sign, err
	}
	if row.Currency, err = h.currencyOf(cells); err != nil {
		return row, sign, err
	}
	data, err := h.parseData(written("data"))
	if err != nil {
		return row, sign, err
	}
	row.Data = []byte(data)
	return row, sign, row.Check(row.Merchant)
}
