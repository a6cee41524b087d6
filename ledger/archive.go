package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

const (
	// roundIDs is the most IDs that one round moves, which takes about 20 MB of
	// memory. Each round can cost the posts in flight a retry.
	roundIDs = 100_000
	// copyBytes keeps a write of copies under the size at which a busy node puts it behind
	// posts. History would then arrive faster than it leaves just when that matters most.
	copyBytes = 24 << 10
	// copyWrites is how many of those are in flight, which is a whole page of entries.
	copyWrites = 192
	// moveKeys is the most entries that are read and then deleted at a time, which one batch allows.
	moveKeys = 10_000
	// deletesPerBatch keeps a batch of usual IDs under that size too.
	deletesPerBatch = 200
	// purgeWrites is how many batches of deletes are in flight.
	purgeWrites = 64
	// purgePause lets posters learn of a round before its purge could turn them away. With no
	// pause, rounds can follow each other faster than a distant post can look and then write.
	purgePause = 300 * time.Millisecond
	// A sweep that keeps up has one part in gentleness of those writes in flight, which is about
	// 600 KB. Nodes that take a whole page at once are slow to fail over for the next 2 s.
	gentleness = 8
)

// move is one pass of archiving.
type move struct {
	*Ledger
	m Merchant
	// first and last are the numbers of the entries to move.
	first, last int64
	// sweeping means that posts began it, and are probably going on.
	sweeping bool
	// asOf covers every range that the pass relies on, or else the pass must begin again.
	asOf checkpoint
	// checking is the latest check that had begun before the pass copied anything.
	checking int64
}

// inFlight returns how many writes to keep in flight, of the most that are allowed. A sweep
// uses them all once its entries and those posted since make more than two pages.
func (v move) inFlight(ctx context.Context, most int) (int, error) {
	if !v.sweeping {
		return most, nil
	}
	h, _, err := v.readHead(ctx, v.m)
	if err != nil || h.seq-v.first > 2*moveKeys {
		return most, err
	}
	return most / gentleness, nil
}

// Archive moves all but the newest keep of m's entries, with their IDs and its
// declined IDs, out of its key group, which cannot be split, to keys that can. It
// leaves a merchant alone that has at most keep entries and keep declines. It
// returns the number of the last archived entry.
//
// Posts do this by themselves once a group is large, so few programs need to call it.
// No call's answer changes. From then on each of m's posts takes one more read.
// Archive may run beside posts and beside itself. After an error, run it again.
func (l *Ledger) Archive(ctx context.Context, m Merchant, keep int64) (int64, error) {
	if keep < 1 {
		return 0, fmt.Errorf("%w: keep at least the newest entry", ErrInvalid)
	}
	if err := m.check(); err != nil {
		return 0, err
	}
	return l.archive(ctx, m, keep, false)
}

// oldestLive returns m's head, and the number of the oldest entry in its group, or 1.
func (l *Ledger) oldestLive(ctx context.Context, m Merchant) (head, int64, error) {
	h, oldest, err := l.readHead(ctx, m, client.Scan(m.keys().entries(liveEntries, 1, maxSeq), client.ScanOptions{MaxKeys: 1}))
	if err != nil || len(oldest[0].Kvs) == 0 {
		return h, 1, err
	}
	e, err := m.parseEntry(oldest[0].Kvs[0])
	return h, e.Seq, err
}

// archive is Archive, which gives way to posts if it is sweeping.
func (l *Ledger) archive(ctx context.Context, m Merchant, keep int64, sweeping bool) (int64, error) {
	for {
		if last, err := l.archiveOnce(ctx, m, keep, sweeping); !errors.Is(err, errRecovered) {
			return last, err
		}
	}
}

func (l *Ledger) archiveOnce(ctx context.Context, m Merchant, keep int64, sweeping bool) (int64, error) {
	asOf, err := l.checkedSince(ctx, m, client.Result{})
	if err != nil {
		return 0, err
	}
	checking, _, err := l.number(ctx, m, checkingKey)
	if err != nil {
		return 0, err
	}
	h, oldest, err := l.oldestLive(ctx, m)
	if err != nil {
		return 0, err
	}
	last := max(0, h.seq-keep, oldest-1)
	spared := keep
	if last > 0 {
		// Rounds need a head of format 2, and posts of format 1 must be shut out
		// before IDs move without a change of their mark.
		changed, err := l.convert(ctx, m)
		if changed {
			defer l.inBackground(m, l.sweepIfLarge) // Started now, it would repeat this pass's work.
		}
		if err != nil {
			return 0, err
		}
		spared = 0
	}
	v := move{Ledger: l, m: m, first: oldest, last: last, sweeping: sweeping, asOf: asOf, checking: checking}
	if err := v.ids(ctx, spared); err != nil {
		return 0, err
	}
	if err := v.entries(ctx); err != nil {
		return 0, err
	}
	return last, nil
}

