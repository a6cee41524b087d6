package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxTitleLines is how many lines may come before the columns' names.
const maxTitleLines = 20

const separators = ",;\t"

var (
	requiredColumns = []string{"account", "id", "amount"}
	optionalColumns = []string{"time", "data", "currency"}
)

var currencyColumn = regexp.MustCompile(`^(?:currency|currency(?:\PL*(?:iso|code))+\PL*|iso\PL?currency(?:\PL?code)?|ccy)$`)

// qualifiedCurrencyColumn counts only in a file with no currencyColumn. Beside one, it may be the currency that a card was charged in abroad.
var qualifiedCurrencyColumn = regexp.MustCompile(`^(?:transaction|txn|entry|amount)\PL?(?:currency|ccy)(?:\PL?code)?$`)

// typeColumn leaves out "card type", whose debit is a kind of card.
var typeColumn = regexp.MustCompile(`^(?:(?:transaction|txn|entry)\PL?)?type$`)

// debitType matches that column's words for a debit.
var debitType = regexp.MustCompile(`^(?i:d|dr|db|dbt|dbit|debit|withdrawal)$`)

// signColumn matches banks' names for a column that gives the sign of amounts which have none.
var signColumn = regexp.MustCompile(`^(?:(?:debit|credit|dr|cr|d|c|cdt|dbt)(?:\PL|or)*){2}(?:ind|indicator|flag)?$|^(?:sign|direction)$`)

var quotedName = regexp.MustCompile(`"[^"]*"`)

// header is the line that names the columns.
type header struct {
	line      int
	separator rune
	// padded means that it has spaces around its names. Spaces around the file's unquoted cells are then only layout.
	padded bool
	// statement means that every row must give its kind.
	statement bool
	// mayBeOldStatement means that it has the columns that errNoKinds advises leaving in a statement from release 0.3.
	mayBeOldStatement bool
	// currencies has the index of each column that gives the currency.
	currencies []int
	// width counts its cells, with any empty ones at the end.
	width int
	// names are in lower case, and the last is not empty.
	names   []string
	ignored []string
}

// findHeader takes the first line that has the required names, with whichever separator gives it them.
func findHeader(lines []string) (header, error) {
	fewest := requiredColumns
	for i, line := range lines {
		for _, separator := range separators {
			names, _ := newReader(strings.NewReader(strings.ToLower(line)), separator, true).Read() // A title need not be CSV.
			for j := range names {
				names[j] = strings.TrimSpace(names[j])
			}
			missing := slices.DeleteFunc(slices.Clone(requiredColumns), func(name string) bool { return slices.Contains(names, name) })
			if len(missing) == 0 {
				return newHeader(lines[:i], line, separator, names)
			} else if len(missing) < len(fewest) {
				fewest = missing
			}
		}
	}
	return header{}, fmt.Errorf("the file has no column named %s: its first row must name the columns account, id and amount, and may name time, data and currency",
		strings.Join(fewest, " or "))
}

func newHeader(above []string, line string, separator rune, names []string) (header, error) {
	// Sorting a whole sheet can move its header down, and the rows above it must not be taken for a title.
	for i, title := range above {
		cells, _ := newReader(strings.NewReader(title), separator, true).Read()
		if at := slices.Index(names, "account"); len(cells) >= len(requiredColumns) && at < len(cells) && !isBlank(slices.Delete(slices.Clone(cells), at, at+1)) {
			if isAccount(cells[at]) {
				return header{}, fmt.Errorf("line %d looks like a post, but comes before the columns' names on line %d", i+1, len(above)+1)
			}
		}
	}
	width := len(names)
	for names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	h := header{line: len(above) + 1, separator: separator, width: width, names: names}
	h.padded = slices.ContainsFunc(strings.Split(quotedName.ReplaceAllString(line, `""`), string(separator)), hasOuterSpace)
	if h.statement = isStatement(names); h.statement && !slices.Contains(names, "kind") {
		return header{}, fmt.Errorf("line %d: %w", h.line, errNoKinds)
	}
	h.mayBeOldStatement = !h.statement && hasStatementDetails(names)
	currency := currencyColumn
	if !slices.ContainsFunc(names, currency.MatchString) {
		currency = qualifiedCurrencyColumn
	}
	for i, name := range names {
		switch known := slices.Contains(requiredColumns, name) || slices.Contains(optionalColumns, name) || h.statement && name == "kind"; {
		case known && slices.Index(names, name) != i:
			return header{}, fmt.Errorf("line %d: two columns are named %s", h.line, name)
		case signColumn.MatchString(name):
			return header{}, fmt.Errorf("line %d: the column %.40q would be ignored, so debits could be posted as credits: give each debit a negative amount, and remove the column", h.line, name)
		case currency.MatchString(name):
			h.currencies = append(h.currencies, i)
		case !known && name != "":
			h.ignored = append(h.ignored, name)
		}
	}
	return h, nil
}
