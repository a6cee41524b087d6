package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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
	// A real restore keeps revisions, so the ends of holds that have survived are later than funds that have not.
	for kv, err := range l.kv.All(ctx, client.Prefix(k.of(liveIDs+holdEndID(""))), client.ScanOptions{}) {
		if check(t, err); slices.Contains(prefixes, fundsKey) {
			check(t, l.kv.Put(ctx, string(kv.Key), kv.Value))
		}
	}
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
		if kv, err := l.kv.Get(ctx, head); err != nil || string(kv.Value) != foreign {
			t.Errorf("%q became %v, %v", foreign, kv, err)
		}
		check(t, l.kv.Put(ctx, head, SuspendedHead([]byte(foreign))))
		_, _ = l.Reconcile(ctx, shop)
		if kv, err := l.kv.Get(ctx, head); err != nil || string(kv.Value) != foreign {
			t.Errorf("%q was restored as %v, %v", foreign, kv, err)
		}
	}
}

func TestAHeadOfFormat1CatchesUpBeforeAnyPost(t *testing.T) {
	for _, converted := range []bool{false, true} {
		for _, archived := range []int64{0, 3} {
			for _, lost := range []string{headKey, seqKey} {
				l := hasty(newOneRange(t).kv)
				fillFormat1(t, l.kv, 4)
				takeBack(t, l, shop, []string{lost}, func() {
					check(t, errorOf(l.kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of("")))))
					if putKeys(t, l.kv, format1Keys(8, archived)); converted {
						check(t, l.upgrade(t.Context(), shop))
					}
				})
				wantNoPosts(t, l)
				wantStatement(t, l, Statement{Entries: 8, Balance: 36})
				fill(t, l, 10)
				archiveAll(t, l)
				wantStatement(t, l, Statement{Entries: 10, Balance: 55})
			}
		}
	}
}

func TestAnAccountOfFormat1ThatDoesNotAddUpStaysSuspended(t *testing.T) {
	for _, lost := range []string{liveEntries, liveIDs} {
		l := hasty(newOneRange(t).kv)
		takeBack(t, l, shop, []string{lost}, func() { fillFormat1(t, l.kv, 8) })
		if _, err := l.Reconcile(t.Context(), shop); !isDamage(err) {
			t.Errorf("with %q released, got %v", lost, err)
		}
		wantNoPosts(t, l)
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

// wantSuspendedFor reconciles the buyer twice, and then follows the error's advice.
func (s market) wantSuspendedFor(hold string) {
	s.t.Helper()
	_, err := s.ledger(nil).Reconcile(s.t.Context(), buyer)
	if key := buyer.keys().of(fundsKey); err != nil && strings.Contains(err.Error(), "delete "+key) {
		check(s.t, errorOf(s.kv.Do(s.t.Context(), client.Batch{Then: []client.Op{client.Delete(key)}})))
	}
	for range 2 {
		if _, err = s.ledger(nil).Reconcile(s.t.Context(), buyer); !isDamage(err) || !strings.Contains(err.Error(), strconv.Quote(hold)) {
			s.t.Fatalf("got %v", err)
		}
	}
	check(s.t, s.kv.Put(s.t.Context(), buyer.keys().of(headKey), []byte(strings.Split(err.Error(), "'")[1])))
}

func TestAnAccountThatHasLostBothKeysOfAHoldStaysSuspended(t *testing.T) {
	for _, lost := range [][]string{{dueHolds, openHolds}, {dueHolds, fundsKey, openHolds}, {headKey, dueHolds, fundsKey, openHolds}} {
		for _, story := range []string{"first hold", "an ended hold takes its place", "archived"} {
			t.Run(fmt.Sprint(lost, story), func(t *testing.T) {
				s, ctx := newMarket(t), t.Context()
				l := s.ledger(nil)
				check(t, errorOf(l.Post(ctx, buyer, Posting{ID: "second"})))
				if story != "first hold" {
					check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
				}
				takeBack(t, l, buyer, lost, func() {
					if story != "first hold" {
						check(t, l.Void(ctx, buyer, "a"))
					}
					if check(t, errorOf(l.Hold(ctx, buyer, order("b", 600)))); story == "archived" {
						check(t, errorOf(l.Archive(ctx, buyer, 1)))
					}
				})
				s.wantSuspendedFor("b")
				s.wantFunds(1000, 0) // The advice opens no hold that has ended.
			})
		}
	}
}

func TestOnlyADeclineWithNoNoteIsTakenForALostHold(t *testing.T) {
	s, ctx, k := newMarket(t), t.Context(), buyer.keys()
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("open", 600))), errorOf(l.Hold(ctx, buyer, order("captured", 100)))))
	check(t, errorOf(l.Capture(ctx, buyer, "captured", payment("c", 100))))
	wantError(t, errorOf(l.Hold(ctx, buyer, order("declined", 600))), ErrDeclined)
	wantError(t, errorOf(l.Hold(ctx, buyer, Hold{ID: "huge", Amount: math.MaxInt64, For: time.Hour})), errOverflow)
	for range 2 {
		check(t, errors.Join(l.Suspend(ctx, buyer), errorOf(l.Reconcile(ctx, buyer)), errorOf(l.Archive(ctx, buyer, 1))))
	}
	// This is all that release 0.3 stored.
	check(t, errorOf(s.kv.Do(ctx, client.Batch{Then: []client.Op{
		client.Put(k.id(liveIDs, holdAnswerID("old")), declined.record(holdDigest(600, holdDeclined))), client.Add(k.of(refusedKey), 1),
	}})))
	check(t, l.Suspend(ctx, buyer))
	s.wantSuspendedFor("old")
	s.wantFunds(900, 600)
}

