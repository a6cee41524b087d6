package ledger

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/client"
)

func TestAnAccountThatRelease04SuspendedStaysStoppedUntilItIsStartedAfresh(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, key := s.ledger(nil), buyer.keys().of(headKey)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
	check(t, errorOf(l.Transfer(ctx, payment("t", 100))))
	head, err := l.get(ctx, key)
	check(t, err)
	check(t, errorOf(l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Put(key, append([]byte("suspended "), head.Ops[0].Kvs[0].Value...))}})))
	for call, err := range map[string]error{
		"post":          errorOf(l.Post(ctx, buyer, Posting{ID: "new", Amount: 1})),
		"void":          l.Void(ctx, buyer, "a"),
		"capture":       errorOf(l.Capture(ctx, buyer, "a", payment("c", 100))),
		"reconcile":     errorOf(l.Reconcile(ctx, buyer)),
		"trial balance": errorOf(l.readHeads(ctx, "", LastDate)),
	} {
		if !isDamage(err) {
			t.Errorf("the %s gave %v", call, err)
		}
	}

	_, err = l.Reconcile(ctx, buyer)
	if all := string(buyer.keys()); !strings.Contains(err.Error(), fmt.Sprintf("delete the keys that start with %q", all)) {
		t.Fatalf("the error gives no way out: %v", err)
	}
	check(t, errorOf(l.kv.Do(ctx, client.Batch{Then: []client.Op{client.DeleteRange(client.Prefix(buyer.String()))}})))
	check(t, errorOf(l.Open(ctx, buyer, "EUR")))
	repeat := payment("t", 100)
	repeat.Legs[0].Floor = nil
	receipts, err := l.Transfer(ctx, repeat)
	check(t, err)
	if receipts[0] != (Receipt{Seq: 1, Balance: -100}) || !receipts[1].Repeat {
		t.Errorf("the repeat got %+v", receipts)
	}
	check(t, errorOf(l.Reconcile(ctx, buyer)))
}
