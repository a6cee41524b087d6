package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// Every call here is one that a certificate for the ledger may make.
func FuzzNoCallsBreakAStoredFloorOrUnbalanceStrictBooks(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		w, other, _ := newBooks(t, whole)
		r, ctx, strict := rand.New(rand.NewPCG(seed, 0)), t.Context(), seed%2 == 0
		floor := -10 * r.Int64N(4)
		check(t, errors.Join(errorOf(w.books.SetBooks(ctx, BooksSettings{Strict: &strict})), errorOf(w.books.OpenWithFloor(ctx, shop, "EUR", floor))))
		w.twice = r.IntN(2) == 0
		for step, before := 0, (Account{}); step < 150; step++ {
			var answer string
			switch r.IntN(15) {
			case 0:
				answer = show(w.books.Freeze(ctx, shop))
			case 1, 2:
				answer = show(w.books.Unfreeze(ctx, shop))
			case 3:
				answer = show(w.books.OpenWithFloor(ctx, shop, "EUR", floor-1))
			default:
				answer = randomCall(r, shop, other)(ctx, w)
			}
			a, err := w.books.Account(ctx, shop)
			b, otherErr := w.books.Balance(ctx, other)
			check(t, errors.Join(err, otherErr, w.server.l.Wait(ctx)))
			if *a.Floor != floor || a.Available() < floor || strict && a.Balance+b != 0 || before.Frozen && a.Available() < before.Available() {
				t.Fatalf("call %d got %s, and left %+v after %+v, with %d in the other account", step, answer, a, before, b)
			}
			before = a
		}
	})
}

func TestAStoredFloorBindsEachKindOfDebitAndNoCredit(t *testing.T) {
	for _, support := range []api.LedgerSupport{typed, whole} {
		w, payee, _ := newBooks(t, support)
		l, ctx := w.books, t.Context()
		check(t, errors.Join(errorOf(l.Post(ctx, shop, Posting{ID: "sale", Amount: 100})), errorOf(l.Hold(ctx, shop, Hold{ID: "early", Amount: 30, For: time.Hour}))))
		wantError(t, errorOf(l.OpenWithFloor(ctx, shop, "USD", 1000)), ErrCurrency)
		check(t, errorOf(l.OpenWithFloor(ctx, shop, "EUR", 50)))
		loose := new(int64(math.MinInt64))
		wantError(t, errorOf(l.Post(ctx, shop, Posting{ID: "p", Amount: -21, Floor: loose})), ErrDeclined)
		wantError(t, errorOf(l.Post(ctx, shop, Posting{ID: "tight", Amount: -1, Floor: new(int64(70))})), ErrDeclined)
		wantError(t, errorOf(l.Transfer(ctx, paying("t", payee, 21, 0))), ErrDeclined)
		wantError(t, errorOf(l.Hold(ctx, shop, Hold{ID: "h", Amount: 21, For: time.Hour})), ErrDeclined)
		check(t, errors.Join(errorOf(l.Transfer(ctx, paying("all", payee, 20, 0))), errorOf(l.OpenWithFloor(ctx, shop, "EUR", 500))))
		check(t, errors.Join(errorOf(l.Transfer(ctx, paying("credit", payee, -1, 0))), errorOf(l.Capture(ctx, shop, "early", paying("c", payee, 30, 0)))))
		wantError(t, errorOf(l.OpenWithFloor(ctx, shop, "EUR", 499)), ErrInvalid)
		if a, err := l.LowerFloor(ctx, shop, math.MinInt64); err != nil || a != (Account{Currency: "EUR", Balance: 51, Entries: 4}) {
			t.Errorf("without its floor, the account is %+v: %v", a, err)
		}
	}
}

func TestAFrozenAccountRefusesDebitsUntilItIsUnfrozen(t *testing.T) {
	for _, support := range []api.LedgerSupport{typed, whole} {
		w, payee, _ := newBooks(t, support)
		l, ctx := w.books, t.Context()
		debits := func(id string) []error {
			return []error{
				errorOf(l.Post(ctx, shop, Posting{ID: "p" + id, Amount: -1})), errorOf(l.Transfer(ctx, paying("t"+id, payee, 1, 0))),
				errorOf(l.Hold(ctx, shop, Hold{ID: id, Amount: 1, For: time.Hour})), errorOf(l.Capture(ctx, shop, "for "+id, paying("c"+id, payee, 1, 0))),
			}
		}
		for _, id := range []string{"for old", "for new"} {
			check(t, errorOf(l.Hold(ctx, shop, Hold{ID: id, Amount: 1, For: time.Hour})))
		}
		check(t, errors.Join(append(debits("old"), errorOf(l.Freeze(ctx, shop)), errorOf(l.Freeze(ctx, shop)))...))
		for _, err := range debits("new") {
			wantError(t, err, ErrFrozen)
		}
		check(t, errors.Join(append(debits("old"), errorOf(l.Transfer(ctx, paying("credit", payee, -1, 0))), l.Void(ctx, shop, "old"))...))
		check(t, errorOf(l.Unfreeze(ctx, shop)))
		check(t, errors.Join(append(debits("new"), errorOf(l.Freeze(ctx, shop)))...))
		// This is a copy of that Unfreeze, which has been held up.
		if reply, err := l.callRules(ctx, shop, &api.RulesCall{Turn: 2}); err != nil || !reply.Account.Frozen {
			t.Errorf("a late copy has left %v: %v", reply, err)
		}
		wantError(t, errorOf(l.Freeze(ctx, Merchant{"east", 404})), ErrNoAccount)
	}
}

func TestALostLegIsPostedDespiteItsAccountsRules(t *testing.T) {
	w, payee, _ := newBooks(t, typed)
	l, ctx, transfer := w.books, t.Context(), paying("t", payee, 30, 0)
	check(t, errors.Join(errorOf(l.Transfer(ctx, transfer)), errorOf(w.kv.DeleteRange(ctx, client.Prefix(shop.String())))))
	check(t, errors.Join(errorOf(l.OpenWithFloor(ctx, shop, "EUR", 0)), errorOf(l.Freeze(ctx, shop)), errorOf(l.Transfer(ctx, transfer))))
	wantBalanceAt(t, l, shop, LastDate, -30)
}

func TestStrictBooksRefuseOnlyNewPlainPosts(t *testing.T) {
	for _, support := range []api.LedgerSupport{typed, whole} {
		w, payee, _ := newBooks(t, support)
		l, ctx := w.books, t.Context()
		post := func(m Merchant, n int) error { return errorOf(l.Post(ctx, m, Posting{ID: fmt.Sprint(n), Amount: 5})) }
		check(t, errors.Join(post(shop, 1), errorOf(l.SetBooks(ctx, BooksSettings{Strict: new(true)})), errorOf(l.SetBooks(ctx, BooksSettings{Zone: new("UTC")}))))
		wantError(t, post(shop, 2), ErrInvalid)
		wantError(t, post(Merchant{"esat", 101}, 2), ErrNoAccount)
		check(t, errors.Join(post(shop, 1), errorOf(l.Hold(ctx, shop, Hold{ID: "h", Amount: 1, For: time.Hour})), errorOf(l.Capture(ctx, shop, "h", paying("c", payee, 1, 0)))))
		check(t, errors.Join(errorOf(l.SetBooks(ctx, BooksSettings{Strict: new(false)})), post(shop, 2)))
	}
}