func TestAHoldThatHasLostItsFirstAnswerIsNotPlacedAgain(t *testing.T) {
	answers := liveIDs + holdAnswerID("")
	for _, lost := range [][]string{{answers}, {answers, refusedKey}} {
		s, ctx := newMarket(t), t.Context()
		l := s.ledger(nil)
		takeBack(t, l, buyer, lost, func() { check(t, errorOf(l.Hold(ctx, buyer, order("a", 300)))) })
		check(t, errorOf(l.Reconcile(ctx, buyer)))
		if got, err := l.Hold(ctx, buyer, order("a", 300)); err != nil || !got.Repeat || got.State != HoldOpen {
			t.Errorf("got %+v, %v", got, err)
		}
		s.wantFunds(1000, 300)
	}
}

func TestARepeatedCaptureEndsAHoldThatHasComeBack(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 300))))
	takeBack(t, l, buyer, []string{openHolds, liveIDs + holdEndID(""), refusedKey}, func() {
		check(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 200))))
		check(t, errorOf(s.kv.Do(ctx, client.Batch{Then: buyer.keys().deleteHold(storedHold{id: "a", expires: noonOf(monday).Add(time.Minute).UnixMilli()})})))
	})
	check(t, errors.Join(errorOf(l.Reconcile(ctx, buyer)), errorOf(l.Capture(ctx, buyer, "a", payment("c", 200)))))
	s.wantFunds(800, 0)
	wantError(t, errorOf(l.Capture(ctx, buyer, "a", payment("again", 200))), ErrHoldEnded)
	s.wantBalances(800, 170, 30)
}

func TestNoCallEndsAHoldOfASuspendedAccount(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 300))))
	takeBack(t, l, buyer, []string{dueHolds, openHolds}, func() { check(t, l.Void(ctx, buyer, "a")) })
	for range 2 { // The hold that has come back expires in between.
		for i, err := range []error{
			l.Void(ctx, buyer, "a"), errorOf(l.Capture(ctx, buyer, "a", payment("c", 200))),
			errorOf(l.Hold(ctx, buyer, order("b", 1))), errorOf(l.Close(ctx, buyer)), errorOf(l.Account(ctx, buyer)),
		} {
			if !isDamage(err) {
				t.Errorf("call %d got %v", i, err)
			}
		}
		s.stopped.Add(int64(time.Hour))
	}
	check(t, errors.Join(errorOf(l.Reconcile(ctx, buyer)), l.Void(ctx, buyer, "a")))
	s.wantFunds(1000, 0)
}

