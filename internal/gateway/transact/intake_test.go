package transact

import (
	"crypto/rand"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestATransactionForABusyGroupIsRefusedBeforeAnyStep(t *testing.T) {
	now := clock.Wall(1_800_000_000 * time.Second)
	var unanswered []func(*api.Response)
	d := New(Config{
		Now:  func() clock.Wall { return now },
		Send: func(_ *api.Request, done func(*api.Response)) { unanswered = append(unanswered, done) },
	})
	// wantAdmitted sends transactions until one is refused.
	wantAdmitted := func(want int, keys ...string) {
		t.Helper()
		var parts api.Transaction
		for _, key := range keys {
			add := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key)}}}
			parts.Parts = append(parts.Parts, &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{add}}, Commuting: true})
		}
		before, refused := len(unanswered), false
		for i := 0; !refused && i <= maxAwaited; i++ {
			d.Run(&api.Request{
				Id:    &api.RequestID{UnixMilli: now.UnixMilli(), Nonce: []byte(rand.Text()[:batch.NonceBytes])},
				Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: &parts}}}},
			}, func(resp *api.Response) { refused = resp.Error.GetCode() == api.Code_CODE_OVERLOADED })
		}
		if steps := len(unanswered) - before; steps != want*len(keys) {
			t.Fatalf("%d steps were sent for %q, want those of %d transactions", steps, keys, want)
		}
	}

	wantAdmitted(maxAwaited, "a", "fees")
	wantAdmitted(0, "b", "fees")
	for _, done := range unanswered[2:] {
		done(&api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}})
	}
	now = now.Add(lateVote + 1)
	wantAdmitted(maxAwaitedIfLate-1, "c", "fees")
	last := len(unanswered) - 1
	wantAdmitted(maxAwaited, "b", "d")

	// A later vote shows that the group is keeping up, and that the late one is waiting for a reason of its own.
	unanswered[last](&api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}})
	wantAdmitted(maxAwaited-maxAwaitedIfLate+1, "e", "fees")
}
