package ledger

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// copyWrites is the most writes that a copier has in flight, which is 4.6 MB of usual entries.
const copyWrites = 192

// copyKeys has one key for each range that took some copies.
type copyKeys map[uint64]string

// moved gives each key the same name in another place.
func (k keys) moved(from, to string) func(*client.KeyValue) string {
	return func(kv *client.KeyValue) string { return k.id(to, k.nameIn(from, kv.Key)) }
}

// copier writes values, unchanged, under other keys. A copy may arrive late or twice.
// Values change only in a recovery: see stamp.
type copier struct {
	move
	keyOf func(*client.KeyValue) string
	// ctx ends at the first write that fails.
	ctx    context.Context
	writes *errgroup.Group

	mu     sync.Mutex
	copies copyKeys
}

func (v move) newCopier(ctx context.Context, keyOf func(*client.KeyValue) string, copies copyKeys) *copier {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(copyWrites)
	return &copier{move: v, keyOf: keyOf, ctx: ctx, writes: writes, copies: copies}
}

// copyAll returns once all of kvs have been copied, and adds to copies.
func (v move) copyAll(ctx context.Context, kvs []*client.KeyValue, keyOf func(*client.KeyValue) string, copies copyKeys) error {
	c := v.newCopier(ctx, keyOf, copies)
	c.send(kvs)
	return c.writes.Wait()
}

// send returns once the writes for kvs are all on their way.
func (c *copier) send(kvs []*client.KeyValue) {
	for len(kvs) > 0 {
		var pairs []*client.Pair
		cost := 0
		for ; len(kvs) > 0; kvs = kvs[1:] {
			pair := &client.Pair{Key: []byte(c.keyOf(kvs[0])), Value: kvs[0].Value, Writer: kvs[0].Writer}
			more := keyCost + len(pair.Key) + len(pair.Value)
			if cost+more > writeCost && len(pairs) > 0 {
				break
			}
			pairs, cost = append(pairs, pair), cost+more
		}
		c.pace.wait(cost)
		c.writes.Go(func() error { return c.put(pairs) })
	}
}

// put takes one write for each range that has some of the keys.
func (c *copier) put(pairs []*client.Pair) error {
	for len(pairs) > 0 {
		result, err := c.kv.Do(c.ctx, client.Batch{Then: []client.Op{client.PutManyInFirstRange(pairs)}})
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.copies[result.Range] = string(pairs[0].Key)
		c.mu.Unlock()
		pairs = pairs[result.Ops[0].Number:]
	}
	return nil
}
