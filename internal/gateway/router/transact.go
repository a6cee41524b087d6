package router

import (
	"context"
	"errors"
	"math"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// An aborted transaction is tried again after a pause that doubles up to the longest. The
// first is short, since the transaction that it gave way to already has its place in the queue.
const firstAbortPause, longestAbortPause = 4 * time.Millisecond, 250 * time.Millisecond

// Transacting returns the batch that runs t.
func Transacting(t *api.Transaction) *api.Batch {
	return &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: t}}}}
}

// Transact is Do for a request whose batch is a transaction. Unless the caller has chosen the ID,
// a transaction that is aborted is sent again under a new one, until ctx ends.
func (r *Router) Transact(ctx context.Context, req *api.Request) (*api.Response, error) {
	if req.Id != nil {
		return r.Do(ctx, req)
	}
	if _, set := ctx.Deadline(); !set {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.cfg.Timeout)
		defer cancel()
	}
	first, began := batch.TransactionOf(req.Batch), time.Now()
	for aborts := 0; ; aborts++ {
		resp, err := r.Do(ctx, req)
		failure, failed := errors.AsType[*Error](err)
		if !failed || failure.Code != api.Code_CODE_ABORTED {
			return resp, err
		}
		select {
		case <-time.After(r.jitter(min(doubled(firstAbortPause, aborts), longestAbortPause))):
		case <-ctx.Done():
			failure.Cause = ctx.Err()
			return nil, failure
		}
		// It keeps its age, so that in the end it is the oldest and gives way to none.
		waited := min(int64(first.WaitedMillis)+time.Since(began).Milliseconds(), math.MaxUint32)
		again := &api.Transaction{Parts: first.Parts, WaitedMillis: uint32(waited), LastPartWaits: first.LastPartWaits}
		req = &api.Request{Batch: Transacting(again), Space: req.Space, Caller: req.Caller, After: req.After, RecoveryEpoch: req.RecoveryEpoch, ProvedEpoch: req.ProvedEpoch}
	}
}
