package client

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// askSupportEvery is how soon a client notices that an upgrade has been finalized.
const askSupportEvery = 10 * time.Second

// Ledger returns the operation by which package ledger makes a call. It must be alone in its batch.
func Ledger(call *api.LedgerOp) Op {
	room := &struct {
		op      api.Op
		wrapper api.Op_Ledger
	}{wrapper: api.Op_Ledger{Ledger: call}}
	room.op.Op = &room.wrapper
	return Op{&room.op}
}

// LedgerSupport returns what package ledger should leave to the nodes, as far as the client has heard. It never waits.
func (c *Client) LedgerSupport() api.LedgerSupport {
	l := c.locator
	if l == nil {
		return api.LedgerSupport_LEDGER_SUPPORT_NONE // A client from Through locates nothing.
	}
	if support := api.LedgerSupport(l.ledger.Load()); support != api.LedgerSupport_LEDGER_SUPPORT_NONE {
		return support
	}
	if heard, now := l.heard.Load(), clock.Monotonic(); now.Sub(clock.Mono(heard)) > askSupportEvery && l.heard.CompareAndSwap(heard, int64(now)) {
		go func() {
			ctx, cancel := c.bound(c.life)
			defer cancel()
			_, _ = l.locate(ctx, cachedRoute(nil)) // The locator notes the answer, and a failure is tried again later.
		}()
	}
	return api.LedgerSupport_LEDGER_SUPPORT_NONE
}

// By sets the writer of op, which is a Put. That stays with the key as KeyValue.Writer until its next write.
func (op Op) By(writer uint64) Op {
	op.p.GetPut().Writer = writer
	return op
}

// AddUpAccounts returns the operation by which package ledger has a range add up its accounts in span,
// as of a day counted from 1970. It must be alone in its batch.
func AddUpAccounts(span Span, through int64) Op {
	op := Scan(span, ScanOptions{})
	op.p.GetScan().AddUp = &api.AddUp{Through: through}
	return op
}

// ChangeBooks returns the operation by which a node gives a range the terms of the ledger's books. Clients may not send it.
func ChangeBooks(change *api.BooksChange) Op {
	return Op{&api.Op{Op: &api.Op_Import{Import: &api.Import{Books: change}}}}
}
