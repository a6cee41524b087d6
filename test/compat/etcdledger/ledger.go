// Package etcdledger keeps the ledger through etcd's KV API, as a careful user of
// etcd would. It works unchanged on etcd and on leasekeeper.
//
// etcd cannot add, so a post is a compare-and-swap of the merchant's head: its
// latest entry's number and its balance. The ledger remembers each head, which
// makes a post and a list one request each, and sends the posts that have queued
// for one merchant in one transaction. What it remembers is only a guess that the
// server checks, so any number of ledgers may share a cluster.
package etcdledger

import (
	"context"
	"fmt"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tallybrook.example/leasekeeper/ledger"
)

// Ledger has the contract of ledger.Ledger, and is safe for concurrent use. It
// keeps a few hundred bytes for each merchant that it has served.
type Ledger struct {
	kv       clientv3.KV
	accounts sync.Map // ledger.Merchant to *account
}

// New returns a ledger on kv, which the caller still closes.
func New(kv clientv3.KV) *Ledger { return &Ledger{kv: kv} }

type account struct {
	layout

	mu sync.Mutex
	// known is the latest head seen. The real one is never behind it.
	known head
	// queue is bounded by the callers, each of which waits for its post.
	queue   []*post
	sending bool
}

func (l *Ledger) account(m ledger.Merchant) *account {
	a, found := l.accounts.Load(m)
	if !found {
		a, _ = l.accounts.LoadOrStore(m, &account{layout: layout(m.String())})
	}
	return a.(*account)
}

// learn notes h, and returns the latest head seen.
func (a *account) learn(h head) head {
	a.mu.Lock()
	defer a.mu.Unlock()
	if h.seq > a.known.seq {
		a.known = h
	}
	return a.known
}

func (a *account) guess() head { return a.learn(head{}) }

func (l *Ledger) readHead(ctx context.Context, a *account) (head, error) {
	resp, err := l.kv.Get(ctx, a.headKey())
	if err != nil {
		return head{}, err
	}
	h, err := parseHead(resp.Kvs)
	a.learn(h)
	return h, err
}

// Balance is one linearizable read.
func (l *Ledger) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	h, err := l.readHead(ctx, l.account(m))
	return h.balance, err
}

// List starts its span just before the entries that it wants. Asking for the last
// few of all the entries would make etcd read or count every one.
func (l *Ledger) List(ctx context.Context, m ledger.Merchant, limit int) (entries []ledger.Entry, err error) {
	a := l.account(m)
	h := a.guess()
	if h.seq == 0 {
		if h, err = l.readHead(ctx, a); err != nil || h.seq == 0 {
			return nil, err
		}
	}
	if entries, err = l.entries(ctx, a, max(h.seq-int64(limit)+1, 1), maxSeq); err != nil {
		return nil, err
	}
	slices.Reverse(entries)
	return entries[:min(limit, len(entries))], nil
}

func (l *Ledger) entries(ctx context.Context, a *account, first, last int64) ([]ledger.Entry, error) {
	resp, err := l.kv.Get(ctx, a.entryKey(first), clientv3.WithRange(a.entryKey(last+1)))
	if err != nil {
		return nil, err
	}
	entries := make([]ledger.Entry, len(resp.Kvs))
	for i, kv := range resp.Kvs {
		if entries[i], err = parseEntry(kv); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// auditPage is how many entries Audit reads at a time.
const auditPage = 1000

// Audit shows visit each entry, oldest first, and checks that they add up.
func (l *Ledger) Audit(ctx context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error) {
	a := l.account(m)
	h, err := l.readHead(ctx, a)
	if err != nil {
		return ledger.Statement{}, err
	}
	var sum ledger.Statement
	for first := int64(1); first <= h.seq; first += auditPage {
		page, err := l.entries(ctx, a, first, min(first+auditPage-1, h.seq))
		if err != nil {
			return ledger.Statement{}, err
		}
		for _, e := range page {
			if sum.Entries, sum.Balance = sum.Entries+1, sum.Balance+e.Amount; e.Seq != sum.Entries || e.Balance != sum.Balance {
				return ledger.Statement{}, &ledger.DamageError{Merchant: m, Problem: fmt.Sprintf("entry %d, with balance %d, is where %+v belongs", e.Seq, e.Balance, sum)}
			}
			visit(e)
		}
	}
	if sum != (ledger.Statement{Entries: h.seq, Balance: h.balance}) {
		return ledger.Statement{}, &ledger.DamageError{Merchant: m, Problem: fmt.Sprintf("the head is %+v, but the entries come to %+v", h, sum)}
	}
	return sum, nil
}
