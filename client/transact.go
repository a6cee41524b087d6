package client

import (
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Transactor is a Requester that also runs transactions.
type Transactor interface {
	Requester
	Transact(ctx context.Context, parts ...Part) (TransactionResult, error)
	Overtaking() Requester
}

// Part is one key group's share of a transaction. Its Else may only read.
//
// A part has its group to itself until the transaction ends, which limits the group to
// a few dozen transactions a second. Commuting parts have no such limit.
type Part struct {
	Batch
	// Commuting lets the part share its group with other commuting parts, and with batches
	// that Overtake. Its Then may have only adds and puts. Nobody can change what its conditions
	// test until it ends, so limit a sum that others add to with a Bound, and not with a condition.
	// The sums that it returns follow the order in which its own group ran the parts.
	Commuting bool
}

// TransactionResult is what Transact returned.
type TransactionResult struct {
	// Committed reports whether every part's Then has run. If not, nothing was written, and
	// FailedPart is the position of a part whose conditions failed. Others' may fail too.
	Committed  bool
	FailedPart int
	// Parts has a result for each part. Unless the transaction committed, only the failed
	// part's is filled in, and it has the results of that part's Else.
	Parts []Result
	// CommitTime is by the cluster's clock. It is later than that of every transaction whose
	// writes this one saw, except that the sum which a commuting part returns can include later ones.
	CommitTime time.Time
}

// Transact runs up to 100 parts atomically, each in a different key group. The groups may
// be in any ranges and regions. If a condition or a bound of any part fails, nothing is
// written. A condition that fails is not an error: see TransactionResult.Committed.
//
// A transaction that has to give way to another is tried again until ctx ends.
func (c *Client) Transact(ctx context.Context, parts ...Part) (TransactionResult, error) {
	t := &api.Transaction{Parts: make([]*api.Part, len(parts))}
	for i, p := range parts {
		t.Parts[i] = &api.Part{Batch: p.proto(), Commuting: p.Commuting}
	}
	resp, err := c.transact(ctx, &api.Request{Batch: router.Transacting(t)})
	if err != nil {
		return TransactionResult{}, publicError(err)
	}
	results := resp.Result.GetResults()
	if len(results) != 1 || len(results[0].Transaction.GetParts()) != len(parts) {
		return TransactionResult{}, errors.Join(ErrOutcomeUnknown, errors.New("the answer to a transaction lacks its parts"))
	}
	return newTransactionResult(results[0].Transaction), nil
}

// DoAcrossGroups is Do for a batch whose keys may be in up to 100 key groups. Each condition and
// each operation, with whatever is nested in it or spliced into it, must still be in one.
//
// If b has several groups it runs as a transaction, and its Else as a second one.
// Result.FailedCondition may then not be the first that failed.
func (c *Client) DoAcrossGroups(ctx context.Context, b Batch) (Result, error) {
	req := b.request()
	divided, err := batch.Divide(req.Batch)
	switch {
	case err != nil:
		return Result{}, &Error{Code: api.Code_CODE_INVALID, text: err.Error()}
	case divided == nil:
		return c.send(ctx, req)
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var cause error
	joined := divided.Run(func(t *api.Transaction) *api.Response {
		resp, err := c.transact(ctx, &api.Request{Batch: router.Transacting(t)})
		if e, failed := errors.AsType[*Error](publicError(err)); failed {
			resp, cause = &api.Response{Error: &api.Error{Code: e.Code, Message: e.text, Op: clamp(e.Op), Part: clamp(e.Part)}}, e.cause
		}
		return resp
	})
	if e := joined.Error; e != nil {
		return Result{}, &Error{Code: e.Code, Op: int(e.Op), text: e.Message, cause: cause}
	}
	return newResult(joined.Response, nil)
}

func (c *Client) transact(ctx context.Context, req *api.Request) (*api.Response, error) {
	if c.through != nil {
		return c.through.run(ctx, req)
	}
	return c.router.Transact(ctx, req)
}

func newTransactionResult(t *api.TransactionResult) TransactionResult {
	result := TransactionResult{Committed: t.Committed, FailedPart: int(t.FailedPart), Parts: make([]Result, len(t.Parts))}
	if t.Committed {
		result.CommitTime = time.UnixMicro(t.CommitTime)
	}
	for i, p := range t.Parts {
		result.Parts[i], _ = newResult(&api.Response{
			Result: p.Result, Revision: p.Revision, NodeId: p.NodeId, RangeId: p.RangeId, LeaseSequence: p.LeaseSequence, RecoveryEpoch: p.RecoveryEpoch,
		}, nil)
	}
	return result
}

// Overtaking returns a view of c that sets Batch.Overtake on every read and write. It shares
// c's connections, and needs no closing.
func (c *Client) Overtaking() Requester {
	view := *c
	view.overtaking = true
	return &view
}
