package format1

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/client"
)

// Positions in a post's batch.
const (
	ifIDUnused = 0

	addSeq     = 0
	addBalance = 1
)

// postAttempts allows for far more archive steps than can finish during one post.
const postAttempts = 8

// Post stores an entry and adds its amount to the balance, atomically, if p.ID
// is new. Otherwise it changes nothing, and returns the first post's receipt or
// ErrConflict. A post that would break p.Floor gets ErrDeclined.
func (l *Ledger) Post(ctx context.Context, m Merchant, p Posting) (Receipt, error) {
	if err := m.checkID(p.ID); err != nil {
		return Receipt{}, err
	}
	k, content := m.keys(), digestOf(p.Amount, p.Data)
	for range postAttempts {
		// A batch cannot see the archive. So we look there first, and the batch
		// checks that the mark has not moved since before we looked.
		mark := l.marks.get(m)
		if mark > 0 {
			kv, err := l.kv.Get(ctx, k.id(archiveIDs, p.ID))
			if err == nil {
				return m.repeat(p.ID, content, kv)
			} else if !errors.Is(err, client.ErrNotFound) {
				return Receipt{}, err
			}
		}

		result, err := l.kv.Do(ctx, postBatch(k, p, content, mark))
		switch {
		case errors.Is(err, client.ErrOutOfBounds):
			return Receipt{}, ErrDeclined
		case err != nil:
			return Receipt{}, err
		case result.Succeeded:
			return Receipt{Seq: result.Ops[addSeq].Number, Balance: result.Ops[addBalance].Number}, nil
		case result.FailedCondition == ifIDUnused:
			return m.repeat(p.ID, content, result.Ops[0].Kvs[0])
		}
		if _, err := l.readMark(ctx, m); err != nil {
			return Receipt{}, err
		}
	}
	return Receipt{}, fmt.Errorf("%w: the archive of %v moved %d times during one post", client.ErrOverloaded, m, postAttempts)
}

// postBatch lets the store number the entry and work out the balance. With
// nothing to read first, posts to one merchant never conflict, and pipeline.
func postBatch(k keys, p Posting, content digest, mark int64) client.Batch {
	var floor []client.Bound
	if p.Floor != nil {
		floor = []client.Bound{client.AtLeast(*p.Floor)}
	}
	id, entries := k.id(liveIDs, p.ID), k.of(liveEntries)
	return client.Batch{
		If: []client.Condition{ifIDUnused: client.Missing(id), markIs(k, mark)},
		Then: []client.Op{
			addSeq:     client.Add(k.of(seqKey), 1),
			addBalance: client.Add(k.of(balanceKey), p.Amount, floor...),
			client.Put(entries, entryTail(p.ID, p.Amount, p.Data),
				client.InKey(addSeq, len(entries), seqDigits), client.InValue(addBalance, 0, 0)),
			// An idRecord, with a number to go before each space.
			client.Put(id, append([]byte("  "), content[:]...),
				client.InValue(addSeq, 0, 0), client.InValue(addBalance, 1, 0)),
		},
		Else: []client.Op{client.Get(id)},
	}
}

// repeat answers a post whose ID has a record already.
func (m Merchant) repeat(id string, content digest, kv *client.KeyValue) (Receipt, error) {
	record, err := m.parseIDRecord(id, kv.Value)
	if err != nil {
		return Receipt{}, err
	}
	if record.content != content {
		return Receipt{}, ErrConflict
	}
	return Receipt{Seq: record.seq, Balance: record.balance, Repeat: true}, nil
}
