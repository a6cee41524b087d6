package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// A key with its value and record comes to about 1,000 bytes, as a large ledger
	// entry does.
	valueBytes, storedBytes = 950, 1000
	blockKeys               = 250
	blockBytes              = blockKeys * storedBytes
	blocksAtOnce            = 12
	// A block may be refused for as long as a compaction holds up the replicas.
	blockTimeout = 2 * time.Minute
)

// filler is data that does not compress, in blocks that are each one batch. A
// block's content is a function of its prefix, so nothing has to be remembered.
type filler struct {
	blocks int
	prefix func(block int) string
}

// fullRanges puts the given number of bytes in each range, between its merchants.
// It goes round the ranges, so that each has some of the oldest log entries.
func (c *cluster) fullRanges(size int) filler {
	ranges := c.layout.Ranges
	return filler{ranges * (size / blockBytes), func(block int) string {
		r, nth := block%ranges, block/ranges
		merchant := r*lab.MerchantsPerRange + 1 + nth%(lab.MerchantsPerRange-1)
		return fmt.Sprintf("%s/{%08d-%d}/", lab.Regions[r*len(lab.Regions)/ranges], merchant, nth)
	}}
}

// giantGroup puts the given number of bytes in one key group.
func giantGroup(size int) filler {
	return filler{size / blockBytes, func(block int) string { return fmt.Sprintf("%s/filler/%07d/", giant, block) }}
}

func (f filler) bytes() int { return f.blocks * blockBytes }

func (f filler) content(block int) (keys []string, values [][]byte) {
	prefix, data := f.prefix(block), make([]byte, blockKeys*valueBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(prefix))).Read(data) // never fails
	for i := range blockKeys {
		keys, values = append(keys, fmt.Sprintf("%s%03d", prefix, i)), append(values, data[i*valueBytes:][:valueBytes])
	}
	return keys, values
}

func (f filler) put(ctx context.Context, kv *client.Client, block int) error {
	var b client.Batch
	keys, values := f.content(block)
	for i, key := range keys {
		b.Then = append(b.Then, client.Put(key, values[i]))
	}
	_, err := kv.Do(ctx, b)
	return err
}

func (f filler) compare(ctx context.Context, kv *client.Client, block int) error {
	page, err := kv.Scan(ctx, client.Prefix(f.prefix(block)), client.ScanOptions{})
	if err != nil {
		return err
	}
	keys, values := f.content(block)
	if len(page.KeyValues) != len(keys) {
		return fmt.Errorf("there are %d keys, and %d were written", len(page.KeyValues), len(keys))
	}
	for i, found := range page.KeyValues {
		if string(found.Key) != keys[i] || !bytes.Equal(found.Value, values[i]) {
			return fmt.Errorf("%s is not as it was written", keys[i])
		}
	}
	return nil
}

func (f filler) write(ctx context.Context, kv *client.Client) error {
	return f.each(ctx, kv, "wrote", f.put)
}

func (f filler) verify(ctx context.Context, kv *client.Client) error {
	return f.each(ctx, kv, "read back", f.compare)
}

func (f filler) each(ctx context.Context, kv *client.Client, did string, do func(context.Context, *client.Client, int) error) error {
	began := time.Now()
	all, running := errgroup.WithContext(ctx)
	all.SetLimit(blocksAtOnce)
	for block := 0; block < f.blocks && running.Err() == nil; block++ {
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(running, blockTimeout)
			defer cancel()
			if err := do(ctx, kv, block); err != nil {
				return fmt.Errorf("block %s: %w", f.prefix(block), err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	log.Printf("%s %d MB in %.0f s", did, f.bytes()/MB, time.Since(began).Seconds())
	return ctx.Err()
}
