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

// isStatement reports whether columns are those of one of our statements. In any other file, "kind" could mean anything.
func isStatement(names []string) bool {
	has := func(name string) bool { return slices.Contains(names, name) }
	return has("kind") && has("transfer") || (has("seq") || has("kind") && has("time") && has("currency") && has("data")) && has("date") && has("balance")
}

var errNoKinds = errors.New("this statement has no column kind, so it does not tell legs from posts: export it again with this release, or remove the column seq if every row is a plain post")

func parseKind(cell string) (Kind, error) {
	if kind := Kind(cell); kind == Post || kind == Transfer || kind == Capture {
		return kind, nil
	}
	return "", fmt.Errorf("the kind %.40q is not post, transfer or capture", cell)
}
