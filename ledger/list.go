package ledger

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// List returns m's latest limit entries, or all if there are fewer, newest first.
func (l *Ledger) List(ctx context.Context, m Merchant, limit int) ([]Entry, error) {
	return l.ListWithin(ctx, m, limit, math.MaxInt)
}

// ListWithin is List, and also stops at the entry that brings the IDs and data to maxBytes.
func (l *Ledger) ListWithin(ctx context.Context, m Merchant, limit, maxBytes int) ([]Entry, error) {
	if err := m.checkList(limit); err != nil {
		return nil, err
	}
	// The first read decides which entry is the newest, and that entry is never archived. Entries
	// never change, so it does not matter when the older ones are read, or where they come from.
	list := l.newListing(m, limit, maxBytes)
	if err := list.shareNewest(ctx); err != nil {
		return nil, err
	}
	return list.readOlder(ctx)
}

// ListWithoutData is List with no Data in the entries. The holder sends none of it, except from the archive.
func (l *Ledger) ListWithoutData(ctx context.Context, m Merchant, limit int) ([]Entry, error) {
	if err := m.checkList(limit); err != nil {
		return nil, err
	}
	// The cache and the shared reads have whole entries.
	list := l.newListing(m, limit, math.MaxInt)
	list.withoutData, list.moreInGroup = true, true
	return list.readOlder(ctx)
}

func (m Merchant) checkList(limit int) error {
	if limit < 1 || limit > MaxList {
		return fmt.Errorf("%w: a list has 1 to %d entries, not %d", ErrInvalid, MaxList, limit)
	}
	return m.check()
}

// readOlder completes a list that has had its first read, and returns it.
func (list *listing) readOlder(ctx context.Context) (_ []Entry, err error) {
	for err == nil && list.moreInGroup && !list.complete() {
		err = list.readGroup(ctx)
	}
	// Archiving copies before it deletes, so the archive has whatever the group lacked.
	for err == nil && len(list.entries) > 0 && !list.complete() {
		err = list.readArchive(ctx)
	}
	if err != nil {
		return nil, err
	}
	return list.entries, nil
}

// listing is one call of ListWithin.
type listing struct {
	history
	limit, bytesLeft int
	// entries is the answer so far, and next is the highest number that may follow it.
	entries []Entry
	next    int64
	// moreInGroup means that the key group may have entries which are older than those read.
	moreInGroup bool
	// readOnly means that nobody will change the entries, so they may share memory with the cache and with other lists.
	readOnly bool
	// withoutData means that the entries' data is dropped.
	withoutData bool
}

func (l *Ledger) newListing(m Merchant, limit, maxBytes int) *listing {
	return &listing{history: *l.history(m), limit: limit, bytesLeft: maxBytes, next: maxSeq}
}

func (list *listing) complete() bool {
	return len(list.entries) == list.limit || len(list.entries) > 0 && (list.next == 0 || list.bytesLeft <= 0)
}

// rest asks for as many entries as the list still has room for.
func (list *listing) rest() client.ScanOptions {
	return client.ScanOptions{Reverse: true, MaxKeys: list.limit - len(list.entries)}
}

// readLive reads the newest of the key group's entries from first to last.
func (list *listing) readLive(ctx context.Context, first, last int64) (*client.OpResult, error) {
	if !list.l.typed() {
		found, err := list.read(ctx, client.Scan(list.m.keys().entries(liveEntries, first, last), list.rest()))
		if err != nil {
			return nil, err
		}
		return found[0], nil
	}
	found, result, err := list.l.do(ctx, list.m, list.operation(first, last))
	if err != nil {
		return nil, err
	}
	return found, list.saw(result)
}

// operation asks the holder for what readLive reads.
func (list *listing) operation(first, last int64) *api.LedgerOp {
	read := &api.ReadEntries{First: first, Last: last, Limit: uint32(list.rest().MaxKeys), WithoutData: list.withoutData}
	return &api.LedgerOp{Call: &api.LedgerOp_Entries{Entries: read}}
}

