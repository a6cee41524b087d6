package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// A recovery takes each range that it rebuilds back to a moment of its own. A merchant's key
// group and its archive can then disagree: the archive may lack IDs that have left the group,
// or have receipts for entries that the group has lost. So after a recovery nothing is
// concluded from the archive until the merchant has been checked.

// recoveryLeap is less than any recovery adds to a range's revisions. One that starts no epoch
// also puts the range's lease sequence this far above every earlier one in the cluster.
const recoveryLeap = 1 << 20

// errRecovered ends a call, or a pass of archiving, whose reads or copies a recovery may have undone.
var errRecovered = errors.New("a recovery has come between")

// checkpoint is the moment as of which a merchant has been checked, or 0. Recovery epochs and lease
// sequences are on one scale, since a range's sequence starts again from each new epoch.
type checkpoint int64

// checkpointOf returns the lowest checkpoint that is not before the given result.
func checkpointOf(result client.Result) checkpoint {
	return checkpoint(max(result.RecoveryEpoch, result.LeaseSequence))
}

// covers reports whether the range that gave a result has not been rebuilt since. The range's epoch
// says so. A restore starts none, and nor does a recovery by release 0.2 or before an upgrade from it has
// been finalized. Those all come before a range's first epoch, and show as a leap in its lease sequence.
func (c checkpoint) covers(result client.Result) bool {
	if result.RecoveryEpoch != 0 {
		return checkpoint(result.RecoveryEpoch) <= c
	}
	return checkpoint(result.LeaseSequence) < c+recoveryLeap
}

// rulesOut reports whether the result of getting an archived record shows, as of c, that there is none.
func (c checkpoint) rulesOut(result client.Result) bool {
	return len(result.Ops[0].Kvs) == 0 && c.covers(result)
}

// eraOf returns a number that changes whenever the range that gave a result is rebuilt, and seldom otherwise.
func eraOf(result client.Result) uint64 {
	return cmp.Or(result.RecoveryEpoch, result.LeaseSequence/recoveryLeap)
}

// sourceOf returns what a page says of the ranges that it came from.
func sourceOf(page client.Page) client.Result {
	return client.Result{RecoveryEpoch: page.RecoveryEpoch, LeaseSequence: page.LeaseSequence}
}

func (l *Ledger) get(ctx context.Context, key string) (client.Result, error) {
	return l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(key)}})
}

// number reads one of the group's keys that hold a number, which is 0 if it is missing.
func (l *Ledger) number(ctx context.Context, m Merchant, name string) (n int64, result client.Result, err error) {
	if result, err = l.get(ctx, m.keys().of(name)); err == nil {
		_, err = m.parseNumbers(result.Ops[0], &n)
	}
	return n, result, err
}

// archivedRecord returns the first answer for an ID that is in the archive, or ErrNotFound. That
// holds only if the group still has the check that it returns, which a recovery can take away.
func (l *Ledger) archivedRecord(ctx context.Context, m Merchant, id string) (*client.KeyValue, checkpoint, error) {
	for {
		before := checkpoint(l.checked.get(m))
		result, err := l.get(ctx, m.keys().id(archiveIDs, id))
		if err != nil {
			return nil, 0, err
		}
		// A missing record rests on the archive alone, and one that is there on the group too.
		found := result.Ops[0].Kvs
		if !before.rulesOut(result) {
			if now, err := l.checkedSince(ctx, m, result); err != nil {
				return nil, 0, err
			} else if now != before {
				continue // The check may have come after the read.
			}
		}
		if len(found) == 0 {
			return nil, before, ErrNotFound
		}
		if before == 0 {
			return found[0], before, nil
		}
		w := &witness{Requester: l.kv}
		kv, err := l.confirmed(ctx, w, m, id, found[0])
		if before.covers(w.latest) {
			return kv, before, err
		}
		if _, err := l.checkedSince(ctx, m, w.latest); err != nil {
			return nil, 0, err
		}
	}
}

// stillChecked returns the condition that the group has the check c, if there is one.
func (k keys) stillChecked(c checkpoint) []client.Condition {
	if c == 0 {
		return nil
	}
	return []client.Condition{client.Integer(k.of(checkedKey), client.Greater, int64(c)-1)}
}

// notRebuiltSince holds, after a write to the head in the same batch, only if the group has not been
// rebuilt since it had the given revision. Very many writes since then make it fail too.
func (k keys) notRebuiltSince(revision int64) client.Condition {
	return client.ModRevision(k.of(headKey), client.Less, revision+recoveryLeap)
}

// witness keeps the highest recovery epoch and lease sequence that Do has returned. It serves one goroutine.
type witness struct {
	client.Requester
	latest client.Result
}

func (w *witness) Do(ctx context.Context, b client.Batch) (client.Result, error) {
	result, err := w.Requester.Do(ctx, b)
	w.latest.RecoveryEpoch = max(w.latest.RecoveryEpoch, result.RecoveryEpoch)
	w.latest.LeaseSequence = max(w.latest.LeaseSequence, result.LeaseSequence)
	return result, err
}

