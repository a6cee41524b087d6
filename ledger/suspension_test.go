package ledger

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
)

// takeBack runs later, suspends m, and puts its keys with the given prefixes back as they were before.
func takeBack(t *testing.T, l *Ledger, m Merchant, prefixes []string, later func()) {
	ctx, k, saved := t.Context(), m.keys(), map[string]string{}
	for _, prefix := range prefixes {
		for kv, err := range l.kv.All(ctx, client.Prefix(k.of(prefix)), client.ScanOptions{}) {
			check(t, err)
			saved[string(kv.Key)] = string(kv.Value)
		}
	}
	later()
	check(t, errors.Join(l.Suspend(ctx, m), l.Suspend(ctx, m)))
	for _, prefix := range prefixes {
		check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(k.of(prefix)))))
	}
	if head, lost := saved[k.of(headKey)]; lost {
		saved[k.of(headKey)] = string(SuspendedHead([]byte(head)))
	}
	putKeys(t, l.kv, saved)
}

// mixedShop has nine posts, and the keys with the given prefixes as they were after four.
func mixedShop(t *testing.T, archived bool, prefixes ...string) *Ledger {
	l := hasty(newOneRange(t).kv)
	fill(t, l, 4)
	takeBack(t, l, shop, prefixes, func() {
		if fill(t, l, 9); archived {
			archiveAll(t, l)
		}
	})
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

func TestHoldsSurviveWhicheverOfTheirOtherKeysGoBack(t *testing.T) {
	for _, lost := range [][]string{{headKey}, {headKey, dueHolds}, {headKey, dueHolds, fundsKey}, {fundsKey}, {openHolds}, {fundsKey, openHolds}} {
		for _, holdingBefore := range []bool{false, true} {
			s, ctx := newMarket(t), t.Context()
			l := s.ledger(nil)
			if holdingBefore {
				check(t, errorOf(l.Hold(ctx, buyer, order("old", 50))))
			}
			takeBack(t, l, buyer, lost, func() {
				check(t, errorOf(l.Hold(ctx, buyer, order("new", 900))))
				if holdingBefore {
					check(t, l.Void(ctx, buyer, "old"))
				}
			})
			check(t, errorOf(s.ledger(nil).Reconcile(ctx, buyer)))
			s.wantFunds(1000, 900)
			s.stopped.Add(int64(time.Hour))
			s.wantFunds(1000, 0)
		}
	}
}

func TestAnAccountThatHasLostBothKeysOfAHoldStaysSuspended(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	takeBack(t, l, buyer, []string{dueHolds, openHolds}, func() { check(t, errorOf(l.Hold(ctx, buyer, order("a", 600)))) })
	for range 2 {
		if _, err := l.Reconcile(ctx, buyer); !isDamage(err) {
			t.Fatalf("got %v", err)
		}
	}
	check(t, errors.Join(errorOf(l.kv.DeleteRange(ctx, client.Prefix(buyer.keys().of(fundsKey)))), errorOf(l.Reconcile(ctx, buyer))))
	s.wantFunds(1000, 0)
}

func TestAHoldThatHasEndedDoesNotPassForALostOne(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
	takeBack(t, l, buyer, []string{dueHolds, openHolds}, func() {
		check(t, errors.Join(l.Void(ctx, buyer, "a"), errorOf(l.Hold(ctx, buyer, order("b", 500)))))
	})
	for range 2 {
		if _, err := l.Reconcile(ctx, buyer); !isDamage(err) {
			t.Fatalf("got %v", err)
		}
	}
}

func TestAHoldThatHasEndedIsNotOpenedByItsOldKeys(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
	takeBack(t, l, buyer, []string{fundsKey, openHolds}, func() { check(t, l.Void(ctx, buyer, "a")) })
	check(t, errorOf(l.Reconcile(ctx, buyer)))
	s.wantFunds(1000, 0)
	wantError(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 100))), ErrHoldEnded)
}

func TestNoEntryIsDatedWithoutItsDaysMark(t *testing.T) {
	for _, dependsOnMark := range []bool{false, true} {
		s, ctx, dated := newMarket(t), t.Context(), Posting{ID: "dated", Amount: 1, Time: noonOf(monday - 9)}
		l := s.ledger(nil)
		takeBack(t, l, buyer, []string{dayMarks}, func() {
			if check(t, errorOf(l.runOnHead(ctx, buyer, buyer.keys().markDay(l.now())))); dependsOnMark {
				check(t, errorOf(l.Post(ctx, buyer, dated)))
			}
		})
		if _, err := l.Reconcile(ctx, buyer); isDamage(err) != dependsOnMark {
			t.Fatalf("got %v", err)
		} else if dependsOnMark {
			_, advice, _ := strings.Cut(err.Error(), ": set ")
			check(t, errors.Join(l.kv.Put(ctx, strings.Fields(advice)[0], []byte("0")), errorOf(l.Reconcile(ctx, buyer))))
		}
		check(t, errorOf(l.Post(ctx, buyer, dated)))
		for e, err := range l.DatedEntriesAfter(ctx, buyer, new(Bookmark), 2) {
			if err != nil || e.Date != monday {
				t.Errorf("got %+v, %v", e, err)
			}
		}
	}
}
