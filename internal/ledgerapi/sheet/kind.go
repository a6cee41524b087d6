package sheet

import (
	"errors"
	"fmt"
	"slices"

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

// parseKind takes a row's cells in the columns kind and transfer, which only a statement has.
func (h header) parseKind(word, transfer string) (Kind, error) {
	switch kind := Kind(word); {
	case !h.statement:
		return Post, nil
	case !slices.Contains(kinds, kind):
		return "", fmt.Errorf("the kind %.40q is not post, transfer or capture", word)
	case kind == Post && transfer != "":
		return Transfer, nil
	default:
		return kind, nil
	}
}