// checkedSince returns a checkpoint that covers m's group and the range that gave seen.
// It waits for a check if need be, which goes on even if ctx ends.
func (l *Ledger) checkedSince(ctx context.Context, m Merchant, seen client.Result) (checkpoint, error) {
	for {
		stored, group, err := l.number(ctx, m, checkedKey)
		if err != nil {
			return 0, err
		}
		if c := checkpoint(stored); c.covers(group) && c.covers(seen) {
			l.checked.set(m, stored)
			return c, nil
		}
		select {
		case outcome := <-l.checks.DoChan(m.String(), func() (any, error) {
			return nil, l.check(context.WithoutCancel(ctx), m, max(checkpointOf(group), checkpointOf(seen)))
		}):
			if outcome.Err != nil && !errors.Is(outcome.Err, errRecovered) {
				return 0, outcome.Err
			}
		case <-ctx.Done():
			return 0, fmt.Errorf("%w: the ledger of %v is being checked after a recovery: %w", client.ErrUnavailable, m, ctx.Err())
		}
	}
}

// check voids what the archive has of a history that the group has lost, and records the
// checkpoint if all adds up. An archive that has itself lost IDs cannot be put right: a
// repeat of one of them looks exactly like a new post.
func (l *Ledger) check(ctx context.Context, m Merchant, c checkpoint) error {
	// An archiver whose copies were lost could otherwise delete the originals once we have seen them.
	if err := l.raise(ctx, m.keys().of(checkingKey), c); err != nil {
		return err
	}
	key := m.keys().of(checkedKey)
	_, err := l.audit(ctx, m, nil, l.checkRecoveredIDs) // Posts wait for this, so it must not need the bucket.
	if damage, is := errors.AsType[*DamageError](err); is {
		return m.damaged("after a recovery, %s. A repeat could apply twice. To take posts all the same, set %s to %d", damage.Problem, key, c)
	} else if err != nil {
		return err
	}
	return l.raise(ctx, key, c)
}

func (l *Ledger) raise(ctx context.Context, key string, c checkpoint) error {
	_, err := l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.Integer(key, client.Less, int64(c))},
		Then: []client.Op{client.Put(key, strconv.AppendInt(nil, int64(c), 10))},
	})
	return err
}

// voidLostRecords only saves work, since no post believes such a record. It passes over those
// whose numbers have left the group, of which only a late copy can be of a lost history.
func (l *Ledger) voidLostRecords(ctx context.Context, m Merchant) error {
	_, oldest, err := l.oldestLive(ctx, m)
	if err != nil {
		return err
	}
	notes, err := l.listedNotes(ctx, m)
	if err != nil && !isDamage(err) { // A broken chain is left for checkLists to report.
		return err
	}
	k := m.keys()
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(purgeWrites)
	for kv, err := range l.kv.All(writing, k.ids(archiveIDs, "", ""), client.ScanOptions{}) {
		if err != nil {
			return cmp.Or(writes.Wait(), err)
		}
		// One that cannot be read is left for Reconcile to report.
		if record, err := m.parseIDRecord("", kv.Value); err == nil && !record.isVoid() && (record.refusal != "" || record.seq >= oldest) {
			writes.Go(func() error {
				if notes.lacks(k.nameIn(archiveIDs, kv.Key)) {
					return l.voidUnlisted(writing, m, kv, record, notes.last)
				}
				return l.voidIfLost(writing, m, kv, record)
			})
		}
	}
	return writes.Wait()
}

// voidIfLost makes a record in the archive void if the group shows another answer for its ID, or
// another post or none under its number. The key must stay. It leads a repeat to any stamped copy,
// and to a check if a later recovery brings the record's history back.
func (l *Ledger) voidIfLost(ctx context.Context, m Merchant, kv *client.KeyValue, record idRecord) error {
	k := m.keys()
	id := k.nameIn(archiveIDs, kv.Key)
	h, live, err := l.readHead(ctx, m, client.Get(k.id(liveIDs, id)), client.Get(k.entry(liveEntries, record.seq)))
	if err != nil {
		return err
	}
	lost := record.seq > h.seq
	if answer := live[0].Kvs; len(answer) > 0 {
		lost = !bytes.Equal(answer[0].Value, kv.Value)
	} else if entry := live[1].Kvs; len(entry) > 0 {
		e, err := m.parseEntry(entry[0])
		lost = err == nil && e.ID != id
	}
	if !lost {
		return nil
	}
	return l.voidCopy(ctx, kv, record)
}

// voidUnlisted is voidIfLost for a note that the chain from last back does not have. It spares each repeat a search of the whole chain.
func (l *Ledger) voidUnlisted(ctx context.Context, m Merchant, kv *client.KeyValue, record idRecord, last listName) error {
	k := m.keys()
	id := k.nameIn(archiveIDs, kv.Key)
	latest, err := l.latestCopy(ctx, m, id, kv)
	if err != nil {
		return err
	}
	switch group, err := l.history(m).read(ctx, client.Get(k.id(liveIDs, id)), client.Get(k.of(listedKey))); {
	case err != nil:
		return err
	case len(group[0].Kvs) > 0 || lastList(group[1]) != last:
		return l.voidIfLost(ctx, m, kv, record)
	}
	if err := l.voidCopy(ctx, latest, record); err != nil || latest == kv {
		return err
	}
	return l.voidCopy(ctx, kv, record)
}

func (l *Ledger) voidCopy(ctx context.Context, kv *client.KeyValue, record idRecord) error {
	// Another client may have finished its check, and archived a new record here.
	key := string(kv.Key)
	_, err := l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.ModRevision(key, client.Equal, kv.ModRevision)},
		Then: []client.Op{client.Put(key, voidRecord(record.content))},
	})
	return err
}
