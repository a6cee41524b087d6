package etcdledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tallybrook.example/leasekeeper/ledger"
)

const (
	// A transaction has two puts for each post and one for the head, within etcd's
	// limits of 128 operations and 1.5 MiB.
	maxPosts, maxPostBytes = 63, 1 << 20
	// txnTimeout bounds the swaps for one set of posts. No caller's context may,
	// since the others' posts would fail with it.
	txnTimeout = 15 * time.Second
)

type post struct {
	ledger.Posting
	digest []byte

	// These are final once done is closed.
	receipt ledger.Receipt
	err     error
	done    chan struct{}
}

// Post may have happened if its error is not one of package ledger's.
func (l *Ledger) Post(ctx context.Context, m ledger.Merchant, posting ledger.Posting) (ledger.Receipt, error) {
	if posting.ID == "" || len(posting.ID) > ledger.MaxIDBytes {
		return ledger.Receipt{}, fmt.Errorf("%w: an ID has 1 to %d bytes", ledger.ErrInvalid, ledger.MaxIDBytes)
	}
	a, p := l.account(m), &post{Posting: posting, digest: digest(posting), done: make(chan struct{})}
	a.mu.Lock()
	a.queue = append(a.queue, p)
	if !a.sending {
		a.sending = true
		go l.send(a)
	}
	a.mu.Unlock()
	select {
	case <-p.done:
		return p.receipt, p.err
	case <-ctx.Done():
		return ledger.Receipt{}, ctx.Err()
	}
}

// send keeps one transaction under way for a merchant, since a second would fail
// its compare.
func (l *Ledger) send(a *account) {
	for posts := a.take(); len(posts) > 0; posts = a.take() {
		ctx, cancel := context.WithTimeout(context.Background(), txnTimeout)
		var err error
		open := posts
		for len(open) > 0 && err == nil {
			open, err = l.swap(ctx, a, open)
		}
		cancel()
		for _, p := range open {
			p.receipt, p.err = ledger.Receipt{}, err
		}
		for _, p := range posts {
			close(p.done)
		}
	}
}

// take returns the next posts that can share a transaction. If there are none, the
// sender must end.
func (a *account) take() (posts []*post) {
	a.mu.Lock()
	defer a.mu.Unlock()
	size := 0
	for _, p := range a.queue[:min(len(a.queue), maxPosts)] {
		size += len(p.Data)
		if len(posts) > 0 && size > maxPostBytes || slices.ContainsFunc(posts, func(q *post) bool { return q.ID == p.ID }) {
			break
		}
		posts = append(posts, p)
	}
	a.queue, a.sending = slices.Delete(a.queue, 0, len(posts)), len(posts) > 0
	return posts
}

// swap works out the posts as if the guessed head were right and every ID new, and
// has the server check that. It returns the posts that have no answer yet.
func (l *Ledger) swap(ctx context.Context, a *account, posts []*post) (open []*post, err error) {
	was := a.guess()
	next := was
	checks := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(a.headKey()), "=", was.revision)}
	reads := []clientv3.Op{clientv3.OpGet(a.headKey())}
	var writes []clientv3.Op
	for _, p := range posts {
		id := a.idKey(p.ID)
		checks, reads = append(checks, clientv3.Compare(clientv3.Version(id), "=", 0)), append(reads, clientv3.OpGet(id))
		if p.Floor != nil && next.balance+p.Amount < *p.Floor {
			p.receipt, p.err = ledger.Receipt{}, ledger.ErrDeclined
			writes = append(writes, clientv3.OpPut(id, string(append(head{}.encode(digestBytes), p.digest...))))
			continue
		}
		next.seq, next.balance = next.seq+1, next.balance+p.Amount
		p.receipt, p.err = ledger.Receipt{Seq: next.seq, Balance: next.balance}, nil
		writes = append(writes, clientv3.OpPut(a.entryKey(next.seq), encodeEntry(next, p.Posting)),
			clientv3.OpPut(id, string(append(next.encode(digestBytes), p.digest...))))
	}
	if next != was {
		writes = append(writes, clientv3.OpPut(a.headKey(), string(next.encode(0))))
	}

	resp, err := l.kv.Txn(ctx).If(checks...).Then(writes...).Else(reads...).Commit()
	if err != nil {
		return posts, err
	}
	if resp.Succeeded {
		if next != was {
			next.revision = resp.Header.Revision
			a.learn(next)
		}
		return nil, nil
	}
	now, err := parseHead(resp.Responses[0].GetResponseRange().Kvs)
	a.learn(now)
	for i, p := range posts {
		if found := resp.Responses[1+i].GetResponseRange().Kvs; len(found) > 0 {
			p.receipt, p.err = p.repeat(found[0])
		} else {
			open = append(open, p)
		}
	}
	return open, err
}

func (p *post) repeat(record *mvccpb.KeyValue) (ledger.Receipt, error) {
	h, content, err := cutHead(record, digestBytes)
	switch {
	case err != nil:
		return ledger.Receipt{}, err
	case !bytes.Equal(content, p.digest):
		return ledger.Receipt{}, ledger.ErrConflict
	case h.seq == 0:
		return ledger.Receipt{}, ledger.ErrDeclined
	}
	return ledger.Receipt{Seq: h.seq, Balance: h.balance, Repeat: true}, nil
}
