package ledger

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/ledger/testdata/format1"
)

// The earlier package never looks at a lease sequence, so deleting the IDs shows it all that a recovery would.
func TestTheEarlierPackagePostsNothingTwiceAfterItsArchiveHasLostIDs(t *testing.T) {
	s := newOneRange(t)
	old := format1.New(s.kv)
	fillFormat1(t, old, 3)
	_, err := old.Archive(t.Context(), oldShop, 1)
	check(t, err)
	_, err = s.kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of(archiveIDs)))
	check(t, err)

	var twice error
	first, _ := nth(1)
	if r, err := old.Post(t.Context(), oldShop, oldPosting(first)); err == nil && !r.Repeat {
		twice = fmt.Errorf("the repeat made entry %d", r.Seq)
	}
	known.Failure(t, "earlier-ledger-unchecked", twice)
}
