package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// Kind is the call that made an entry. Only that call can repeat it.
type Kind string

// An entry of any kind but Post is one leg among several.
const (
	Post     Kind = "post"
	Transfer Kind = "transfer"
	Capture  Kind = "capture"
)

// KindOf returns an entry's kind.
func KindOf(e *api.LedgerEntry) Kind {
	switch {
	case e.Capture:
		return Capture
	case e.Transfer != "":
		return Transfer
	}
	return Post
}

// isStatement reports whether columns are those of one of our statements. Every row must then give its kind.
func isStatement(names []string) bool {
	has := func(name string) bool { return slices.Contains(names, name) }
	return has("kind") && (has("transfer") || hasStatementDetails(names)) || has("seq") && has("date") && has("balance")
}

// hasStatementDetails reports whether a file has all the columns by which every release's statements describe an entry.
func hasStatementDetails(names []string) bool {
	lacks := func(name string) bool { return !slices.Contains(names, name) }
	return !slices.ContainsFunc([]string{"date", "time", "balance", "currency", "data"}, lacks)
}

var errNoKinds = errors.New("this statement has no column kind, so it does not tell legs from posts: export it again with this release, or remove the column seq if every row is a plain post")

// kinds gives each a number, by its place.
var kinds = []Kind{Post, Transfer, Capture}

// transferName is what a statement has in its column transfer.
var transferName = regexp.MustCompile(`^'?[0-9a-f]{32}$`)

// parseKind reads a row's cells in the columns kind and transfer.
func (h header) parseKind(cells []string) (Kind, error) {
	cell := func(name string) string {
		if i := slices.Index(h.names, name); i >= 0 {
			return strings.TrimSpace(cells[i])
		}
		return ""
	}
	word, transfer := cell("kind"), cell("transfer")
	switch kind := Kind(word); {
	case h.statement && !slices.Contains(kinds, kind):
		return "", fmt.Errorf("the kind %.40q is not post, transfer or capture", word)
	case h.statement && kind == Post && transfer != "":
		return Transfer, nil
	case h.statement:
		return kind, nil
	// A statement that has lost some columns is not known for one, and may have been told to ignore what marks its legs.
	case transferName.MatchString(transfer), kind == Capture, kind == Transfer && h.ignores("kind"):
		return "", errors.New("it looks like a leg from a statement, which would be posted without its other legs: import the statement with all its columns, or remove the columns kind and transfer if every row is a plain post")
	case h.ignores("kind") || !slices.Contains(h.names, "kind"):
		return Post, nil
	case kind != Post && kind != Transfer:
		return "", fmt.Errorf("the kind %.40q is not post or transfer: if every row is to be posted with its amount as written, give --ignore-column kind", word)
	default:
		return kind, nil
	}
}
