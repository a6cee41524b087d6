// Package system lays out the system key space, where the cluster keeps its own
// records, and runs batches on it.
package system

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A new cluster has one system range for each of these prefixes, in this order.
// The directory comes last, and is the only one that grows enough to split.
const (
	Liveness  = "liveness/"
	Placement = "placement/"
	Directory = "ranges/"
)

// ErrContended means that other changes kept getting in first. Nothing was written.
var ErrContended = errors.New("too many changes at once: try again")

// Do runs a request wherever its range is served, as a router's Do does. It
// returns a response with a result, or an error.
type Do func(context.Context, *api.Request) (*api.Response, error)

// Seed takes one key and value of a new cluster's system ranges.
type Seed func(key, value []byte)

// Batch runs one atomic batch.
func (do Do) Batch(ctx context.Context, b *api.Batch) (*api.BatchResult, error) {
	resp, err := do(ctx, &api.Request{Space: api.Space_SPACE_SYSTEM, Batch: b})
	return resp.GetResult(), err
}

func (do Do) one(ctx context.Context, op *api.Op) (*api.OpResult, error) {
	result, err := do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{op}})
	if err != nil {
		return nil, err
	}
	return result.Results[0], nil
}

// Get returns a key's value, or nil if it has none.
func (do Do) Get(ctx context.Context, key []byte) ([]byte, error) {
	result, err := do.one(ctx, &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: key}}})
	if err != nil || len(result.Kvs) == 0 {
		return nil, err
	}
	return result.Kvs[0].Value, nil
}

// EpochOf returns the recovery epoch of the range that serves a key.
func (do Do) EpochOf(ctx context.Context, key []byte) (ranges.RecoveryEpoch, error) {
	get := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: key}}}
	resp, err := do(ctx, &api.Request{Space: api.Space_SPACE_SYSTEM, Batch: &api.Batch{ThenOps: []*api.Op{get}}})
	return ranges.RecoveryEpoch(resp.GetRecoveryEpoch()), err
}

// Add raises a counter and returns its new value.
func (do Do) Add(ctx context.Context, key []byte, delta int64) (int64, error) {
	result, err := do.one(ctx, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: key, Delta: delta}}})
	return result.GetNumber(), err
}

// Scan returns the first limit keys of span, or all if limit is zero. It reads
// page by page, so the result is not one snapshot.
func (do Do) Scan(ctx context.Context, span keys.Span, limit int) ([]*api.KeyValue, error) {
	var kvs []*api.KeyValue
	for {
		scan := &api.Scan{Start: span.Start, End: span.End, MaxKeys: uint32(max(0, limit-len(kvs)))}
		page, err := do.one(ctx, &api.Op{Op: &api.Op_Scan{Scan: scan}})
		if err != nil {
			return nil, err
		}
		kvs = append(kvs, page.Kvs...)
		if len(page.Resume) == 0 || limit > 0 && len(kvs) >= limit {
			return kvs, nil
		}
		span.Start = page.Resume
	}
}

// Swap runs the conditional batch that prepare makes from a fresh read, until its
// conditions hold. A nil batch means that there is nothing to change.
func (do Do) Swap(ctx context.Context, prepare func() (*api.Batch, error)) error {
	// Some writer wins each round, so this many can arrive together.
	const rounds, spread = 200, 20 * time.Millisecond
	for round := range rounds {
		b, err := prepare()
		if err != nil || b == nil {
			return err
		}
		if result, err := do.Batch(ctx, b); err != nil || result.Succeeded {
			return err
		}
		if !Pause(ctx, rand.N(spread*time.Duration(min(round+1, 25)))) {
			return ctx.Err()
		}
	}
	return ErrContended
}

// Pause waits for d, and reports false if ctx ends first.
func Pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Put returns the operation that sets a key.
func Put(key, value []byte) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key, Value: value}}}
}

// Delete returns the operation that removes a key.
func Delete(key []byte) *api.Op {
	return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: key}}}
}

// If returns the condition that key exists and compares so with value.
func If(key []byte, comparison api.Comparison, value []byte) []*api.Condition {
	return []*api.Condition{{Key: key, Target: api.Target_TARGET_VALUE, Comparison: comparison, Value: value}}
}
