package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

const (
	// roundIDs is the most IDs that one round moves. Each round can cost the posts in flight a retry.
	roundIDs = 20_000
	// roundsAtOnce keep copies going while earlier rounds pause and purge. Together they take about 32 MB of memory.
	roundsAtOnce = 8
	// purgeWrites is how many batches of deletes are in flight.
	purgeWrites = 64
	// purgePause lets posters learn of a round before its purge could turn them away. With no
	// pause, rounds can follow each other faster than a distant post can look and then write.
	purgePause = 300 * time.Millisecond
	// A sweep pauses this many times as long, since its copies may have left a backlog. A purge must wait for each
	// transfer that was sent before the round, and holds up all later transfers meanwhile.
	sweepPauses = 4
)

// move is one pass of archiving.
type move struct {
	*Ledger
	m Merchant
	// first and last are the numbers of the entries to move.
	first, last int64
	// pace is set if posts began the pass, and so are probably going on.
	pace *pace
	// asOf covers every range that the pass relies on, or else the pass must begin again.
	asOf checkpoint
	// checking is the latest check that had begun before the pass copied anything.
	checking int64
	// shelf is the name of the shelf for its blocks.
	shelf string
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
	return l.archive(ctx, m, keep, nil)
}

// oldestLive returns m's head, and the number of the oldest entry in its group, or 1.
func (l *Ledger) oldestLive(ctx context.Context, m Merchant) (head, int64, error) {
	stored, err := l.get(ctx, m.keys().of(movedKey))
	if err != nil {
		return head{}, 1, err
	}
	moved, err := m.parseFingerprint(stored.Ops[0])
	if err != nil {
		return head{}, 1, err
	}
	// A scan from the first entry would step over all those that were lately deleted.
	in := l.history(m)
	_ = in.saw(stored) // The first result is never of another history.
	h, oldest, err := in.readHead(ctx, client.Scan(m.keys().entries(liveEntries, moved.last+1, maxSeq), client.ScanOptions{MaxKeys: 1}))
	if err != nil || len(oldest[0].Kvs) == 0 {
		return h, 1, err
	}
	e, err := m.parseEntry(oldest[0].Kvs[0])
	return h, e.Seq, err
}

// archive is Archive, at the given pace.
func (l *Ledger) archive(ctx context.Context, m Merchant, keep int64, pace *pace) (int64, error) {
	for {
		if last, err := l.archiveOnce(ctx, m, keep, pace); !errors.Is(err, errRecovered) {
			return last, err
		}
	}
}

func (l *Ledger) archiveOnce(ctx context.Context, m Merchant, keep int64, pace *pace) (int64, error) {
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
	v := move{Ledger: l, m: m, first: oldest, last: last, pace: pace, asOf: asOf, checking: checking, shelf: shelfName(asOf, h.created)}
	if err := v.all(ctx, spared); err != nil {
		return 0, err
	}
	return last, nil
}

// all moves the IDs and the entries, neither of which depends on where the other is. A round of IDs is a dozen round
// trips, so a sweep moves the entries meanwhile. They are most of the bytes, and posts are adding to them.
func (v move) all(ctx context.Context, spared int64) error {
	if v.pace != nil {
		var both errgroup.Group
		both.Go(func() error { return v.ids(ctx, spared) })
		both.Go(func() error { return v.entries(ctx) })
		return both.Wait()
	}
	if err := v.ids(ctx, spared); err != nil {
		return err
	}
	return v.entries(ctx)
}

// ids moves the IDs of the entries up to last, and all but spared of the refused
// ones. Those have no entry to be found by, so it goes through the IDs themselves.
func (v move) ids(ctx context.Context, spared int64) error {
	rounds, ctx := errgroup.WithContext(ctx)
	rounds.SetLimit(roundsAtOnce)
	err := v.eachRound(ctx, spared, func(records []*client.KeyValue) {
		rounds.Go(func() error { return v.round(ctx, records) })
	})
	return cmp.Or(rounds.Wait(), err)
}

// eachRound gathers the records that ids moves, and calls start for each round of them.
func (v move) eachRound(ctx context.Context, spared int64, start func([]*client.KeyValue)) error {
	k := v.m.keys()
	var round []*client.KeyValue
	for page, err := range v.pages(ctx, k.ids(liveIDs, "", "")) {
		if err != nil {
			return err
		}
		for _, kv := range page {
			record, err := v.m.parseIDRecord(k.nameIn(liveIDs, kv.Key), kv.Value)
			switch {
			case err != nil:
				return err
			case record.refusal != "" && spared > 0:
				spared--
			case record.seq <= v.last:
				// The page's memory is not kept for the sake of a few records.
				round = append(round, &client.KeyValue{Key: slices.Clone(kv.Key), Value: slices.Clone(kv.Value), ModRevision: kv.ModRevision, Writer: kv.Writer})
			}
			if len(round) == roundIDs {
				start(round)
				round = nil
			}
		}
	}
	if len(round) > 0 {
		start(round)
	}
	return nil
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
	pause := v.pause
	if v.pace != nil {
		pause *= sweepPauses
	}
	paused := time.After(pause)
	if err := v.listRefusals(ctx, refused); err != nil {
		return err
	}
	<-paused
	if err := v.stillHave(ctx, copies); err != nil {
		return err
	}

	purges, ctx := errgroup.WithContext(ctx)
	purges.SetLimit(purgeWrites)
	for len(records) > 0 {
		ops, cost, idBytes := []client.Op{k.head().field(purgedField).Raise(round)}, 0, 0
		for ; len(records) > 0 && cost < writeCost; records = records[1:] {
			ops, cost = append(ops, client.Delete(string(records[0].Key))), cost+keyCost+len(records[0].Key)
			idBytes += len(records[0].Key) - len(k) - len(liveIDs)
		}
		v.pace.wait(cost)
		purges.Go(func() error {
			_, err := v.purge(ctx, revision, ops...)
			v.pace.free(len(ops)-1, idBytes)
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
		return 0, v.m.notNumbers(string(k.head()))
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