func TestFundsFromABackupKeepNoAccountSuspended(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
	takeBack(t, l, buyer, []string{fundsKey}, func() { check(t, l.Void(ctx, buyer, "a")) })
	check(t, errorOf(l.Reconcile(ctx, buyer)))
	s.wantFunds(1000, 0)
}

// beforeEachRequest runs a story once for each request that its ledger makes, and lets it interrupt that one.
func beforeEachRequest(t *testing.T, story func(s market, interrupted func(by func()) *Ledger)) {
	for n, reached := int64(1), true; reached; n++ {
		var sent atomic.Int64
		s := newMarket(t)
		story(s, func(by func()) *Ledger {
			return s.ledger(func(*api.Request) {
				if sent.Add(1) == n {
					by()
				}
			})
		})
		reached = sent.Load() >= n
	}
}

func TestAReconcileThatIsOvertakenHarmsNoLiveAccount(t *testing.T) {
	beforeEachRequest(t, func(s market, interrupted func(func()) *Ledger) {
		l, ctx := s.ledger(nil), t.Context()
		check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
		takeBack(t, l, buyer, []string{dayMarks, fundsKey}, func() { check(t, errorOf(l.runOnHead(ctx, buyer, buyer.keys().markDay(l.now())))) })
		dated := func(id string) error {
			return errorOf(l.Post(ctx, buyer, Posting{ID: id, Amount: 1, Time: noonOf(monday - 9)}))
		}
		overtake := func() {
			if err := errors.Join(errorOf(l.Reconcile(ctx, buyer)), dated("first")); err != nil {
				t.Error(err)
			}
		}
		check(t, errorOf(interrupted(overtake).Reconcile(ctx, buyer)))
		overtake()
		check(t, dated("second"))
		s.wantFunds(1002, 600)
		if got := s.datesOfBuyer(); !slices.Equal(got, []Date{monday, monday, monday}) {
			t.Fatalf("the dates are %v", got)
		}
	})
}

func TestAReconcileBesideAnotherMissesNoLostHold(t *testing.T) {
	beforeEachRequest(t, func(s market, interrupted func(func()) *Ledger) {
		l, ctx := s.ledger(nil), t.Context()
		check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
		takeBack(t, l, buyer, []string{dueHolds, openHolds}, func() {
			check(t, errors.Join(l.Void(ctx, buyer, "a"), errorOf(l.Hold(ctx, buyer, order("b", 500)))))
		})
		_, _ = interrupted(func() { _, _ = l.Reconcile(ctx, buyer) }).Reconcile(ctx, buyer)
		s.wantSuspendedFor("b")
	})
}

// datesOfBuyer returns the date of each of the buyer's entries.
func (s market) datesOfBuyer() (dates []Date) {
	for e, err := range s.ledger(nil).DatedEntriesAfter(s.t.Context(), buyer, new(Bookmark), maxSeq) {
		check(s.t, err)
		dates = append(dates, e.Date)
	}
	return dates
}

func TestACloseThatWentBackWithTheHeadCanBeRepeated(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	takeBack(t, l, buyer, []string{headKey}, func() {
		check(t, errors.Join(errorOf(l.Post(ctx, buyer, payout("all", 1000))), errorOf(l.Close(ctx, buyer))))
	})
	check(t, errors.Join(errorOf(l.Reconcile(ctx, buyer)), errorOf(l.Close(ctx, buyer))))
	wantError(t, errorOf(l.Post(ctx, buyer, Posting{ID: "late", Amount: 1})), ErrClosed)
}

