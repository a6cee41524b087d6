package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/ledger"
)

func TestAnAccountInsideAMergedSpanIsSuspended(t *testing.T) {
	var heads []keys.Span
	for _, account := range []string{"east/{00000001}", "east/{00000002}", "east/{00000003}"} {
		heads = append(heads, keys.Span{Start: []byte(account + "/balance"), End: []byte(account + "/currency")})
	}
	suspends := func(number uint32, lost ...keys.Span) bool {
		return slices.Contains(accountsPartedBy(keys.NewSet(lost...), nil).merchants, ledger.Merchant{Region: "east", Number: number})
	}
	merged := keys.Span{Start: heads[0].Start, End: heads[2].End} // This is what release 0.3 makes of a long list.
	if !suspends(2, heads...) || !suspends(1, merged) || !suspends(3, merged) {
		t.Error("an account in which a span ends is not suspended")
	}
	var bug error
	if !suspends(2, merged) {
		bug = errors.New("an account that has lost only its head passes for wholly lost")
	}
	known.Failure(t, "merged-lost-spans", bug)
}

func TestARepeatReconcilesTheAccountsThatAnInterruptedCommandHasFilled(t *testing.T) {
	filled := keys.Span{Start: []byte("east/{00000001}/e/1"), End: []byte("east/{00000001}/e/2")}
	left := keys.Span{Start: []byte("east/{00000002}/e/1"), End: []byte("east/{00000002}/e/2")}
	first, repeat := accountsPartedBy(keys.NewSet(filled, left), nil), accountsPartedBy(keys.NewSet(left), nil)
	if !strings.Contains(first.afterRepeat(), "reconcile --all") || !slices.Contains(repeat.merchants, first.merchants[1]) {
		t.Errorf("the first run advises %q, and the repeat reconciles %v", first.afterRepeat(), repeat.merchants)
	}
	var bug error
	if !slices.Contains(repeat.merchants, first.merchants[0]) {
		bug = errors.New("the account that was filled stays suspended")
	}
	known.Failure(t, "interrupted-lost-restore", bug)
}
