package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/ledger"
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

// ruined matches what a spreadsheet or a database writes in place of a value: a rounded number, an error, or a word for nothing.
const ruined = `-?\d(?:[.,]\d+[eE][+-]?|[eE][+-])\d+|#[\p{Lu}¡¿/_0]+[!?]|#N/[ABD]|#NV|##+|Err:\d+|\\N|(?i:null|nan)`

var ruinedID = regexp.MustCompile(`^(?:` + ruined + `)$`)

// parseID refuses a cell that may not be the ID that its payment has elsewhere. The payment would
// be posted twice, or pass for a repeat of another.
func (h header) parseID(cell string) (string, error) {
	switch {
	case hasOuterSpace(cell) || strings.Contains(cell, "\r"):
		return "", fmt.Errorf("the ID %.40q has a space at one end or a carriage return, which may not belong to it: remove that, or use 'ledger post' for an ID that is really so", cell)
	case ruinedID.MatchString(cell):
		return "", fmt.Errorf("the ID %.40q is what a spreadsheet or a database leaves of a value that it has rounded or lost: "+
			"format the column as text and fill it in again, or use 'ledger post' for an ID that is really so", cell)
	case !h.statement && mayBeEscaped(cell):
		return "", fmt.Errorf("the apostrophe or the quote marks may or may not belong to the ID %.40q: remove them, or use 'ledger post' for an ID that has them", cell)
	}
	return fromTextCell(cell), nil
}

// parseData undoes a statement's escapes, and refuses what would be one if the file is a statement from release 0.3.
func (h header) parseData(cell string) (string, error) {
	switch {
	case h.statement:
		return fromTextCell(cell), nil
	case h.mayBeOldStatement && mayBeEscaped(cell):
		return "", fmt.Errorf("the data %.40q may or may not be escaped, since the file has a statement's columns: "+
			"write all data as it is to be posted, and remove the column balance", cell)
	}
	return cell, nil
}

// mayBeEscaped reports whether a statement of any release could have cell for another text. Release 0.3 also quoted a number after a space.
func mayBeEscaped(cell string) bool {
	text, err := strconv.Unquote(cell)
	return fromTextCell(cell) != cell || err == nil && cell[0] == '"' && (hasOuterSpace(text) || mayBeEscaped(text))
}

// timeLayouts all start with the year, since 01/02/2027 has two meanings. Those with seconds also take a fraction.
var timeLayouts = func() (layouts []string) {
	for _, zone := range []string{"Z07:00", "", "Z0700", "Z07", " Z07:00", " Z0700", " Z07"} {
		layouts = append(layouts, "2006-1-2 15:04:05"+zone, "2006-1-2 15:04"+zone)
	}
	return append(layouts, "2006-1-2")
}()

var timeSeparators = strings.NewReplacer(" UTC", "Z", "T", " ", "/", "-")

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
	return time.Time{}, fmt.Errorf("the time %.40q is not a valid date with its year first, and any zone in digits: write 2027-01-31, or 2027-01-31T09:30:00+01:00", cell)
}

// isDay takes a cell that parseTime has read.
func isDay(cell string) bool { return cell != "" && !strings.Contains(cell, ":") }

// parseEffective takes no time of day, since that could fall on another day in the books' time zone.
func parseEffective(cell string) (ledger.Date, error) {
	t, err := parseTime(cell)
	if cell == "" {
		return 0, nil
	} else if err != nil || ledger.DateOf(t) < 1 || !t.Equal(t.Truncate(24*time.Hour)) || !isDay(cell) && !midnight.MatchString(cell) {
		return 0, fmt.Errorf("the effective date %.40q is not a day after 1970-01-01 with its year first: write 2027-01-31", cell)
	}
	return ledger.DateOf(t), nil
}

// midnight is what some spreadsheets add to a date.
var midnight = regexp.MustCompile(`[ T]0?0:00(:00)?$`)

const (
	formula = `[\s\p{Z}]*[=+\-@＝＋－＠]|[\t\r\n]`
	// valuePart is a piece of what a spreadsheet may read as a number, a sum of money, a date or a time.
	valuePart = `(?:[^\pL'"]|\d[eET]|(?i:[ap]m|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:r?uary|ch|il|e|y|ust|t|t?ember|ober)?))`
	value     = valuePart + `*\d` + valuePart + `*|(?i:true|false)`
)

var (
	notText     = regexp.MustCompile(`^(?:` + formula + `|(?:` + value + `|` + ruined + `)$)`)
	shortNumber = regexp.MustCompile(`^(?:0|[1-9]\d{0,10})$`)
)

// needsQuote reports whether a spreadsheet would run the text as a formula, or read it as a value that it saves another way.
// That also goes for such text after apostrophes, so that fromTextCell can tell those from the one that textCell adds.
func needsQuote(text string) bool {
	text = strings.TrimLeft(text, "'")
	return notText.MatchString(text) && !shortNumber.MatchString(text)
}

// innerFormula matches a formula that would get a cell of its own in a spreadsheet which
// splits lines at semicolons or tabs. Such a spreadsheet also ignores quotes that follow a comma.
var innerFormula = regexp.MustCompile(`[;\t\n][\s\p{Z}"]*[=+\-@＝＋－＠]`)

// textCell returns a cell that a spreadsheet shows as text, and that fromTextCell turns back into the same text.
// Where an apostrophe is not enough for that, or the text could command a terminal, it is quoted as in Go.
func textCell(text string) string {
	cell := text
	if needsQuote(text) {
		cell = "'" + text
	}
	_, looksEscaped := unescape(text)
	if looksEscaped || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnsafe) || innerFormula.MatchString(text) || hasOuterSpace(cell) ||
		strings.ContainsFunc(separators, func(separator rune) bool { return holdsRow(cell, separator) }) {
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
	if text, quoted := strings.CutPrefix(cell, "'"); quoted && needsQuote(text) {
		return text
	}
	return cell
}
