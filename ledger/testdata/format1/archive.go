package format1

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

const (
	// Each move of the mark costs the posts in flight a retry, and an Archive
	// that is interrupted loses the copying since the last move.
	archiveStep = 100_000
	// Two writes for each entry and a 30 ms round trip make 8,000 entries a
	// second, more than one merchant may post.
	archiveWrites = 500
	// deletesPerBatch is well within a batch's limit on operations.
	deletesPerBatch = 50
)

// Archive moves all but the newest keep of m's entries, with their IDs, out of
// its key group, which cannot be split, to keys that can. It returns the number
// of the last archived entry.
//
// No call's answer changes. From then on each of m's posts takes one more read.
// Archive may run beside posts and beside itself. After an error, run it again.
func (l *Ledger) Archive(ctx context.Context, m Merchant, keep int64) (int64, error) {
	if keep < 1 {
		return 0, fmt.Errorf("%w: keep at least the newest entry", ErrInvalid)
	}
	if err := m.check(); err != nil {
		return 0, err
	}
	newest, err := l.number(ctx, m, seqKey)
	if err != nil {
		return 0, err
	}
	for {
		mark, err := l.readMark(ctx, m)
		if err != nil {
			return 0, err
		}
		if err := l.purge(ctx, m, mark); err != nil {
			return 0, err
		}
		if mark >= newest-keep {
			return mark, nil
		}
		if err := l.advance(ctx, m, mark, min(newest-keep, mark+archiveStep)); err != nil {
			return 0, err
		}
	}
}

// advance copies the entries after mark up to next, and then raises the mark,
// unless another Archive has.
func (l *Ledger) advance(ctx context.Context, m Merchant, mark, next int64) error {
	k := m.keys()
	err := l.walk(ctx, m, mark+1, next, func(page []Entry) error {
		writes, ctx := errgroup.WithContext(ctx)
		writes.SetLimit(archiveWrites)
		for _, e := range page {
			entry := append(strconv.AppendInt(nil, e.Balance, 10), entryTail(e.ID, e.Amount, e.Data)...)
			record := idRecord{seq: e.Seq, balance: e.Balance, content: digestOf(e.Amount, e.Data)}
			writes.Go(func() error { return l.kv.Put(ctx, k.entry(archiveEntries, e.Seq), entry) })
			writes.Go(func() error { return l.kv.Put(ctx, k.id(archiveIDs, e.ID), record.encode()) })
		}
		return writes.Wait()
	})
	if err != nil {
		return err
	}
	_, err = l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{markIs(k, mark)},
		Then: []client.Op{client.Put(k.of(archivedKey), strconv.AppendInt(nil, next, 10))},
	})
	return err
}

// purge deletes the live keys of the entries up to mark, oldest first. IDs go
// before their entries, through which the next purge finds what this one left.
func (l *Ledger) purge(ctx context.Context, m Merchant, mark int64) error {
	k := m.keys()
	for first := int64(1); first <= mark; {
		page, err := l.page(ctx, m, k.entries(liveEntries, first, mark))
		if err != nil || len(page) == 0 {
			return err
		}
		var deletes errgroup.Group
		for chunk := range slices.Chunk(page, deletesPerBatch) {
			var b client.Batch
			for _, e := range chunk {
				b.Then = append(b.Then, client.Delete(k.id(liveIDs, e.ID)))
			}
			deletes.Go(func() error {
				_, err := l.kv.Do(ctx, b)
				return err
			})
		}
		if err := deletes.Wait(); err != nil {
			return err
		}
		last := page[len(page)-1].Seq
		if _, err := l.kv.DeleteRange(ctx, k.entries(liveEntries, page[0].Seq, last)); err != nil {
			return err
		}
		first = last + 1
	}
	return nil
}

func markIs(k keys, mark int64) client.Condition {
	if mark == 0 {
		return client.Missing(k.of(archivedKey))
	}
	return client.Value(k.of(archivedKey), client.Equal, strconv.AppendInt(nil, mark, 10))
}

// readMark returns the entry up to which m's archive is complete.
func (l *Ledger) readMark(ctx context.Context, m Merchant) (int64, error) {
	mark, err := l.number(ctx, m, archivedKey)
	if mark > 0 {
		l.marks.raise(m, mark)
	}
	return mark, err
}

// maxMarks is far more merchants than are large enough to archive.
const maxMarks = 1 << 18

// marks remembers the marks that have been read. One that is stale or forgotten
// costs a post one more attempt.
type marks struct {
	mu sync.RWMutex
	of map[Merchant]int64
}

func (c *marks) get(m Merchant) int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.of[m]
}

func (c *marks) raise(m Merchant, mark int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil || len(c.of) >= maxMarks {
		c.of = map[Merchant]int64{}
	}
	c.of[m] = max(c.of[m], mark)
}