// readNewest makes the first read.
func (list *listing) readNewest(ctx context.Context) error {
	cached, first := list.planNewest()
	found, err := list.readLive(ctx, first, maxSeq)
	if err != nil {
		return err
	}
	return list.addNewest(found, cached, first)
}

// planNewest returns the entry at which the first read may stop. If the cache has enough entries
// for the whole list, that is the newest of them.
func (list *listing) planNewest() (cached cachedRun, first int64) {
	if cached = list.l.lists.get(list.m); cached.canFill(list.limit) {
		return cached, cached.newest().Seq
	}
	return cached, 1
}

// addNewest takes what the first read has found.
func (list *listing) addNewest(found *client.OpResult, cached cachedRun, first int64) error {
	if err := list.addStored(found.Kvs); err != nil {
		return err
	}
	read := newestEntries{era: list.era, entries: list.entries, stored: found.Kvs}
	list.l.lists.update(list.m, cached, read, list.limit)
	if read.confirms(cached) {
		list.addCached(cached)
	}
	list.moreInGroup = first > 1 || len(found.Resume) > 0
	return nil
}

// readGroup reads one more page of the key group.
func (list *listing) readGroup(ctx context.Context) error {
	found, err := list.readLive(ctx, 1, list.next)
	if err != nil {
		return err
	}
	list.moreInGroup = len(found.Resume) > 0
	return list.addStored(found.Kvs)
}

// readArchive reads one page of the archive, which must have the next entry.
func (list *listing) readArchive(ctx context.Context) error {
	if list.l.delegates() {
		return list.delegateArchive(ctx)
	}
	wanted := list.next
	page, err := list.l.older(ctx, list.m, list.scanGroup, list.scanArchive, run{1, wanted, true}, list.rest().MaxKeys)
	if err == nil {
		err = list.addStored(page.KeyValues)
	}
	if err == nil && list.next == wanted {
		err = list.m.damaged("entry %d is missing", wanted)
	}
	return err
}

// addStored takes the keys of a reverse scan, until the list is complete.
func (list *listing) addStored(kvs []*client.KeyValue) error {
	for _, kv := range kvs {
		e, err := list.m.parseEntry(kv)
		switch {
		case err != nil:
			return err
		case list.entries == nil:
			list.entries = make([]Entry, 0, min(int64(list.limit), e.Seq))
		case e.Seq == list.next+1:
			continue // This is a copy with a lower stamp.
		case e.Seq != list.next:
			return list.m.damaged("entry %d is missing", list.next)
		}
		if list.add(e.Entry); list.complete() {
			break
		}
	}
	return nil
}

// addCached takes the entries of run that come next, until the list is complete.
func (list *listing) addCached(run cachedRun) {
	before := len(list.entries)
	for _, e := range slices.Backward(run.entries) {
		if list.complete() {
			break
		}
		if e.Seq == list.next {
			list.add(e)
		}
	}
	if !list.readOnly {
		unshareData(list.entries[before:])
	}
}

func (list *listing) add(e Entry) {
	if list.withoutData {
		e.Data = nil
	}
	list.entries, list.next = append(list.entries, e), e.Seq-1
	list.bytesLeft -= len(e.ID) + len(e.Data)
}

// unshareData gives entries their own copies of their data, which the caller is free to change.
func unshareData(entries []Entry) {
	parts := make([][]byte, 0, 128) // This is on the stack, and holds a usual list.
	for i := range entries {
		parts = append(parts, entries[i].Data)
	}
	all := bytes.Join(parts, nil) // Unlike make, this does not clear the memory first.
	if all == nil {
		all = []byte{} // An entry with no data has an empty slice, wherever it comes from.
	}
	for i, part := range parts {
		entries[i].Data, all = all[:len(part):len(part)], all[len(part):]
	}
}
