package node

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

func TestAPaymentIsShownAndReversedOnlyWithTheRightsToItsAccounts(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	ledgerOf := func(who holder) *ledger.Ledger {
		kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: who.Dialing()}))
		t.Cleanup(func() { must(t, kv.Close()) })
		return ledger.New(kv)
	}
	operator, checkout := ledgerOf(s.admin), s.issue("checkout", certs.Client, auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"})
	shop, buyer, far := ledger.Merchant{Region: "east", Number: 1}, ledger.Merchant{Region: "east", Number: 2}, ledger.Merchant{Region: "west", Number: 3}
	for _, m := range []ledger.Merchant{shop, buyer, far} {
		value(operator.Open(ctx, m, "EUR"))
	}
	sale := func(id string, from, to ledger.Merchant) ledger.Transfer {
		return ledger.Transfer{ID: id, Refs: []string{id}, Legs: []ledger.Leg{{Merchant: from, Amount: -10}, {Merchant: to, Amount: 10}}}
	}
	value(operator.Transfer(ctx, sale("inbound", far, shop)))
	value(operator.Transfer(ctx, sale("outbound", shop, far)))

	for name, books := range map[string]*ledger.Ledger{"calls": ledgerOf(checkout), "keys": ledgerOf(s.issue("raw", certs.Client, auth.Grant{Right: auth.Write, Prefix: "east/"}))} {
		value(books.Transfer(ctx, sale(name, buyer, shop)))
		value(books.Reverse(ctx, shop, name, ledger.Transfer{ID: name + " back"}))
		if p := value(books.GetTransferByRef(ctx, name)); len(p.Reversals) != 1 {
			t.Errorf("with the right to %s, found %+v", name, p)
		}
		for what, err := range map[string]error{
			"by reference": second(books.GetTransferByRef(ctx, "inbound")), "by ID": second(books.GetTransfer(ctx, shop, "inbound")),
			"reversing": second(books.Reverse(ctx, shop, "outbound", ledger.Transfer{ID: "r"})),
		} {
			if !errors.Is(err, client.ErrDenied) {
				t.Errorf("with the right to %s, %s got %v", name, what, err)
			}
		}
	}
	// A reference is easy to guess, and must not tell whose it is.
	if err := second(ledgerOf(checkout).GetTransferByRef(ctx, "inbound")); strings.Contains(err.Error(), far.Region) {
		t.Errorf("a foreign reference got %v", err)
	}
	anywhere := &api.LedgerCall{Call: &api.LedgerCall_FindRef{FindRef: &api.FindRefCall{Restricted: true, Prefixes: [][]byte{nil}}}}
	lookup := &api.LedgerOp{Account: []byte(account.RefKey("inbound")), Call: &api.LedgerOp_Whole{Whole: anywhere}}
	resp := value(api.NewKVClient(s.conn(checkout.Dialing, 0)).Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Ledger{Ledger: lookup}}}}}))
	if resp.Error.GetMessage() != account.ForeignRef || resp.Result != nil {
		t.Errorf("the lookup of a foreign reference got %v", resp)
	}

	service, own := api.NewLedgerClient(s.conn(checkout.Dialing, 0)), ledgerapi.Merchant(shop)
	back := &api.ReverseRequest{Merchant: own, Of: "outbound", Transfer: &api.LedgerTransferRequest{Id: "r"}}
	for what, err := range map[string]error{
		"by reference": second(service.GetTransfer(ctx, &api.GetTransferRequest{Ref: "inbound"})),
		"by ID":        second(service.GetTransfer(ctx, &api.GetTransferRequest{Merchant: own, Id: "inbound"})),
		"reversing":    second(service.Reverse(ctx, back)),
	} {
		if status.Code(err) != codes.PermissionDenied || what == "by reference" && strings.Contains(err.Error(), far.Region) {
			t.Errorf("in the service, %s got %v", what, err)
		}
	}
	find := func(ref string) *api.BatchCall {
		return &api.BatchCall{Call: &api.BatchCall_Payment{Payment: &api.GetTransferRequest{Ref: ref}}}
	}
	for way, send := range s.batchWays(checkout) {
		answers := value(send(tagged(find("outbound"), find("inbound"), find("none"), &api.BatchCall{Call: &api.BatchCall_Reverse{Reverse: back}})))
		if got := fmt.Sprint(len(answers[0].GetPayment().GetLegs()), answers[1].GetError().GetName(), answers[2].GetError().GetName(), answers[3].GetError().GetName()); got != "2deniednot-founddenied" {
			t.Errorf("a batch by %s got %v", way, answers)
		}
	}
	eventually(t, func() error {
		if logs := s.auditLogs(); !regexp.MustCompile(`"command".*"checkout".*Ledger/Reverse`).Match(logs) {
			return fmt.Errorf("no record is of the reversal:\n%s", logs)
		}
		return nil
	})
}