func TestNoTrialBalanceLeavesOutASuspendedAccount(t *testing.T) {
	l := newMarket(t).ledger(nil)
	check(t, l.Suspend(t.Context(), buyer))
	if _, err := l.readHeads(t.Context(), ""); !isDamage(err) || !strings.Contains(err.Error(), buyer.String()) {
		t.Errorf("got %v", err)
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

func TestFundsThatAreTheOnlyTraceOfAHoldKeepItsAccountSuspended(t *testing.T) {
	s, ctx, key := newMarket(t), t.Context(), buyer.keys().of(fundsKey)
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("old", 50))), l.Void(ctx, buyer, "old")))
	takeBack(t, l, buyer, []string{dueHolds, openHolds, liveIDs + holdAnswerID(""), refusedKey}, func() {
		check(t, errorOf(l.Hold(ctx, buyer, order("a", 300))))
	})
	for range 2 {
		if _, err := l.Reconcile(ctx, buyer); !isDamage(err) || !strings.Contains(err.Error(), "delete "+key) {
			t.Fatalf("got %v", err)
		}
	}
	check(t, errorOf(s.kv.Do(ctx, client.Batch{Then: []client.Op{client.Delete(key)}})))
	check(t, errors.Join(errorOf(l.Reconcile(ctx, buyer)), errorOf(l.Hold(ctx, buyer, order("a", 300)))))
	s.wantFunds(1000, 300)
}

func TestAHoldThatHasOnlyItsEndIsNotPlacedAgain(t *testing.T) {
	for _, end := range []HoldState{HoldVoided, HoldCaptured, HoldExpired} {
		s, ctx := newMarket(t), t.Context()
		l := s.ledger(nil)
		takeBack(t, l, buyer, []string{liveIDs + holdAnswerID(""), refusedKey}, func() {
			switch check(t, errorOf(l.Hold(ctx, buyer, order("a", 300)))); end {
			case HoldVoided:
				check(t, l.Void(ctx, buyer, "a"))
			case HoldCaptured:
				check(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 200))))
			default:
				s.stopped.Add(int64(time.Hour))
				s.wantFunds(1000, 0)
			}
		})
		check(t, errorOf(l.Reconcile(ctx, buyer)))
		if got, err := l.Hold(ctx, buyer, order("a", 300)); err != nil || !got.Repeat || got.State != end {
			t.Errorf("a hold that was %s got %+v, %v", end, got, err)
		}
		wantError(t, errorOf(l.Capture(ctx, buyer, "a", payment("again", 200))), ErrHoldEnded)
	}
}

func TestAnAccountWhoseHoldsAreInDoubtIsOfferedNoHead(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 300))))
	takeBack(t, l, buyer, []string{liveEntries}, func() { check(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 200)))) })
	if _, err := l.Reconcile(ctx, buyer); !isDamage(err) || strings.Contains(err.Error(), buyer.keys().of(headKey)) || !strings.Contains(err.Error(), "new account") {
		t.Fatalf("got %v", err)
	}
	if err := errorOf(l.Capture(ctx, buyer, "a", payment("again", 200))); !isDamage(err) {
		t.Errorf("another capture got %v", err)
	}
	_, bug := l.readHeads(ctx, "")
	if bug != nil && !isDamage(bug) {
		t.Fatal(bug)
	}
	known.Failure(t, "suspended-for-good", bug)
}

func TestACaptureThatHasLeftOnlyTheEndOfItsHoldIsPostedAgain(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 300))))
	takeBack(t, l, buyer, []string{headKey, liveEntries, fundsKey, liveIDs + "c", refusedKey}, func() {
		check(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 200))))
	})
	check(t, errorOf(l.Reconcile(ctx, buyer)))
	_, bug := l.Capture(ctx, buyer, "a", payment("c", 200))
	if bug != nil {
		torn, err := l.TornTransfers(ctx)
		if err != nil || len(torn) != 1 || !isDamage(bug) {
			t.Fatalf("the repeat got %v, and the torn transfers are %v, %v", bug, torn, err)
		}
		check(t, errorOf(l.Post(ctx, buyer, Posting{ID: SettlingID + torn[0].Name, Amount: -200})))
	}
	if torn, err := l.TornTransfers(ctx); err != nil || len(torn) > 0 {
		t.Errorf("the torn transfers are %v, %v", torn, err)
	}
	s.wantBalances(800, 170, 30)
	known.Failure(t, "capture-outlived-by-its-note", bug)
}
