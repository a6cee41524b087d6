package node

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

func TestAGoProgramKeepsBooksWithNoRightToKeys(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	dial := func(who holder) *client.Client {
		kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: who.Dialing()}))
		t.Cleanup(func() { must(t, kv.Close()) })
		return kv
	}
	kv := dial(s.issue("checkout", certs.Client, auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"}, auth.Grant{Right: auth.LedgerRead, Prefix: "west/"}))
	books, operator := ledger.New(kv), ledger.New(dial(s.admin))
	shop, buyer, far := ledger.Merchant{Region: "east", Number: 1}, ledger.Merchant{Region: "east", Number: 2}, ledger.Merchant{Region: "west", Number: 3}
	payment := func(id string, to ledger.Merchant) ledger.Transfer {
		return ledger.Transfer{ID: id, Legs: []ledger.Leg{{Merchant: buyer, Amount: -10, Floor: new(int64(0))}, {Merchant: to, Amount: 10}}}
	}
	expect := func(what string, got, want any) {
		t.Helper()
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	fails := func(what string, err, want error) {
		t.Helper()
		if !errors.Is(err, want) || errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
	}

	fails("a transfer between accounts that are not open", second(books.Transfer(ctx, payment("t1", shop))), ledger.ErrNoAccount)
	value(books.Open(ctx, shop, "EUR"))
	value(books.Open(ctx, buyer, "EUR"))
	value(operator.Open(ctx, far, "EUR"))
	fails("a transfer from an empty account", second(books.Transfer(ctx, payment("t0", shop))), ledger.ErrDeclined)
	value(books.PostAll(ctx, buyer, []ledger.Posting{{ID: "p1", Amount: 20}, {ID: "p2\xff", Amount: 30}}))
	expect("a transfer", value(books.Transfer(ctx, payment("t1", shop))), []ledger.Receipt{{Seq: 3, Balance: 40}, {Seq: 1, Balance: 10}})
	value(books.Hold(ctx, buyer, ledger.Hold{ID: "h1", Amount: 15, For: time.Hour}))
	value(books.Capture(ctx, buyer, "h1", payment("t2", shop)))
	fails("a void after a capture", books.Void(ctx, buyer, "h1"), ledger.ErrHoldEnded)
	fails("closing an account that has money", second(books.Close(ctx, shop)), ledger.ErrNotEmpty)

	value(operator.Archive(ctx, buyer, 1))
	expect("the repeat of an archived post", value(books.Post(ctx, buyer, ledger.Posting{ID: "p1", Amount: 20})), ledger.Receipt{Seq: 1, Balance: 20, Repeat: true})
	expect("a post after archiving", value(books.Post(ctx, buyer, ledger.Posting{ID: "p3", Amount: 1})), ledger.Receipt{Seq: 5, Balance: 31})
	expect("the account", value(books.Account(ctx, buyer)), ledger.Account{Currency: "EUR", Balance: 31, Entries: 5})
	expect("a lookup", value(books.Lookup(ctx, buyer, "p2\xff")), value(operator.Lookup(ctx, buyer, "p2\xff")))
	expect("a list", value(books.List(ctx, buyer, 10)), value(operator.List(ctx, buyer, 10)))
	value(books.Transfer(ctx, ledger.Transfer{ID: "t4", Data: []byte("a note"), Legs: payment("", shop).Legs}))
	for _, m := range []ledger.Merchant{buyer, shop} {
		whole := value(books.List(ctx, m, 10))
		for i := range whole {
			whole[i].Data = nil
		}
		expect("a list without data", value(books.ListWithoutData(ctx, m, 10)), whole)
	}
	var ours, theirs ledger.Bookmark
	for l, mark := range map[*ledger.Ledger]*ledger.Bookmark{books: &ours, operator: &theirs} {
		for _, err := range l.EntriesAfter(ctx, buyer, mark, math.MaxInt64) {
			must(t, err)
		}
	}
	expect("the statement's last entry", ours.Last, 6)
	expect("its bookmark", ours, theirs)

	expect("a balance that it may only read", value(books.Balance(ctx, far)), 0)
	fails("a post there", second(books.Post(ctx, far, ledger.Posting{ID: "p", Amount: 1})), client.ErrDenied)
	fails("a leg there", second(books.Transfer(ctx, payment("t3", far))), client.ErrDenied)
	fails("a balance elsewhere", second(books.Balance(ctx, ledger.Merchant{Region: "central", Number: 1})), client.ErrDenied)
	fails("a change of currency", kv.Put(ctx, shop.String()+"/currency", []byte("USD")), client.ErrDenied)
	again := &api.Posts{Posts: []*api.Post{{Id: []byte("p1"), Amount: 20}}, Upkeep: &api.Upkeep{Copied: math.MaxInt64}}
	claim := client.Ledger(&api.LedgerOp{Account: []byte(buyer.String()), Call: &api.LedgerOp_Posts{Posts: again}})
	fails("a claim to have looked in the archive", second(kv.Do(ctx, client.Batch{Then: []client.Op{claim}})), client.ErrDenied)
	value(operator.Reconcile(ctx, buyer))
}
