package ledger

import (
	"errors"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/client"
)

// mixedShop has nine posts, and the keys with the given prefixes as they were after four. It has been suspended first.
func mixedShop(t *testing.T, archived bool, prefixes ...string) *Ledger {
	l, ctx, k := hasty(newOneRange(t).kv), t.Context(), shop.keys()
	fill(t, l, 4)
	saved := map[string]string{}
	for _, prefix := range prefixes {
		for kv, err := range l.kv.All(ctx, client.Prefix(k.of(prefix)), client.ScanOptions{}) {
			check(t, err)
			saved[string(kv.Key)] = string(kv.Value)
		}
	}
	if fill(t, l, 9); archived {
		archiveAll(t, l)
	}
	check(t, errors.Join(l.Suspend(ctx, shop), l.Suspend(ctx, shop)))
	for _, prefix := range prefixes {
		check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(k.of(prefix)))))
	}
	if head, lost := saved[k.of(headKey)]; lost {
		saved[k.of(headKey)] = string(SuspendedHead([]byte(head)))
	}
	putKeys(t, l.kv, saved)
	return hasty(l.kv)
}

func wantNoPosts(t *testing.T, l *Ledger) {
	t.Helper()
	repeat, _ := nth(7)
	for _, p := range []Posting{repeat, {ID: "new", Amount: 1}} {
		if one, many := errorOf(l.Post(t.Context(), shop, p)), errorOf(l.PostAll(t.Context(), shop, []Posting{p})); !isDamage(one) || !isDamage(many) {
			t.Fatalf("%q got %v and %v", p.ID, one, many)
		}
	}
}

func TestAHeadFromAnEarlierMomentCatchesUpBeforeAnyPost(t *testing.T) {
	for _, archived := range []bool{false, true} {
		for _, lost := range [][]string{{}, {headKey}} {
			l := mixedShop(t, archived, lost...)
			wantNoPosts(t, l)
			wantStatement(t, l, Statement{Entries: 9, Balance: 45})
			fill(t, l, 11)
			wantEntries(t, l, 11)
		}
	}
}

func TestAnAccountThatDoesNotAddUpStaysSuspended(t *testing.T) {
	for _, lost := range [][]string{{liveIDs}, {liveEntries}, {headKey, liveEntries}} {
		l := mixedShop(t, false, lost...)
		_, err := l.Reconcile(t.Context(), shop)
		if wantNoPosts(t, l); !isDamage(err) {
			t.Fatalf("with %q gone back, got %v", lost, err)
		}
		// The error ends by saying how to go on. A new post then hides nothing.
		check(t, l.kv.Put(t.Context(), shop.keys().of(headKey), []byte(strings.Split(err.Error(), "'")[1])))
		check(t, l.kv.Put(t.Context(), shop.keys().of(checkedKey), []byte("1")))
		postEach(t, l, 1, "a", "b", "c", "d", "e")
		if _, err := l.Reconcile(t.Context(), shop); !isDamage(err) {
			t.Errorf("with %q gone back, and five more posts, got %v", lost, err)
		}
	}
}

func TestASuspensionLeavesNothingWhereThereIsNoAccount(t *testing.T) {
	l, ctx, head := New(newOneRange(t).kv), t.Context(), shop.keys().of(headKey)
	check(t, errors.Join(l.Suspend(ctx, shop), errorOf(l.Reconcile(ctx, shop))))
	wantError(t, errorOf(l.kv.Get(ctx, head)), client.ErrNotFound)
	for _, foreign := range []string{"12", "a b"} {
		check(t, errors.Join(l.kv.Put(ctx, head, []byte(foreign)), l.Suspend(ctx, shop)))
		if kv, err := l.kv.Get(ctx, head); err != nil || string(SuspendedHead(kv.Value)) != foreign {
			t.Errorf("%q became %v, %v", foreign, kv, err)
		}
	}
}
