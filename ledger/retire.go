package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// Retiring takes three steps: Pack reads entries into blocks, its caller stores those and reads them back, and Commit
// replaces the entries by pointers. Only the last changes anything, and it does so only if the account is still as Pack found
// it. So any number of nodes may retire one account at once, and any of them may stop at any point.

// Crate gathers the blocks of many accounts. Programs have no use for it.
type Crate interface {
	// Add must not keep content.
	Add(content []byte) retired.Place
	// Full reports whether parcels should end with their present block.
	Full() bool
}

// Parcel is some of an account's oldest entries on their way out of the cluster. Programs have no use for it.
type Parcel struct {
	// Entries is how many it has, and More means that the next may be old enough too.
	Entries int64
	More    bool

	in    *history
	index retired.Index
	// created is the revision at which the head was created, and indexed that of the index which the parcel extends, or 0.
	created, indexed int64
	// moved is the account's fingerprint, extended by those of the entries that it lacked.
	moved fingerprint
	// archived means that the account has an archive.
	archived bool
}

// Accounts yields the accounts whose key groups are in span, and that have more than their newest entry or are damaged. It ends after an error.
func (s Server) Accounts(ctx context.Context, span client.Span) iter.Seq2[Merchant, error] {
	return func(yield func(Merchant, error) bool) {
		for rest := span; !isEmpty(rest); {
			// One such read finds thousands, however large they are.
			sums, resume, err := s.l.addUpOneRange(ctx, rest, LastDate)
			if err != nil {
				yield(Merchant{}, err)
				return
			}
			var found []Merchant
			for _, sum := range sums {
				for i, number := range sum.Numbers {
					m := Merchant{string(sum.Region), number}
					damaged := sum.Damage != "" && i == len(sum.Numbers)-1
					if end := client.Prefix(m.String()).End; damaged {
						resume = min(cmp.Or(resume, end), end) // The sum has left out the accounts after it.
					}
					if damaged || sum.Seqs[i] > 1 {
						found = append(found, m)
					}
				}
			}
			for _, m := range found {
				if (resume == "" || m.String() < resume) && !yield(m, nil) {
					return
				}
			}
			if rest.Start = resume; resume == "" {
				return
			}
		}
	}
}

// Pack puts into a crate m's oldest entries that were committed before a time. It leaves the newest entry.
// The parcel is nil if there are none.
func (s Server) Pack(ctx context.Context, m Merchant, before time.Time, into Crate) (*Parcel, error) {
	k, p := m.keys(), &Parcel{in: s.l.history(m)}
	h, found, err := p.in.readHead(ctx, client.Get(k.of(retiredKey)), client.Get(k.of(movedKey)), client.Get(k.of(shelvedKey)))
	if err == nil {
		p.index, err = m.parseIndex(found[0].Kvs)
	}
	if err == nil {
		p.moved, err = m.parseFingerprint(found[1])
	}
	if err != nil {
		return nil, err
	}
	if p.created, p.archived = h.created, h.purged > 0 || len(found[2].Kvs) > 0; len(found[0].Kvs) > 0 {
		p.indexed = found[0].Kvs[0].ModRevision
		if err := p.clearArchive(ctx); err != nil { // An earlier Commit may have stopped halfway.
			return nil, err
		}
	}
	if err := p.fill(ctx, h.seq-1, before, into); err != nil || p.Entries == 0 {
		return nil, p.in.unlessRebuilt(ctx, err)
	}
	if err := p.in.begin(ctx); err != nil {
		return nil, err
	}
	return p, nil
}

// fill takes the entries up to last that are old enough, and fit.
func (p *Parcel) fill(ctx context.Context, last int64, before time.Time, into Crate) (err error) {
	in, ages := p.in, ages{in: p.in, before: before}
	var block []byte
	var inBlock int64
	flush := func() {
		p.index.Add(block, inBlock, into.Add)
		block, inBlock = block[:0], 0
	}
	take := func(e storedEntry) error {
		if old, err := ages.isOld(ctx, e); err != nil {
			return err
		} else if p.More = old && (p.Entries == partKeys || p.Entries > 0 && inBlock == 0 && into.Full()); p.More || !old {
			return errEnough
		}
		if err := p.count(e); err != nil {
			return err
		}
		block, inBlock = retired.AppendEntry(block, e.value), inBlock+1
		if len(block) >= retired.BlockBytes {
			flush()
		}
		return nil
	}
	// Most accounts have nothing to retire, which one entry shows. The others often have only a few.
	for first, count := p.index.Last()+1, int64(1); err == nil && first <= last; first, count = first+count, min(16*count, pageKeys) {
		err = in.l.walk(ctx, in.m, in.scanGroup, in.scanArchive, first, min(first+count-1, last), take)
	}
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	if inBlock > 0 {
		flush()
	}
	return nil
}