// ids moves the IDs of the entries up to last, and all but spared of the refused
// ones. Those have no entry to be found by, so it goes through the IDs themselves.
func (v move) ids(ctx context.Context, spared int64) error {
	k := v.m.keys()
	var round []*client.KeyValue
	for kv, err := range v.kv.All(ctx, k.ids(liveIDs, "", ""), client.ScanOptions{}) {
		if err != nil {
			return err
		}
		record, err := v.m.parseIDRecord(k.nameIn(liveIDs, kv.Key), kv.Value)
		switch {
		case err != nil:
			return err
		case record.refusal != "" && spared > 0:
			spared--
		case record.seq <= v.last:
			// The page's memory is not kept for the sake of a few records.
			round = append(round, &client.KeyValue{Key: slices.Clone(kv.Key), Value: slices.Clone(kv.Value), ModRevision: kv.ModRevision})
		}
		if len(round) == roundIDs {
			if err := v.round(ctx, round); err != nil {
				return err
			}
			round = round[:0]
		}
	}
	if len(round) == 0 {
		return nil
	}
	return v.round(ctx, round)
}

// round copies records of IDs, takes the next round's number, and only then
// deletes them, in batches that say which round they purge. A post that finds an ID
// in neither place therefore finds purged above the round that it knew of.
func (v move) round(ctx context.Context, records []*client.KeyValue) error {
	refused, err := v.refusedAmong(ctx, records)
	if err != nil {
		return err
	}
	k := v.m.keys()
	copies := copyKeys{}
	if v.asOf > 0 {
		// These come first, so whoever finds the plain copy overwritten finds one of these.
		if err := v.copyAll(ctx, records, v.stampedID, copies); err != nil {
			return err
		}
	}
	if err := v.copyAll(ctx, records, k.moved(liveIDs, archiveIDs), copies); err != nil {
		return err
	}
	revision, err := v.touch(ctx)
	if err != nil {
		return err
	}
	round, err := v.nextRound(ctx, k, revision)
	if err != nil {
		return err
	}
	v.rounds.set(v.m, round)
	paused := time.After(v.pause)
	if err := v.listRefusals(ctx, refused); err != nil {
		return err
	}
	<-paused
	if err := v.stillHave(ctx, copies); err != nil {
		return err
	}

	limit, err := v.inFlight(ctx, purgeWrites)
	if err != nil {
		return err
	}
	purges, ctx := errgroup.WithContext(ctx)
	purges.SetLimit(limit)
	for chunk := range slices.Chunk(records, deletesPerBatch) {
		ops := []client.Op{k.head().field(purgedField).Raise(round)}
		for _, kv := range chunk {
			ops = append(ops, client.Delete(string(kv.Key)))
		}
		purges.Go(func() error {
			_, err := v.purge(ctx, revision, ops...)
			return err
		})
	}
	return purges.Wait()
}

// nextRound numbers a round by a new revision of the key group. A restore or a recovery
// takes the head back, but takes revisions forward. So a later round is still above any
// that a poster remembers from the lost history, which a mere count would not be.
func (v move) nextRound(ctx context.Context, k keys, revision int64) (int64, error) {
	copied := k.head().field(copiedField)
	result, err := v.kv.Do(ctx, client.Batch{Then: []client.Op{copied.Add(1), copied.Raise(revision)}})
	if err != nil {
		return 0, err
	}
	return result.Ops[1].Number, nil
}

// touchHead gives the head a new revision, and changes none of its numbers.
func (k keys) touchHead() client.Op { return k.head().field(copiedField).Add(0) }

// touch returns a new revision of the key group, in the history that the pass has read.
func (v move) touch(ctx context.Context) (int64, error) {
	k := v.m.keys()
	result, err := v.kv.Do(ctx, client.Batch{Then: []client.Op{k.touchHead()}})
	switch {
	case errors.Is(err, client.ErrNotInteger):
		return 0, v.m.damaged("%q does not hold the ledger's numbers", k.head())
	case err != nil:
		return 0, err
	}
	return result.Revision, v.insist(ctx, result)
}

// insist returns errRecovered, once the merchant has been checked, if the range that gave
// a result has been rebuilt since the pass began.
func (v move) insist(ctx context.Context, result client.Result) error {
	if v.asOf.covers(result) {
		return nil
	}
	_, err := v.checkedSince(ctx, v.m, result)
	return cmp.Or(err, errRecovered)
}

// stillHave asks each range that took copies whether it has been rebuilt, and may have lost them.
func (v move) stillHave(ctx context.Context, copies copyKeys) error {
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(purgeWrites)
	for _, key := range copies {
		asks.Go(func() error {
			result, err := v.get(ctx, key)
			if err != nil {
				return err
			}
			return v.insist(ctx, result)
		})
	}
	return asks.Wait()
}

