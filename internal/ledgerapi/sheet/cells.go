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

// innerFormula matches a formula that would get a cell of its own in a spreadsheet which
// splits lines at semicolons or tabs. Such a spreadsheet also ignores quotes that follow a comma.
var innerFormula = regexp.MustCompile(`[;\t\n][\s\p{Z}"]*[=+\-@＝＋－＠]`)

// textCell returns a cell that a spreadsheet shows as text, and that fromTextCell turns back into the same text.
// Where an apostrophe is not enough for that, or the text could command a terminal, it is quoted as in Go.
func textCell(text string) string {
	cell := text
	if needsQuote.MatchString(text) {
		cell = "'" + text
	}
	_, looksEscaped := unescape(text)
	if looksEscaped || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnsafe) || innerFormula.MatchString(text) || cell != strings.TrimSpace(cell) {
		return strings.ReplaceAll(strconv.Quote(text), ";", `\x3b`)
	}
	return cell
}

// isUnsafe includes carriage returns and byte order marks, which reading a file would drop.
func isUnsafe(r rune) bool { return unicode.IsControl(r) && r != '\t' && r != '\n' || r == '\ufeff' }

// unescape reports whether textCell quotes some text as cell, and returns that text. So an ordinary word keeps its quotes.
func unescape(cell string) (text string, escaped bool) {
	text, err := strconv.Unquote(cell)
	return text, err == nil && textCell(text) == cell
}

// fromTextCell is the inverse of textCell. Importing a statement would otherwise post some IDs a second time.
func fromTextCell(cell string) string {
	if text, escaped := unescape(cell); escaped {
		return text
	}
	if needsQuote.MatchString(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}