func TestNoErrorTellsOfAForeignAccountToWhichAPaymentLeads(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	dial := func(who holder) *client.Client {
		kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: who.Dialing()}))
		t.Cleanup(func() { must(t, kv.Close()) })
		return kv
	}
	kv, checkout := dial(s.admin), s.issue("checkout", certs.Client, auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"})
	operator, shop := ledger.New(kv), ledger.Merchant{Region: "east", Number: 1}
	home, third := ledger.Merchant{Region: "west", Number: 2}, ledger.Merchant{Region: "central", Number: 3}
	for _, m := range []ledger.Merchant{shop, home, third} {
		value(operator.Open(ctx, m, "EUR"))
	}
	legs := []ledger.Leg{{Merchant: home, Amount: -10}, {Merchant: third, Amount: 1}, {Merchant: shop, Amount: 9}}
	value(operator.Transfer(ctx, ledger.Transfer{ID: "sale", Refs: []string{"home", "mended"}, Legs: legs}))
	// A repeat that mends a lost reference has it lead to the repeat's first leg, which here is the caller's own.
	value(kv.Delete(ctx, account.RefKey("mended")))
	slices.Reverse(legs)
	value(operator.Transfer(ctx, ledger.Transfer{ID: "sale", Refs: []string{"home", "mended"}, Legs: legs}))

	service := api.NewLedgerClient(s.conn(checkout.Dialing, 0))
	programs := []*ledger.Ledger{ledger.New(dial(checkout)), ledger.New(dial(s.issue("raw", certs.Client, auth.Grant{Right: auth.Write, Prefix: "east/"})))}
	look := func(state string) {
		for _, ref := range []string{"home", "mended"} {
			for i, err := range []error{
				second(service.GetTransfer(ctx, &api.GetTransferRequest{Ref: ref})), second(programs[0].GetTransferByRef(ctx, ref)), second(programs[1].GetTransferByRef(ctx, ref)),
			} {
				if !strings.HasSuffix(fmt.Sprint(err), account.ForeignRef) || strings.Contains(err.Error(), home.Region) {
					t.Errorf("with a %s account, lookup %d of %q got %v", state, i, ref, err)
				}
			}
		}
		// The caller's own leg names the first leg's account, and nothing more.
		for i, err := range []error{
			second(service.GetTransfer(ctx, &api.GetTransferRequest{Merchant: ledgerapi.Merchant(shop), Id: "sale"})),
			second(service.Reverse(ctx, &api.ReverseRequest{Merchant: ledgerapi.Merchant(shop), Of: "sale", Transfer: &api.LedgerTransferRequest{Id: "back"}})),
		} {
			if status.Code(err) != codes.PermissionDenied || strings.Contains(err.Error(), third.Region) {
				t.Errorf("with a %s account, call %d by ID got %v", state, i, err)
			}
		}
	}
	look("sound")
	value(kv.DeleteRange(ctx, client.Prefix(home.String()+"/e/")))
	look("damaged")
}

func TestABatchOfLargePaymentsIsAnsweredWithinTheDefaultLimitOfGRPC(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	service := api.NewLedgerClient(s.conn(s.admin.Dialing, 0))
	shop, buyer := &api.Merchant{Name: "east/acct_1/main"}, &api.Merchant{Name: "east/acct_2/main"}
	for _, m := range []*api.Merchant{shop, buyer} {
		value(service.OpenAccount(ctx, &api.OpenAccountRequest{Merchant: m, Currency: "EUR"}))
	}
	const dataBytes = 400_000
	value(service.Transfer(ctx, &api.LedgerTransferRequest{Id: "sale", Data: make([]byte, dataBytes), Legs: []*api.Leg{{Merchant: buyer, Amount: -1}, {Merchant: shop, Amount: 1}}}))
	var calls []*api.BatchCall
	for range 15 {
		calls = append(calls, &api.BatchCall{Call: &api.BatchCall_Payment{Payment: &api.GetTransferRequest{Merchant: shop, Id: "sale"}}})
	}
	for _, want := range []int{5, 0} {
		answers := value(service.Batch(ctx, tagged(calls...), grpc.MaxCallRecvMsgSize(4<<20))).Answers
		answers = slices.DeleteFunc(answers, func(a *api.BatchAnswer) bool { return len(a.GetPayment().GetData()) == dataBytes })
		if calls = calls[:len(answers)]; len(calls) != want || want > 0 && answers[0].GetError().GetName() != "overloaded" {
			t.Fatalf("%d calls are left to repeat, want %d: %v", len(calls), want, answers)
		}
	}
}

