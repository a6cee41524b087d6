package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"tallybrook.example/leasekeeper/client"
)

// muchData has one key group, which no split can divide the work on.
func muchData(c *cluster, sizeMB int) []step {
	data, span := giantGroup(sizeMB*MB), client.Prefix(giant)
	keys := data.blocks * blockKeys
	verify := func(ctx context.Context) error { return data.verify(ctx, c.kv) }
	return slices.Concat([]step{
		{"write", 1, func(ctx context.Context) error { return data.write(ctx, c.kv) }},
		{"scan, in Go", repeats, c.scans(keys, span, client.ScanOptions{})},
		{"scan in reverse, in Go", repeats, c.scans(keys, span, client.ScanOptions{Reverse: true})},
		{"scan the last 100 keys, in Go", repeats, c.scans(100, span, client.ScanOptions{Reverse: true, MaxKeys: 100})},
		{"scan", 1, c.printsLines(keys, "scan", giant)},
		{"scan --keys-only", repeats, c.printsLines(keys, "scan", "--keys-only", giant)},
	}, c.restarts(), c.rebuild(), c.backupAndRestore(), []step{
		{"read it back", 0, verify},
		{"delete --prefix", 1, c.prints(fmt.Sprintf("deleted %d keys", keys), "delete", "--prefix", giant)},
		{"scan what was deleted, in Go", repeats, c.scans(0, span, client.ScanOptions{})},
	})
}

// valueCount is enough for several flushes of the largest values.
const valueCount = 100

// largeValues writes and reads one value at a time.
func largeValues(c *cluster, sizeKB int) []step {
	key := func(i int) string { return fmt.Sprintf("%s/value/%03d", giant, i) }
	values := make([][]byte, valueCount)
	for i := range values {
		values[i] = make([]byte, sizeKB*1000)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(values[i]) // never fails
	}
	same := func(i int, got []byte, err error) error {
		if err == nil && !bytes.Equal(got, values[i]) {
			return fmt.Errorf("%s is not as it was written", key(i))
		}
		return err
	}
	each := func(do func(ctx context.Context, i int) error) func(context.Context) error {
		return func(ctx context.Context) (err error) {
			for i := 0; i < valueCount && err == nil; i++ {
				err = do(ctx, i)
			}
			return err
		}
	}
	get := each(func(ctx context.Context, i int) error {
		found, err := c.kv.Get(ctx, key(i))
		return same(i, found.GetValue(), err)
	})
	return slices.Concat([]step{
		{"100 puts, in Go", 1, each(func(ctx context.Context, i int) error { return c.kv.Put(ctx, key(i), values[i]) })},
		{"100 gets, in Go", repeats, get},
		{"put", repeats, func(ctx context.Context) error {
			return c.command(ctx, bytes.NewReader(values[0]), nil, "put", key(0))
		}},
		{"get", repeats, func(ctx context.Context) error {
			var out bytes.Buffer
			err := c.command(ctx, nil, &out, "get", key(0))
			return same(0, out.Bytes(), err)
		}},
		{"txn", repeats, func(ctx context.Context) error {
			return c.command(ctx, bytes.NewReader(fmt.Appendf(nil, "then put %s/text %x\n", giant, values[0][:len(values[0])/2])), nil, "txn")
		}},
		{"scan", repeats, c.printsLines(valueCount+1, "scan", giant)},
		{"scan --keys-only", repeats, c.printsLines(valueCount+1, "scan", "--keys-only", giant)},
	}, c.backupAndRestore(), []step{{"read them back", 0, get}})
}
