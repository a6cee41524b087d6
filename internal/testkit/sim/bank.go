package sim

import (
	"encoding/binary"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/books"
)

// bankTimeout is how long a customer waits for an answer under one request ID.
const bankTimeout = 4 * time.Second

// bank moves money between some of the key groups, beside the other clients' traffic.
type bank struct {
	*world
	groups []group
	books  *books.Books
	// generation rises to stop the traffic.
	generation int
	// waiting counts the calls that have had no answer.
	waiting int
	// stragglers lets a few requests be held up for seconds while there are faults.
	stragglers bool
}

// open chooses the accounts, unless that has been done.
func (b *bank) open(groups ...group) {
	if b.books != nil {
		return
	}
	var prefixes []string
	for _, g := range groups {
		prefixes = append(prefixes, string(g.key(bankKey)))
	}
	b.groups, b.books = groups, books.New(prefixes)
}

// begin sends random operations on some accounts at about the given rate.
func (b *bank) begin(perSecond, accounts int) {
	var groups []group
	for _, g := range b.random.Perm(int(userGroups))[:accounts] {
		groups = append(groups, group(g))
	}
	b.open(groups...)
	b.end()
	generation := b.generation
	var next func()
	next = func() {
		if b.generation == generation {
			b.send(b.books.Draw(b.random))
			b.after(b.between(0, 2*time.Second/time.Duration(perSecond)), next)
		}
	}
	next()
}

func (b *bank) end() { b.generation++ }

func (b *bank) send(op *books.Op) {
	b.books.Begin(op, b.now)
	b.waiting++
	b.attempt(op, b.random.IntN(len(regions)), 0)
}

// attempt sends op under a new ID, after the given number of others have been aborted.
func (b *bank) attempt(op *books.Op, region int, aborts uint64) {
	req := &api.Request{Batch: b.books.Batch(op)}
	if t := req.Batch.ThenOps[0].GetTransaction(); t != nil {
		t.WaitedMillis = uint32((b.now - op.Began).Milliseconds())
	}
	if op.Kind != books.Peek {
		nonce := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1+aborts), uint64(op.Number))
		req.Id = &api.RequestID{UnixMilli: epoch.Add(b.now).UnixMilli(), Nonce: nonce}
	}
	b.route(req, region, bankTimeout, func() bool { return false }, func(resp *api.Response) {
		if resp.Error.GetCode() == api.Code_CODE_ABORTED && b.now-op.Began < bankTimeout {
			b.tally.Aborts++
			b.after(b.between(0, 100*time.Millisecond), func() { b.attempt(op, region, aborts+1) })
			return
		}
		b.waiting--
		if b.books.End(op, resp, b.now); op.Kind == books.Transfer && op.Outcome == books.Done {
			b.tally.Transactions++
		}
	})
}

// unfinished finds a call that has not ended, or a node with a transaction's record or a waiter.
func (b *bank) unfinished() *violation {
	if b.waiting > 0 {
		return complaint(0, "%d of the bank's calls have not ended", b.waiting)
	}
	for _, p := range b.running() {
		if c := p.store.Server.Locks.Census(); c.Open+c.Committed+c.Waiting > 0 {
			return complaint(0, "%v still has transactions: %+v", p, c)
		}
	}
	for _, g := range b.groups {
		desc, p := b.operator.rangeOf(g), b.leases.holder(g)
		if p == nil {
			return complaint(desc.ID, "%v is not served", g)
		}
		if records := p.parts(desc); len(records) > 0 {
			return complaint(desc.ID, "%v still stores a part of transaction %v", p, records[0].ID)
		}
	}
	return nil
}

// judge needs every transaction to have ended.
func (b *bank) judge() {
	if b.books == nil {
		return
	}
	b.insist(userLimit, b.unfinished)
	var stored [][]*api.KeyValue
	for i, g := range b.groups {
		span := b.books.Span(i)
		resp, err := b.leases.holder(g).engine.Read(&api.Request{Batch: scan(span.Start, span.End)}, b.operator.rangeOf(g))
		must(err)
		stored = append(stored, resp.Result.Results[0].Kvs)
	}
	if err := b.books.Judge(stored); err != nil {
		violated(0, "%v", err)
	}
}