// purge runs ops unless the group has been rebuilt since it had the given revision, or a check has begun
// or ended since the pass began. One that is retried across a recovery could delete the only copies left.
func (v move) purge(ctx context.Context, revision int64, ops ...client.Op) ([]*client.OpResult, error) {
	k := v.m.keys()
	result, err := v.kv.Do(ctx, client.Batch{Then: []client.Op{k.touchHead(), client.Nested(client.Batch{
		If: []client.Condition{
			k.notRebuiltSince(revision),
			client.Integer(k.of(checkedKey), client.Less, int64(v.asOf)+1),
			client.Integer(k.of(checkingKey), client.Less, v.checking+1),
		},
		Then: ops,
	})}})
	switch {
	case err != nil:
		return nil, err
	case !result.Ops[1].Batch.Succeeded:
		return nil, errRecovered
	}
	return result.Ops[1].Batch.Results, nil
}

// entries moves the entries up to last, oldest first, so that those left in the
// group never have a gap. No post depends on where an entry is.
func (v move) entries(ctx context.Context) error {
	if v.last < v.first {
		return nil
	}
	revision, err := v.touch(ctx)
	if err != nil {
		return err
	}
	k := v.m.keys()
	keyOf := k.moved(liveEntries, archiveEntries)
	if v.asOf > 0 {
		keyOf = v.stampedEntry
	}
	for rest := k.entries(liveEntries, 1, v.last); rest.Start < rest.End; {
		page, err := v.kv.Scan(ctx, rest, client.ScanOptions{MaxKeys: moveKeys})
		if err != nil || len(page.KeyValues) == 0 {
			return err
		}
		extend, err := v.extendFingerprint(ctx, page.KeyValues)
		if err != nil {
			return err
		}
		copies := copyKeys{}
		if err := v.copyAll(ctx, page.KeyValues, keyOf, copies); err != nil {
			return err
		}
		if err := v.stillHave(ctx, copies); err != nil {
			return err
		}
		rest.Start = string(page.KeyValues[len(page.KeyValues)-1].Key) + "\x00"
		if _, err := v.purge(ctx, revision, client.DeleteRange(client.Span{Start: string(page.KeyValues[0].Key), End: rest.Start}), extend); err != nil {
			return err
		}
	}
	return nil
}

// copyKeys has one key for each range that took some copies.
type copyKeys map[uint64]string

// moved gives each key the same name in another place.
func (k keys) moved(from, to string) func(*client.KeyValue) string {
	return func(kv *client.KeyValue) string { return k.of(to) + k.nameIn(from, kv.Key) }
}

// copyAll writes each value, unchanged, under another key, and adds to copies. A copy may
// arrive late or twice. Values change only in a recovery: see stamp.
func (v move) copyAll(ctx context.Context, kvs []*client.KeyValue, keyOf func(*client.KeyValue) string, copies copyKeys) error {
	limit, err := v.inFlight(ctx, copyWrites)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	note := func(inRange uint64, key []byte) {
		mu.Lock()
		defer mu.Unlock()
		copies[inRange] = string(key)
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(limit)
	for len(kvs) > 0 {
		var pairs []*client.Pair
		for size := 0; len(kvs) > 0 && len(pairs) < pageKeys && size < copyBytes; kvs = kvs[1:] {
			pair := &client.Pair{Key: []byte(keyOf(kvs[0])), Value: kvs[0].Value}
			pairs, size = append(pairs, pair), size+len(pair.Key)+len(pair.Value)
		}
		writes.Go(func() error { return v.putAll(ctx, pairs, note) })
	}
	return writes.Wait()
}

// putAll takes one write for each range that has some of the keys, and shows note the first.
func (l *Ledger) putAll(ctx context.Context, pairs []*client.Pair, note func(inRange uint64, key []byte)) error {
	for len(pairs) > 0 {
		result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.PutManyInFirstRange(pairs)}})
		if err != nil {
			return err
		}
		note(result.Range, pairs[0].Key)
		pairs = pairs[result.Ops[0].Number:]
	}
	return nil
}

// maxRounds is far more merchants than are large enough to archive.
const maxRounds = 1 << 18

// remembered has a number for each merchant with an archive. One that is stale or
// forgotten costs a post at most one more attempt.
type remembered struct {
	mu sync.RWMutex
	of map[Merchant]int64
}

func (c *remembered) get(m Merchant) int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.of[m]
}

// set takes the latest word, which is lower than an earlier one after a restore.
func (c *remembered) set(m Merchant, number int64) {
	if c.get(m) == number {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil || len(c.of) >= maxRounds {
		c.of = map[Merchant]int64{}
	}
	c.of[m] = number
}
