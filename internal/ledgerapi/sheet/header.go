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
	optionalColumns = []string{"time", "effective", "data", "kind"}
	currencyColumns = []string{"currency", "currency code", "ccy"}
	// A statement also has these. The first two tell its legs from its posts, and the others follow from its rows.
	kindColumns, derivedColumns = []string{"kind", "transfer"}, []string{"seq", "date", "balance"}
)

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
	names []string
	// ignored has the names of the columns that the caller has said to leave out.
	ignored []string
}

// findHeader takes the first line that has the required names, with whichever separator gives it them.
func findHeader(lines, ignored []string) (header, error) {
	fewest := requiredColumns
	for i, line := range lines {
		for _, separator := range separators {
			names, _ := newReader(strings.NewReader(strings.ToLower(line)), separator, true).Read() // A title need not be CSV.
			for j := range names {
				names[j] = strings.TrimSpace(names[j])
			}
			missing := slices.DeleteFunc(slices.Clone(requiredColumns), func(name string) bool { return slices.Contains(names, name) })
			if len(missing) == 0 {
				return newHeader(lines[:i], line, separator, names, ignored)
			} else if len(missing) < len(fewest) {
				fewest = missing
			}
		}
	}
	return header{}, fmt.Errorf("the file has no column named %s: its first row must name the columns account, id and amount, and may name time, effective, kind, data and currency",
		strings.Join(fewest, " or "))
}

func newHeader(above []string, line string, separator rune, names, ignored []string) (header, error) {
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
	for _, name := range ignored {
		h.ignored = append(h.ignored, strings.ToLower(strings.TrimSpace(name)))
	}
	h.padded = slices.ContainsFunc(strings.Split(quotedName.ReplaceAllString(line, `""`), string(separator)), hasOuterSpace)
	if h.statement = isStatement(names); h.statement && !slices.Contains(names, "kind") {
		return header{}, fmt.Errorf("line %d: %w", h.line, errNoKinds)
	}
	h.mayBeOldStatement = !h.statement && hasStatementDetails(names)
	if err := h.checkColumns(); err != nil {
		return header{}, fmt.Errorf("line %d: %w", h.line, err)
	}
	for i, name := range names {
		if slices.Contains(currencyColumns, name) && !h.ignores(name) {
			h.currencies = append(h.currencies, i)
		}
	}
	return h, nil
}

func (h header) ignores(name string) bool { return slices.Contains(h.ignored, name) }

// checkColumns refuses any column that is neither known nor ignored. No list of names could tell
// the harmless ones from those that make a row a debit, a failed payment or another currency.
func (h header) checkColumns() error {
	needed, others := requiredColumns, slices.Concat(optionalColumns, currencyColumns)
	if h.statement {
		needed, others = slices.Concat(needed, kindColumns), append(others, derivedColumns...)
	}
	var unknown []string
	for i, name := range h.names {
		switch isNeeded := slices.Contains(needed, name); {
		case isNeeded && h.ignores(name):
			return fmt.Errorf("the column %s cannot be ignored", name)
		case name == "", h.ignores(name):
		case !isNeeded && !slices.Contains(others, name):
			unknown = append(unknown, name)
		case slices.Index(h.names, name) != i:
			return fmt.Errorf("two columns are named %s", name)
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("the columns %.40q are unknown, and may say that a row is a debit, has failed or is a leg of a transfer: "+
			"if every row is to be posted with its amount as written, name each with --ignore-column", unknown[:min(len(unknown), maxMistakes)])
	}
	return nil
}
