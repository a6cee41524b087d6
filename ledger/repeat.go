package ledger

import (
	"cmp"
	"context"
	"errors"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A leg is stored as a post whose data starts with its transfer's name, so a post can have the same digest. For such
// content, a repeat must also be of the same kind. An entry shows its own kind, and a decline has a note of it.
type callKind string

const (
	kindPost callKind = account.WordPost
	kindLeg  callKind = account.WordLeg
)

func kindNoteID(id string) string { return account.KindNote + id }

func kindOf(isLeg bool) callKind {
	if isLeg {
		return kindLeg
	}
	return kindPost
}

func (a *attempt) kind() callKind { return kindOf(a.timing == timeOfLeg) }

// repeat answers a post or a leg whose ID has a record already.
func (l *Ledger) repeat(ctx context.Context, m Merchant, a *attempt, kv *client.KeyValue) (Receipt, error) {
	record, err := m.parseIDRecord(a.ID, kv.Value)
	switch {
	case err != nil:
		return Receipt{}, err
	case record.isVoid():
		return Receipt{}, m.damaged("the record of ID %q is void, and no check has passed", a.ID)
	case record.content != a.content:
		return Receipt{}, ErrConflict
	case account.StartsWithName(a.Data):
		if first, err := l.kindOfFirst(ctx, m, a.ID, record); err != nil || first != "" && first != a.kind() {
			return Receipt{}, cmp.Or(err, ErrConflict)
		}
	}
	if record.refusal != "" {
		return Receipt{}, record.refusal.err()
	}
	return Receipt{Seq: record.seq, Balance: record.balance, Repeat: !isBy(kv, a.writer)}, nil
}

// kindOfFirst returns the kind of the call that made id's record, or nothing for a decline from before release 0.4.
func (l *Ledger) kindOfFirst(ctx context.Context, m Merchant, id string, record idRecord) (callKind, error) {
	if record.refusal != "" {
		return readNote(ctx, l, m, kindNoteID(id), kindPost, kindLeg)
	}
	if x, err := m.readIndex(ctx, l.scanWitnessed); err != nil {
		return "", err
	} else if record.seq <= x.Last() && !x.Mimics {
		return kindLeg, nil // A repeat must not need the bucket.
	}
	e, err := l.entry(ctx, m, record.seq)
	if isDamage(err) || err == nil && !record.isReceiptOf(id, e) {
		// Lookup can tell damage from a recovery since the record was read.
		if e, err = l.storedByID(ctx, m, id); errors.Is(err, ErrNotFound) || err == nil && !record.isReceiptOf(id, e) {
			err = m.recoveredMeanwhile()
		}
	}
	return kindOf(e.Transfer != ""), err
}

// isAnswer reports whether err is one that an Answer may have.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrDeclined) || errors.Is(err, ErrConflict)
}
