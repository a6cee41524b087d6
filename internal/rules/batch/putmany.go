package batch

import (
	"bytes"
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
		if e.data.exhausted() {
			return errExamined
		}
		e.set(found, p.Value)
		out.Number++
	}
	return nil
}
