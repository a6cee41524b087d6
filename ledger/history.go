package ledger

import (
	"cmp"
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/client"
)

// history is that of a key group as a call first read it. A recovery can take the group back between
// two reads, after which its numbers name other entries, and what had left it may be there again.
type history struct {
	l *Ledger
	m Merchant
	// began is the checkpoint of the first read, if there has been one, and era is its eraOf.
	began *checkpoint
	era   uint64
	// revision is the highest that the group has shown, or 0.
	revision int64
}

func (l *Ledger) history(m Merchant) *history { return &history{l: l, m: m} }

// saw takes a result from the group, and fails if that is of another history.
func (in *history) saw(result client.Result) error {
	if in.began == nil {
		in.began, in.era = new(checkpointOf(result)), eraOf(result)
	}
	if !in.began.covers(result) {
		return in.m.recoveredMeanwhile()
	}
	in.revision = max(in.revision, result.Revision)
	return nil
}

func (m Merchant) recoveredMeanwhile() error {
	return fmt.Errorf("%w: %w, so repeat the call for %v", client.ErrUnavailable, errRecovered, m)
}

// begin is the first read of a call that writes. It learns a revision, so that every write can
// have the condition that the group is still in this history.
func (in *history) begin(ctx context.Context) error {
	result, err := in.l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(in.m.keys().of(headKey))}, WantRevision: true})
	if err != nil {
		return err
	}
	return in.saw(result)
}

// read runs ops on the group.
func (in *history) read(ctx context.Context, ops ...client.Op) ([]*client.OpResult, error) {
	result, err := in.l.kv.Do(ctx, client.Batch{Then: ops})
	if err != nil {
		return nil, err
	}
	return result.Ops, in.saw(result)
}

// lasts fails if the group has been rebuilt since the first read.
func (in *history) lasts(ctx context.Context) error {
	_, err := in.read(ctx, client.Get(in.m.keys().of(headKey)))
	return err
}

// unlessRebuilt returns failure, unless that is damage which a rebuilt group may explain.
func (in *history) unlessRebuilt(ctx context.Context, failure error) error {
	if !isDamage(failure) {
		return failure
	}
	return cmp.Or(in.lasts(ctx), failure)
}

// scanGroup is a scanner for the group. A page can be several reads, so it must not be the first.
func (in *history) scanGroup(ctx context.Context, span client.Span, opts client.ScanOptions) (client.Page, error) {
	page, err := in.l.kv.Scan(ctx, span, opts)
	if err == nil {
		err = in.saw(sourceOf(page))
	}
	if err != nil {
		return client.Page{}, err
	}
	return page, nil
}

// scanArchive is a scanner that reads only as of a check. A recovery can uncover entries of a lost
// history, which look like any others.
func (in *history) scanArchive(ctx context.Context, span client.Span, opts client.ScanOptions) (client.Page, error) {
	for {
		before, vetted := checkpoint(in.l.checked.get(in.m)), in.l.vetted.get(in.m)
		page, err := in.l.kv.Scan(ctx, span, opts)
		if err != nil {
			return client.Page{}, err
		}
		now, err := in.l.checkedSince(ctx, in.m, sourceOf(page))
		sound := now == before
		if cannotWrite(err) {
			sound, err = in.vet(ctx, vetted, sourceOf(page))
		} else if err == nil {
			err = in.lasts(ctx)
		}
		if err != nil {
			return client.Page{}, err
		}
		if sound {
			return page, nil
		}
	}
}