// count adds the next entry to the summary and the fingerprint. It refuses one that does not follow from those before it.
func (p *Parcel) count(e storedEntry) error {
	x, m := &p.index.Summary, p.in.m
	if x.Balance+e.Amount != e.Balance {
		return m.damaged("entry %d has balance %d, but the entries up to it add up to %d", e.Seq, e.Balance, x.Balance+e.Amount)
	}
	ids := receipts{hash: x.Receipts}
	ids.add(e.ID, recordOf(e))
	x.Balance, x.Latest, x.Receipts = e.Balance, e.latest, ids.hash
	x.Mimics = x.Mimics || e.Transfer == "" && account.StartsWithName(e.Data)

	if e.Seq > p.moved.last {
		p.moved.first = cmp.Or(p.moved.first, e.Seq)
		p.moved.add(e.Entry)
	}
	if e.Seq == p.moved.first {
		x.MovedFirst, x.MovedHash = e.Seq, 0
	}
	if x.MovedFirst == p.moved.first {
		own := fingerprint{first: x.MovedFirst, hash: x.MovedHash}
		if own.add(e.Entry); own.last == p.moved.last && own != p.moved {
			return m.damaged("the archive's entries from %d to %d are not all those that were moved there", own.first, own.last)
		}
		x.MovedHash = own.hash
	}
	p.Entries++
	return nil
}

// ages tells which of an account's entries were committed before a time.
type ages struct {
	in     *history
	before time.Time
	// calendar is nil until an entry needs it.
	calendar *calendar
}

// isOld takes an entry that lacks its time of commit to be from the end of its statement's day.
func (a *ages) isOld(ctx context.Context, e storedEntry) (_ bool, err error) {
	if e.timing.isOfCommit() {
		return e.Time.Before(a.before), nil
	}
	if a.calendar == nil {
		if a.calendar, err = a.in.calendar(ctx); err != nil {
			return false, err
		}
	}
	date, err := a.calendar.dateOf(ctx, e)
	return date < DateOf(a.before), err
}

// Commit needs the parcel's blocks to be stored for good. It reports false if the account has changed, which makes them useless.
func (p *Parcel) Commit(ctx context.Context) (bool, error) {
	l, m, k := p.in.l, p.in.m, p.in.m.keys()
	batch := client.Batch{
		If: []client.Condition{client.CreateRevision(k.of(headKey), client.Equal, p.created), client.ModRevision(k.of(retiredKey), client.Equal, p.indexed)},
		Then: []client.Op{k.touchHead(), client.Nested(client.Batch{
			If: []client.Condition{k.notRebuiltSince(p.in.revision)},
			Then: []client.Op{
				client.Put(k.of(retiredKey), p.index.Encode()),
				client.DeleteRange(k.entries(liveEntries, p.index.Last()-p.Entries+1, p.index.Last())),
				k.advanceFingerprint(p.moved),
			},
		})},
	}
	result, err := l.kv.Do(ctx, batch)
	if errors.Is(err, client.ErrNotInteger) {
		if _, err = l.convert(ctx, m); err == nil {
			result, err = l.kv.Do(ctx, batch)
		}
	}
	if err != nil || !result.Succeeded || !result.Ops[1].Batch.Succeeded {
		return false, err
	}
	return true, p.clearArchive(ctx)
}

// clearArchive deletes the archive's copies of the entries that the group has as retired.
//
// A recovery can take the group back without the archive, so the archive first gets a spare of the index.
// However late the deletes arrive, a reader that misses an entry then finds it through the spare.
func (p *Parcel) clearArchive(ctx context.Context) error {
	if !p.archived {
		return nil
	}
	in, l, k := p.in, p.in.l, p.in.m.keys()
	w, err := in.m.readWhereabouts(ctx, in.scanGroup)
	if err != nil {
		return err
	}
	x := w.retired
	places := []client.Span{k.entries(archiveEntries, 1, x.Last())}
	for _, s := range w.shelves {
		places = append(places, k.blocksEnding(s.name, 1, x.Last()))
	}
	var copies []client.Span
	for _, span := range places {
		if page, err := l.kv.Scan(ctx, span, client.ScanOptions{Reverse: true, MaxKeys: 1, KeysOnly: true}); err != nil {
			return err
		} else if len(page.KeyValues) > 0 {
			copies = append(copies, span)
		}
	}
	if len(copies) == 0 {
		return nil
	}
	asOf, err := l.checkedSince(ctx, in.m, client.Result{})
	if err != nil {
		return err
	}
	spares := fmt.Sprintf("%s%0*d/", k.of(spareIndexes), stampDigits, asOf)
	spare := fmt.Sprintf("%s%0*d", spares, seqDigits, x.Last())
	if err := in.lasts(ctx); err != nil { // Or x would be filed under the check of another history.
		return err
	}
	if _, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Put(spare, x.Encode())}}); err != nil {
		return err
	}
	for _, span := range append(copies, client.Span{Start: spares, End: spare}) {
		if _, err := l.kv.DeleteRange(ctx, span); err != nil {
			return err
		}
	}
	return nil
}
