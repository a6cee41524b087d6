package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	groups "tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// excerpt has all the keys of some accounts, as one scan of their range found them. A ledger on it runs the same
// checks as on the cluster, with no round trips. It serves one call at a time.
type excerpt struct {
	scan client.Result
	// group is that of the account which is being read, and kvs has its keys.
	group groups.Span
	kvs   []*client.KeyValue
	books *Ledger

	// mu guards the evaluator, since a call may make several requests at once.
	mu        sync.Mutex
	evaluator batch.Evaluator
}

var errNotInExcerpt = errors.New("the request needs more than a copy of the account's key group")

// newExcerpt takes the result of a batch that is one scan, with values.
func (l *Ledger) newExcerpt(scan client.Result) *excerpt {
	x := &excerpt{scan: scan}
	x.books = NewInCluster(client.Through(x.do), l.cluster)
	return x
}

// open returns a ledger for m, all of whose key group the scan has covered. It serves until the next call,
// and fails any request that writes or leaves the group.
func (x *excerpt) open(m Merchant) *Ledger {
	x.group = groups.GroupSpan(m.group())
	x.kvs = within(x.scan.Ops[0].Kvs, x.group)
	return x.books
}

func within(kvs []*client.KeyValue, span groups.Span) []*client.KeyValue {
	first, _ := search(kvs, span.Start)
	end, _ := search(kvs[first:], span.End)
	return kvs[first : first+end]
}

func search(kvs []*client.KeyValue, key []byte) (int, bool) {
	return slices.BinarySearchFunc(kvs, key, func(kv *client.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
}

func (x *excerpt) do(_ context.Context, req *api.Request) (*api.Response, error) {
	if shape, err := batch.Check(req); err != nil || shape.Writes {
		return nil, errNotInExcerpt
	}
	resp := &api.Response{RecoveryEpoch: x.scan.RecoveryEpoch, LeaseSequence: x.scan.LeaseSequence}
	if req.WantRevision {
		for _, kv := range x.kvs {
			resp.Revision = max(resp.Revision, kv.ModRevision)
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	defer x.evaluator.Keep()
	return resp, x.evaluator.Run(req.Batch, x, groups.Span{}, 0, resp)
}

// Get is that of a batch.View.
func (x *excerpt) Get(key []byte) (batch.Record, error) {
	if !x.group.Contains(key) {
		return batch.Record{}, errNotInExcerpt
	}
	if i, found := search(x.kvs, key); found {
		return storedIn(x.kvs[i]), nil
	}
	return batch.Record{}, nil
}

// Scan is that of a batch.View.
func (x *excerpt) Scan(span groups.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	if !x.group.Covers(span) {
		return errNotInExcerpt
	}
	inOrder := slices.All[[]*client.KeyValue]
	if reverse {
		inOrder = slices.Backward
	}
	for _, kv := range inOrder(within(x.kvs, span)) {
		if !visit(kv.Key, storedIn(kv)) {
			break
		}
	}
	return nil
}

func storedIn(kv *client.KeyValue) batch.Record {
	return batch.Record{Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Writer: kv.Writer}
}
