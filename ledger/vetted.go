package ledger

import (
	"cmp"
	"context"
	"errors"

	"tallybrook.example/leasekeeper/client"
)

// A check after a recovery writes, which a full disk or a lack of rights can prevent. Reads then vet the archive for
// themselves. Unlike a check, that does not stop an earlier archiver from deleting originals whose copies are
// lost. So it vouches only for the entries that have already left the group, and for no record of an ID.

// vettedArchive says that the entries before oldest were in the archive, and were the group's own.
type vettedArchive struct {
	asOf   checkpoint
	oldest int64
}

// vet reports whether the archive that gave seen had been vetted by the time of before. If not, it vets it.
func (in *history) vet(ctx context.Context, before vettedArchive, seen client.Result) (bool, error) {
	_, oldest, err := in.l.oldestLive(ctx, in.m)
	if err = cmp.Or(err, in.lasts(ctx)); err != nil {
		return false, err
	}
	if before.oldest >= oldest && before.asOf.covers(seen) && before.asOf >= *in.began {
		return true, nil
	}
	if err := in.vetEntries(ctx, func(Entry) {}); err != nil {
		return false, err
	}
	in.l.vetted.set(in.m, vettedArchive{max(before.asOf, *in.began, checkpointOf(seen)), oldest})
	return false, nil
}

// vetEntries is the part of an audit that concerns the entries.
func (in *history) vetEntries(ctx context.Context, visit func(Entry)) error {
	s, err := in.statement(ctx)
	if err == nil {
		err = in.l.addUp(ctx, in.m, s, visit, func(context.Context, Merchant, int64, receipts) error { return nil })
	}
	if err != nil {
		return in.unlessRebuilt(ctx, err)
	}
	if now, err := in.statement(ctx); err != nil || now.moved == s.moved {
		return err
	}
	return in.m.archiveKeptMoving() // The fingerprint did not cover the entries that have left meanwhile.
}

// lookUpWithoutWriting is lookUp for an ID that was not in the group. It goes through all the entries.
// It returns unwritten, the error that stopped lookUp, if only a write can settle the answer.
func (in *history) lookUpWithoutWriting(ctx context.Context, id string, unwritten error) (storedEntry, refusal, error) {
	l, m := in.l, in.m
	var seq int64
	err := in.vetEntries(ctx, func(e Entry) {
		if e.ID == id {
			seq = e.Seq
		}
	})
	if err != nil {
		return storedEntry{}, "", err
	} else if seq > 0 {
		e, err := l.entry(ctx, m, seq)
		return e, "", cmp.Or(in.lasts(ctx), err)
	}
	listed, err := in.read(ctx, client.Get(m.keys().of(listedKey)))
	if err == nil {
		err = l.findListed(ctx, m, lastList(listed[0]), id)
	}
	if errors.Is(err, ErrNotFound) {
		// The archive may have a decline that the group has lost. Whether that stands is decided by the write in confirmed.
		if record, err := l.idRecord(ctx, m, id); err != nil || record.refusal != "" {
			return storedEntry{}, "", cmp.Or(err, unwritten)
		}
	}
	if err != nil {
		return storedEntry{}, "", err
	}
	record, err := l.idRecord(ctx, m, id)
	if errors.Is(err, ErrNotFound) {
		err = m.damaged("the record of the declined ID %q is missing", id)
	}
	return storedEntry{}, cmp.Or(record.refusal, declined), err
}