func TestOnlyAFeedThatAsksHasTheChangesThatMakeNoEntry(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: s.admin.Dialing()}))
	t.Cleanup(func() { must(t, kv.Close()) })
	books, service := ledger.New(kv), api.NewLedgerClient(s.conn(s.admin.Dialing, 0))
	shop, buyer := ledger.Merchant{Region: "east", Number: 1}, ledger.Merchant{Region: "west", Number: 2}
	value(books.Open(ctx, shop, "EUR"))
	cursor := value(books.TrialBalance(ctx, "")).Mark.Cursor

	value(books.Post(ctx, buyer, ledger.Posting{ID: "in", Amount: 100}))
	value(books.OpenWithFloor(ctx, buyer, "EUR", 0))
	pay := func(id string, amount int64) ledger.Transfer {
		return ledger.Transfer{ID: id, Legs: []ledger.Leg{{Merchant: buyer, Amount: -amount}, {Merchant: shop, Amount: amount}}}
	}
	// Each call is made twice, and the declines are among the events.
	for _, call := range []func() error{
		func() error {
			return second(books.Hold(ctx, buyer, ledger.Hold{ID: "big", Amount: 101, For: time.Hour}))
		},
		func() error {
			return second(books.Hold(ctx, buyer, ledger.Hold{ID: "brief", Amount: 1, For: time.Millisecond}))
		},
		func() error { time.Sleep(2 * time.Millisecond); return second(books.Account(ctx, buyer)) },
		func() error { return second(books.Hold(ctx, buyer, ledger.Hold{ID: "h", Amount: 50, For: time.Hour})) },
		func() error {
			return second(books.AdjustHold(ctx, buyer, ledger.Adjustment{ID: "no", Hold: "h", Amount: 101}))
		},
		func() error {
			return second(books.AdjustHold(ctx, buyer, ledger.Adjustment{ID: "yes", Hold: "h", Amount: 60}))
		},
		func() error { return second(books.CapturePart(ctx, buyer, "h", pay("part", 10))) },
		func() error { return books.Void(ctx, buyer, "h") },
		func() error { return second(books.Transfer(ctx, pay("much", 91))) },
		func() error {
			return second(books.Hold(ctx, buyer, ledger.Hold{ID: "rest", Amount: 90, For: time.Hour}))
		},
		func() error { return second(books.Capture(ctx, buyer, "rest", pay("rest", 90))) },
		func() error { return second(books.Close(ctx, buyer)) },
		func() error { return second(books.Archive(ctx, buyer, 1)) },
	} {
		for range 2 {
			if err := call(); !errors.Is(err, ledger.ErrDeclined) {
				must(t, err)
			}
		}
	}
	last := ledger.Merchant{Region: "west", Number: 3}
	value(books.Post(ctx, last, ledger.Posting{ID: "end"}))

	for events, want := range map[bool]string{
		false: "[]",
		true: "[opened:0 opened:EUR0 hold-declined:big0 hold-placed:brief1 hold-expired:brief0 hold-placed:h50 adjustment-declined:no0 hold-changed:h60 " +
			"hold-changed:h50 hold-voided:h0 declined:much0 hold-placed:rest90 hold-captured:rest0 closed:0]",
	} {
		feed, got := value(service.Feed(ctx, &api.LedgerFeedRequest{Prefix: "west/", Cursor: cursor, Events: events, MaxLagMillis: 1000})), []string{}
		for ended := int64(math.MaxInt64); ; {
			resp := value(feed.Recv())
			for _, e := range resp.Events {
				if e.Merchant.Number == buyer.Number {
					got = append(got, fmt.Sprint(e.Kind, ":", e.Id, e.Currency, e.Held))
				}
			}
			for _, e := range resp.Entries {
				if e.Entry.Id == "end" {
					ended = e.CommitTime
				}
			}
			if resp.Mark.GetTime() >= ended {
				break
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}
