package client

import (
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Pair is a key and its value.
type Pair = api.Pair

// PutMany writes up to 1,024 keys of any groups, at the cost of one write for each range that
// they are in. They must be in order, and it must be alone in its batch.
//
// It writes all the keys or fails. Each range's keys are written atomically, and if a later
// range fails the error is a *PartialError. The Result describes the last range.
func PutMany(pairs []*Pair) Op {
	return Op{&api.Op{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: pairs}}}}
}

// PutManyInFirstRange is a PutMany that writes only the keys in the first key's range. Its
// result's Number counts them.
func PutManyInFirstRange(pairs []*Pair) Op {
	op := PutMany(pairs)
	op.p.GetPutMany().FirstRangeOnly = true
	return op
}

func (c *Client) putEveryRange(ctx context.Context, req *api.Request) (Result, error) {
	resp, written, err := batch.PutEveryRange(req, func(step *api.Request) (*api.Response, error) { return c.exchange(ctx, step) })
	if err != nil && written > 0 {
		return Result{}, fmt.Errorf("after writing %d keys: %w", written, &PartialError{Step: publicError(err)})
	}
	return newResult(resp, err)
}
