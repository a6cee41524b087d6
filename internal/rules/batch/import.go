package batch

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

// MaxImportKeys bounds one Import, since every replica's loop decodes it.
const MaxImportKeys = 4096

// Imported returns b's Import if b is nothing else, and otherwise nil. No
// Evaluator runs such a batch: it reads nothing, so its keys are simply stored.
func Imported(b *api.Batch) *api.Import { return onlyOp(b).GetImport() }

// onlyOp returns b's operation if b has one and nothing else, and otherwise nil.
func onlyOp(b *api.Batch) *api.Op {
	if len(b.GetThenOps()) != 1 || len(b.Conditions)+len(b.ElseOps) > 0 {
		return nil
	}
	return b.ThenOps[0]
}

func (c *checker) importedPart(in *api.Import) error {
	if len(in.Kvs) > 0 {
		return errors.New("an import has either keys or a part of a transaction")
	}
	c.shape = Shape{Key: in.Part.Group, Writes: true, Grows: true}
	return checkGroup(in.Part.Group)
}

func (c *checker) imported(kvs []*api.KeyValue) error {
	if len(kvs) == 0 || len(kvs) > MaxImportKeys {
		return fmt.Errorf("an import has %d keys, and must have from 1 to %d", len(kvs), MaxImportKeys)
	}
	var last []byte
	for _, kv := range kvs {
		switch {
		case bytes.Compare(last, kv.GetKey()) >= 0:
			return errors.New("an import's keys must be in order, and not empty")
		case len(kv.Key) > MaxKeyBytes || len(kv.Value) > MaxValueBytes:
			return fmt.Errorf("imported key %.40q is past the limit of %d bytes, or its value past %d", kv.Key, MaxKeyBytes, MaxValueBytes)
		case kv.Version < 1 || kv.CreateRevision < 1 || kv.ModRevision < kv.CreateRevision:
			return fmt.Errorf("no write gives imported key %.40q its version and revisions", kv.Key)
		}
		last = kv.Key
	}
	c.shape = Shape{Key: kvs[0].Key, Writes: true, Grows: true}
	return nil
}
