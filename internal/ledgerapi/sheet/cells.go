package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// ParseAmount reads a whole number in decimal. It refuses 12.00 and 1,250, either of which
// could be meant in euros or in cents, and 1.2E+11, from which a spreadsheet may have dropped digits.
func ParseAmount(text string) (int64, error) {
	amount, err := strconv.ParseInt(strings.Replace(text, "\u2212", "-", 1), 10, 64)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("the amount %.40q does not fit 64 bits", text)
	case err != nil:
		return 0, fmt.Errorf("the amount %.40q is not a plain whole number: write it in the currency's smallest unit, "+
			"with no point, separator or exponent, such as -1250", text)
	}
	return amount, nil
}

var roundedNumber = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

// parseID refuses what a spreadsheet makes of a long number. Different IDs would become one, and later rows would pass for repeats.
func parseID(cell string) (string, error) {
	if roundedNumber.MatchString(cell) {
		return "", fmt.Errorf("the ID %.40q is a number that a spreadsheet has rounded: format the column as text, and fill it in again", cell)
	}
	return fromTextCell(cell), nil
}

// timeLayouts all start with the year, since 01/02/2027 has two meanings. Each also takes a fraction of a second.
var timeLayouts = []string{
	"2006-1-2 15:04:05Z07:00", "2006-1-2 15:04:05Z0700", "2006-1-2 15:04:05Z07", "2006-1-2 15:04:05", "2006-1-2 15:04", "2006-1-2",
}

var timeSeparators = strings.NewReplacer("T", " ", "/", "-")

// parseTime takes a time with no zone to be in UTC, and an empty cell for no time.
func parseTime(cell string) (time.Time, error) {
	if cell == "" {
		return time.Time{}, nil
	}
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, timeSeparators.Replace(cell)); err == nil && !t.IsZero() {
			return t.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("the time %.40q is not a date that starts with its year: write 2027-01-31, or 2027-01-31T09:30:00Z", cell)
}

// needsQuote matches what a spreadsheet would run as a formula, or read as a number that loses digits.
// It also matches such text after apostrophes, so that fromTextCell can tell those from the one that textCell adds.
var needsQuote = regexp.MustCompile(`^'*(?:[\s\p{Z}]*[=+\-@＝＋－＠]|[\t\r\n]|(?:0\d+|\d{12,}|[\d.,]+[eE][+-]?\d+)$)`)

// textCell returns a cell that a spreadsheet shows as text. Bytes that are not text, or that could
// command a terminal, are quoted as in Go.
func textCell(text string) string {
	switch {
	case !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return unicode.IsControl(r) && !strings.ContainsRune("\t\r\n", r) }):
		return strconv.Quote(text)
	case needsQuote.MatchString(text):
		return "'" + text
	}
	return text
}

// fromTextCell takes away the apostrophe that textCell adds. Importing a statement would otherwise post such an ID a second time.
func fromTextCell(cell string) string {
	if needsQuote.MatchString(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}
