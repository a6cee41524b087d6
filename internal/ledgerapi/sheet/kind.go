package sheet

import (
	"errors"
	"fmt"
	"regexp"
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

// kindSign is what one row shows of its kind.
type kindSign int

const (
	noSign kindSign = iota
	saysPost
	saysTransfer
	saysCapture
	// saysOther is a word that no statement has.
	saysOther
	// A transfer's name marks a leg in any file.
	namesTransfer
	namesCapture
)

var (
	kindWords    = map[Kind]kindSign{"": noSign, Post: saysPost, Transfer: saysTransfer, Capture: saysCapture}
	transferName = regexp.MustCompile(`^'?[0-9a-f]{32}$`)
)

// parseKind takes a row's cells in the columns kind and transfer.
func (h header) parseKind(kind, transfer string) (kindSign, error) {
	switch sign, known := kindWords[Kind(kind)]; {
	case h.statement && sign == noSign:
		return 0, fmt.Errorf("the kind %.40q is not post, transfer or capture", kind)
	case sign == saysCapture && transferName.MatchString(transfer):
		return namesCapture, nil
	case transferName.MatchString(transfer):
		return namesTransfer, nil
	case !known:
		return saysOther, nil
	default:
		return sign, nil
	}
}

// kindColumn tells a statement that has lost its other columns from a bank's file, whose kinds may include "transfer" too.
type kindColumn struct{ hasPost, hasOther bool }

func (c *kindColumn) add(sign kindSign) {
	c.hasPost, c.hasOther = c.hasPost || sign == saysPost, c.hasOther || sign == saysOther
}

// kindOf follows the add of every row.
func (c *kindColumn) kindOf(sign kindSign) Kind {
	switch ours := c.hasPost || !c.hasOther; {
	case sign == namesCapture, ours && sign == saysCapture:
		return Capture
	case sign == namesTransfer, ours && sign == saysTransfer:
		return Transfer
	}
	return Post
}
