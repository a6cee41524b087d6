package ledger

import (
	"testing"

	"tallybrook.example/leasekeeper/client"
)

func TestAnAccountThatRelease04SuspendedStaysStopped(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, key := s.ledger(nil), buyer.keys().of(headKey)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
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
}
