package ledger

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/ledger/testdata/format1"
)

// The earlier package never looks at a lease sequence, so deleting the IDs shows it all that a recovery would,
// until the command has upgraded the merchant.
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

func TestABoundaryPartsTheMerchantWhoseArchiveGoesOnFromIt(t *testing.T) {
	for boundary, want := range map[string]bool{
		"":                                 false,
		"east/{00000042":                   false,
		"east/{00000042}":                  false,
		"east/{00000042~":                  true,
		"east/{00000042~e/000000000007":    true,
		"east/{00000042~id/\xff":           true,
		"east/{00000042~id/a/{00000007~id": true,
		"east/{00000042~load/{00000042}":   false,
		"east/{42~":                        false,
	} {
		if m, parted := PartedAt(boundary); parted != want || parted && m != shop {
			t.Errorf("%q gave %v and %t", boundary, m, parted)
		}
	}
}

func TestOnlyAMerchantWithAnArchiveIsClosedToTheEarlierPackage(t *testing.T) {
	s := newOneRange(t)
	old := format1.New(s.kv)
	upgrade := func(want bool) {
		t.Helper()
		if got, err := New(s.kv).UpgradeIfArchived(t.Context(), shop); got != want || err != nil {
			t.Fatalf("got %t and %v", got, err)
		}
	}
	fillFormat1(t, old, 2)
	upgrade(false)
	fillFormat1(t, old, 3)
	_, err := old.Archive(t.Context(), oldShop, 1)
	check(t, err)
	upgrade(true)
	upgrade(false)
	if r, err := old.Post(t.Context(), oldShop, format1.Posting{ID: "new", Amount: 1}); err == nil {
		t.Errorf("the earlier package got %+v", r)
	}
	wantStatement(t, New(s.kv), Statement{Entries: 3, Balance: 6})
}

// The key group has gone back to before the first Archive, and so has no sign of it.
func TestAnArchiveThatItsKeyGroupHasForgottenClosesTheMerchant(t *testing.T) {
	s := newOneRange(t)
	old := format1.New(s.kv)
	fillFormat1(t, old, 3)
	_, err := old.Archive(t.Context(), oldShop, 1)
	check(t, err)
	_, err = s.kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of(archivedKey)))
	check(t, err)
	if upgraded, err := New(s.kv).UpgradeIfArchived(t.Context(), shop); !upgraded || err != nil {
		t.Errorf("got %t and %v", upgraded, err)
	}
	if r, err := old.Post(t.Context(), oldShop, format1.Posting{ID: "new", Amount: 1}); err == nil {
		t.Errorf("the earlier package got %+v", r)
	}
}
