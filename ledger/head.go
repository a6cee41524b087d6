package ledger

import (
	"context"
	"errors"
	"slices"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// The fields of a merchant's head. Format 1 had a bare balance there, and its Add refuses
// any other value, so no post of format 1 can apply to a merchant of format 2.
const (
	balanceField = account.BalanceField
	seqField     = account.SeqField
	latestField  = account.LatestField
	writtenField = account.WrittenField
	copiedField  = account.CopiedField
	purgedField  = account.PurgedField
	headFields   = account.HeadFields
)

// head is a merchant's counters at one instant. All are 0 for a new merchant.
type head struct {
	// balance is the sum of every entry's amount, and seq the latest entry's number.
	balance, seq int64
	// latest is the highest time of any entry, in Unix milliseconds.
	latest int64
	// written only grows, by about the bytes that each new ID adds to the key group.
	// It tells how fast the group fills without a scan.
	written int64
	// copied is the latest round in which Archive has copied IDs, and purged is the
	// highest round that may have deleted its IDs from the group. An ID that was not
	// in the archive after round n was copied is still in the group while purged <= n.
	copied, purged int64
	// created is the revision at which the head's key was created.
	created int64
	// holding means that the account has had a hold. Only readHead then gives it funds, and its true written.
	holding bool
	funds
}

func (k keys) head() headAt { return headAt(k.of(headKey)) }

// headAt is the key of one merchant's head.
type headAt string

func (key headAt) field(index int) client.Field {
	return client.Field{Key: string(key), Index: index, Count: headFields}
}

// parseHead reads the result of getting a head. If it is of format 1, only its
// balance and revision are set.
func (m Merchant) parseHead(found *client.OpResult) (h head, format1 bool, err error) {
	format1, err = m.parseNumbers(found, &h.balance, &h.seq, &h.latest, &h.written, &h.copied, &h.purged)
	if len(found.Kvs) > 0 {
		h.created = found.Kvs[0].CreateRevision
	}
	h.holding = h.written == holdingMark
	return h, format1, err
}

// parseNumbers reads the result of getting a key that is missing, or holds all the
// numbers, or holds only the first. It reports whether the last is the case.
func (m Merchant) parseNumbers(found *client.OpResult, numbers ...*int64) (onlyFirst bool, err error) {
	if len(found.Kvs) == 0 {
		return false, nil
	}
	var room [128]byte
	value := append(append(room[:0], found.Kvs[0].Value...), ' ')
	rest, ok := account.CutNumbers(value, numbers[0])
	if ok && len(rest) == 0 {
		return true, nil
	}
	if ok {
		rest, ok = account.CutNumbers(rest, numbers[1:]...)
	}
	if !ok || len(rest) > 0 {
		return false, m.notNumbers(string(found.Kvs[0].Key))
	}
	return false, nil
}

func (m Merchant) notNumbers(key string) error {
	return m.damaged("%q does not hold the ledger's numbers. If its value says that the account is suspended, "+
		"save and delete the keys that start with %q, open the account again, and repeat its calls", key, string(m.keys()))
}

// readHead returns m's head as format 2 has it, whichever format is stored, and the
// results of ops at the same instant.
func (l *Ledger) readHead(ctx context.Context, m Merchant, ops ...client.Op) (head, []*client.OpResult, error) {
	return l.history(m).readHead(ctx, ops...)
}

// readHead is Ledger.readHead, as one of a call's reads.
func (in *history) readHead(ctx context.Context, ops ...client.Op) (head, []*client.OpResult, error) {
	m, k := in.m, in.m.keys()
	gets := []client.Op{client.Get(k.of(headKey)), client.Get(k.of(seqKey)), client.Get(k.of(archivedKey)), client.Get(k.of(fundsKey))}
	found, err := in.read(ctx, slices.Concat(gets, ops)...)
	if err != nil {
		return head{}, nil, err
	}
	h, format1, err := m.parseHead(found[0])
	if format1 {
		_, seqErr := m.parseNumbers(found[1], &h.seq)
		_, markErr := m.parseNumbers(found[2], &h.copied)
		h.purged, err = h.copied, errors.Join(seqErr, markErr)
	}
	if err == nil {
		err = m.addFunds(&h, found[3])
	}
	return h, found[len(gets):], err
}

// upgrade brings m from format 1 to format 2, and does nothing if that has been done. It starts
// archiving a large merchant, whose count of bytes written begins at 0 and so would not.
func (l *Ledger) upgrade(ctx context.Context, m Merchant) error {
	changed, err := l.convert(ctx, m)
	if changed {
		l.inBackground(m, l.sweepIfLarge)
	}
	return err
}

// convert is upgrade without the archiving, and reports whether it may have changed m.
// The store builds the head from what it finds, so posts of format 1 that are under
// way cannot make it fail: each is either counted or refused.
func (l *Ledger) convert(ctx context.Context, m Merchant) (changed bool, _ error) {
	_, err := l.kv.Do(ctx, upgradeBatch(m.keys()))
	if errors.Is(err, client.ErrNotInteger) {
		return false, nil
	}
	return err == nil || errors.Is(err, client.ErrOutcomeUnknown), err
}

func upgradeBatch(k keys) client.Batch {
	const balance, seq, mark = 0, 1, 2
	return client.Batch{
		// Nodes that predate fields refuse this condition, and so never store a head
		// that they could not use.
		If: []client.Condition{client.Integer(k.of(seqKey), client.Greater, -1)},
		Then: []client.Op{
			balance: client.Add(k.of(headKey), 0),
			seq:     client.Add(k.of(seqKey), 0),
			// The old mark is positive if any ID has been copied, so it serves as a round.
			mark: client.Add(k.of(archivedKey), 0),
			client.Put(k.of(headKey), []byte("  0 0  "), client.InValue(balance, 0, 0), client.InValue(seq, 1, 0),
				client.InValue(mark, 6, 0), client.InValue(mark, 7, 0)),
			client.Delete(k.of(seqKey)),
			client.Put(k.of(archivedKey), []byte(fence)),
		},
	}
}

// readUnlessDamaged is for a call that may go on to end a hold, which does not use the head. In an account that
// release 0.4 left suspended, a hold may have come back from a backup, and ending it again would write over its true end.
func (l *Ledger) readUnlessDamaged(ctx context.Context, m Merchant, ops ...client.Op) ([]*client.OpResult, error) {
	found, err := l.history(m).read(ctx, append(ops, client.Get(m.keys().of(headKey)))...)
	if err == nil {
		_, _, err = m.parseHead(found[len(ops)])
	}
	return found, err
}
