package ledger

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/client"
)

func wantAccount(t *testing.T, l *Ledger, m Merchant, want Account) {
	t.Helper()
	if got, err := l.Account(t.Context(), m); err != nil || got != want {
		t.Fatalf("%s is %+v, %v, want %+v", m.Name(), got, err, want)
	}
}

// errorOf drops a call's result.
func errorOf[T any](_ T, err error) error { return err }

func TestOpeningGivesAnAccountOneCurrencyForGood(t *testing.T) {
	s, ctx := newOneRange(t), t.Context()
	l, fresh := New(s.kv), Merchant{Region: "west", Number: 1}
	wantError(t, errorOf(l.Account(ctx, fresh)), ErrNoAccount)
	wantError(t, errorOf(l.Close(ctx, fresh)), ErrNoAccount)
	wantError(t, errorOf(l.Open(ctx, fresh, "euro")), ErrInvalid)

	fillFormat1(t, s.kv, 3)
	wantAccount(t, l, shop, Account{Balance: 6, Entries: 3})
	for _, m := range []Merchant{fresh, shop, fresh, shop} {
		check(t, errorOf(l.Open(ctx, m, "EUR")))
		wantError(t, errorOf(l.Open(ctx, m, "USD")), ErrCurrency)
	}
	wantAccount(t, l, fresh, Account{Currency: "EUR"})
	wantAccount(t, l, shop, Account{Currency: "EUR", Balance: 6, Entries: 3})
	wantEntriesAfter(t, l, 3, 3)
	check(t, l.Wait(ctx))
}

func TestAClosedAccountTakesNothingNewAndKeepsEveryAnswer(t *testing.T) {
	s, ctx := newOneRange(t), t.Context()
	l, posts := hasty(s.kv), []Posting{{ID: "in", Amount: 5}, payout("too much", 6), payout("out", 5)}
	check(t, errorOf(l.PostAll(ctx, shop, posts[:2])))
	wantError(t, errorOf(l.Close(ctx, shop)), ErrNotEmpty)
	check(t, errorOf(l.PostAll(ctx, shop, posts)))

	for range 2 {
		check(t, errorOf(l.Close(ctx, shop)))
		for _, p := range []Posting{{ID: "new", Amount: 1}, {ID: "nothing"}, payout("declined", 1)} {
			wantError(t, errorOf(l.Post(ctx, shop, p)), ErrClosed)
			wantError(t, errorOf(l.PostAll(ctx, shop, []Posting{posts[0], p})), ErrClosed)
		}
		wantError(t, errorOf(l.Open(ctx, shop, "EUR")), ErrClosed)
		want := []Answer{{Receipt: Receipt{1, 5, true}}, {Err: ErrDeclined}, {Receipt: Receipt{2, 0, true}}}
		if got, err := l.PostAll(ctx, shop, posts); err != nil || !slices.Equal(got, want) {
			t.Errorf("repeats got %v, %v", got, err)
		}
		wantAccount(t, l, shop, Account{Closed: true, Entries: 2})
		wantStatement(t, l, Statement{Entries: 2})
		archiveAll(t, l)
	}
	// Each of 0.2's posts has this operation, with a larger number.
	wantError(t, errorOf(s.kv.Do(ctx, client.Batch{Then: []client.Op{shop.keys().head().field(writtenField).Add(1)}})), client.ErrOverflow)
}

func TestMerchantsFindsEachAccountOnceAndNothingElse(t *testing.T) {
	s, ctx := newOneRange(t), t.Context()
	l := hasty(s.kv)
	postEach(t, l, 1, "x/{00000007}/balance")
	check(t, errorOf(l.PostAll(ctx, shop, firstPosts(1000))))
	check(t, errorOf(l.Archive(ctx, shop, 400)))
	want := []Merchant{{"east", 0}, shop, {"east/{00000042~inside", 42}}
	for number := range uint32(200) {
		want = append(want, Merchant{"west/EUR", number})
	}
	for _, m := range want {
		check(t, errorOf(l.Open(ctx, m, "EUR")))
	}
	putKeys(t, s.kv, map[string]string{"east/{00000041}/logo": "", "east/{00000042}/avatar": "", "greeting": ""})

	for i, merchants := range []func(func(Merchant, error) bool){
		l.Merchants(ctx, ""), l.MerchantsAfter(ctx, "", want[0]), l.MerchantsAfter(ctx, "", shop), l.MerchantsAfter(ctx, "west/", shop),
	} {
		var got []Merchant
		for m, err := range merchants {
			check(t, err)
			got = append(got, m)
		}
		if !slices.Equal(got, want[i:]) {
			t.Errorf("listing %d: got %v", i, got)
		}
	}
}
