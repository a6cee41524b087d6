package client

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// askVersionEvery is how soon a client notices that an upgrade has been finalized.
const askVersionEvery = 20 * time.Second

// Ledger returns the operation by which package ledger makes a call. It must be alone in its batch.
func Ledger(call *api.LedgerOp) Op {
	room := &struct {
		op      api.Op
		wrapper api.Op_Ledger
	}{wrapper: api.Op_Ledger{Ledger: call}}
	room.op.Op = &room.wrapper
	return Op{&room.op}
}

// TakesLedgerOps reports whether the cluster is known to take the operations that Ledger returns, as it does
// once the upgrade from release 0.4 is final. It never waits. Once it is true, it stays true.
func (c *Client) TakesLedgerOps() bool {
	l := c.locator
	if l == nil {
		return false // A client from Through locates nothing.
	}
	if version.Cluster(l.version.Load()) >= version.LedgerOps.Least() {
		return true
	}
	if heard, now := l.heard.Load(), clock.Monotonic(); now.Sub(clock.Mono(heard)) > askVersionEvery && l.heard.CompareAndSwap(heard, int64(now)) {
		go func() {
			ctx, cancel := c.bound(c.life)
			defer cancel()
			_, _ = l.locate(ctx, cachedRoute(nil)) // The locator notes the version, and a failure is tried again later.
		}()
	}
	return false
}

// By sets the writer of op, which is a Put. That stays with the key as KeyValue.Writer until its next write.
func (op Op) By(writer uint64) Op {
	op.p.GetPut().Writer = writer
	return op
}
