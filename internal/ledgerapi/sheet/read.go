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

// Row is one post or one leg of a file.
type Row struct {
	// Line is where the row starts, counted from 1.
	Line     int
	Merchant ledger.Merchant
	ledger.Posting
	// Currency is empty unless the row names one. The caller must compare it with the account's.
	Currency string
	// Kind is Post unless the row is a leg. The caller must not post a leg by itself.
	Kind Kind
	// TimeIsDay means that the row's time is only a date.
	TimeIsDay bool
}

// File is what a file asks for.
type File struct {
	// Accounts are in the order of their first rows.
	Accounts []*Account
	RowCount int
	// Statement means that the file is one. Its legs are then in no payment, since it may lack their other legs.
	Statement bool
	// Payments are in the order of their first rows.
	Payments []*Payment
}

// Read reads a whole file, or returns an error that names each bad row. It refuses a column
// that it does not know, unless ignored has its name, which may be in another case or empty.
func Read(file []byte, ignored ...string) (File, error) {
	lines, first, err := readLines(file)
	if err != nil {
		return File{}, err
	}
	h, err := findHeader(first, ignored)
	if err != nil {
		return File{}, err
	}
	nextLine, stop := iter.Pull2(lines)
	defer stop()
	var mistakes []error
	out := collector{File: File{Statement: h.statement}, accounts: map[ledger.Merchant]*Account{}, payments: map[string]*Payment{}, ids: map[uint64]struct{}{}}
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
		row, err := h.parse(cells)
		if row.Line = line; err == nil {
			err = out.add(row)
		}
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w", line, err))
		}
	}
	if len(mistakes) == 0 {
		mistakes = out.checkPayments()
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
	payments map[string]*Payment
	// ids has a hash of each row's account and ID.
	ids map[uint64]struct{}
}

var hashSeed = maphash.MakeSeed()

func (c *collector) add(row Row) error {
	account := c.accounts[row.Merchant]
	if account == nil {
		account = &Account{Merchant: row.Merchant, FirstLine: row.Line}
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
	if account.add(row); row.Kind != Post && !c.Statement {
		return c.addLeg(row, account)
	}
	return nil
}

func (h header) parse(cells []string) (row Row, err error) {
	// A row that is cut short, or has an unquoted 1,250, would otherwise post a part of its amount.
	if len(cells) < len(h.names) || len(cells) > h.width || !isBlank(cells[len(h.names):]) {
		return row, fmt.Errorf("it has %d cells, and line %d names %d columns", len(cells), h.line, len(h.names))
	}
	if slices.ContainsFunc(cells, func(cell string) bool { return holdsRow(cell, h.separator) }) {
		return row, errors.New("a quote mark starts a cell that takes in what looks like another row: put each cell that has a quote mark in quotes, and double the marks inside it")
	}
	for i, name := range h.names {
		if name == "" && !h.ignores(name) && !isBlank(cells[i:i+1]) {
			return row, fmt.Errorf("it has %.40q in column %d, which has no name: name the column, or give --ignore-column ''", cells[i], i+1)
		}
	}
	written := func(name string) string {
		if i := slices.Index(h.names, name); i >= 0 && !h.ignores(name) {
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
	if row.Time, err = parseTime(cell("time")); err != nil {
		return row, err
	}
	row.TimeIsDay = isDay(cell("time"))
	if row.Effective, err = parseEffective(cell("effective")); err != nil {
		return row, err
	}
	if row.Kind, err = h.parseKind(cells); err != nil {
		return row, err
	}
	if row.Currency, err = h.currencyOf(cells); err != nil {
		return row, err
	}
	data, err := h.parseData(written("data"))
	if err != nil {
		return row, err
	}
	row.Data = []byte(data)
	return row, row.Check(row.Merchant)
}
