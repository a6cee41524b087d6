package batch

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

// lonePutMany returns b's PutMany if b is nothing else, and otherwise nil.
func lonePutMany(b *api.Batch) *api.PutMany {
	if len(b.ThenOps) != 1 || len(b.Conditions)+len(b.ElseOps) > 0 {
		return nil
	}
	return b.ThenOps[0].GetPutMany()
}

func (c *checker) putMany(pairs []*api.Pair) error {
	if len(pairs) == 0 || len(pairs) > MaxOps {
		return fmt.Errorf("a put_many has %d keys, and must have from 1 to %d", len(pairs), MaxOps)
	}
	var last []byte
	for _, p := range pairs {
		switch {
		case bytes.Compare(last, p.GetKey()) >= 0:
			return errors.New("the keys of a put_many must be in order, all different, and not empty")
		case len(p.Key) > MaxKeyBytes || len(p.Value) > MaxValueBytes:
			return fmt.Errorf("key %.40q is past the limit of %d bytes, or its value past %d", p.Key, MaxKeyBytes, MaxValueBytes)
		}
		last = p.Key
	}
	c.shape = Shape{Key: pairs[0].Key, Writes: true, Grows: true}
	return nil
}

// putMany stops where the range ends. The keys are in order, so those written are a prefix.
func (e *Evaluator) putMany(many *api.PutMany, out *api.OpResult) error {
	for _, p := range many.Pairs {
		if !e.bounds.Contains(p.Key) {
			break
		}
		found, err := e.data.load(p.Key)
		if err != nil {
			return err
		}
		if e.exhausted() {
			return errExamined
		}
		e.set(found, p.Value, p.Writer)
		out.Number++
	}
	return nil
}

// WholePutMany returns b's PutMany if b is nothing else and asks for all of its keys to be
// written, whichever ranges they are in. Otherwise it returns nil.
func WholePutMany(b *api.Batch) *api.PutMany {
	if b == nil {
		return nil
	}
	if many := lonePutMany(b); !many.GetFirstRangeOnly() {
		return many
	}
	return nil
}

// PutEveryRange runs a request that has a WholePutMany, by calling send until no key is left.
// The first call has the request itself, so a bad key is refused before any is written.
// It returns the last response, whose number counts all the keys. After an error, written counts
// the keys of the earlier ranges.
func PutEveryRange(req *api.Request, send func(*api.Request) (*api.Response, error)) (_ *api.Response, written int64, _ error) {
	pairs := lonePutMany(req.Batch).Pairs
	for step := req; ; {
		resp, err := send(step)
		if err != nil {
			return nil, written, err
		}
		if written += resp.Result.Results[0].Number; written >= int64(len(pairs)) {
			resp.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Number: written}}}
			return resp, written, nil
		}
		rest := &api.Op{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: pairs[written:]}}}
		step = &api.Request{
			Batch: &api.Batch{ThenOps: []*api.Op{rest}}, Id: nextID(step.Id),
			Space: req.Space, Background: req.Background, Caller: req.Caller,
		}
	}
}

// nextID returns the ID of the step after the one with id, or nil if the sender chooses IDs. A
// repeat of a step gets its first result, so a repeat of the whole request takes the same steps
// under the same IDs, and writes no key twice.
func nextID(id *api.RequestID) *api.RequestID {
	if id == nil {
		return nil
	}
	sum := sha256.Sum256(id.Nonce)
	return &api.RequestID{UnixMilli: id.UnixMilli, Nonce: sum[:NonceBytes]}
}
