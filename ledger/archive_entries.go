package ledger

import (
	"cmp"
	"context"

	"tallybrook.example/leasekeeper/client"
)

const (
	// partKeys is the most entries that one batch may delete.
	partKeys = 10_000
	// partBytes bounds the memory of a part, apart from its last page.
	partBytes = 8 << 20
)

// part is a run of entries that are copied, and then deleted by one batch.
type part struct {
	*copier
	originals []*client.KeyValue
	bytes     int
	// inBlocks means that the copies are blocks on the pass's shelf.
	inBlocks bool
}

// entries moves the entries from first to last. No post depends on where an entry is.
//
// Parts are deleted one at a time and oldest first, so that the entries in the group never have a gap.
// Meanwhile the next part is copied. So parts are as small as the round trips allow, and copying never stops.
func (v move) entries(ctx context.Context) error {
	if v.last < v.first {
		return nil
	}
	revision, err := v.touch(ctx)
	if err != nil {
		return err
	}
	k := v.m.keys()
	keyOf, inBlocks := k.moved(liveEntries, archiveEntries), v.typed()
	if inBlocks {
		keyOf = func(block *client.KeyValue) string { return string(block.Key) }
	} else if v.asOf > 0 {
		keyOf = v.stampedEntry
	}
	newPart := func() *part { return &part{copier: v.newCopier(ctx, keyOf, copyKeys{}), inBlocks: inBlocks} }

	// deleted has the outcome of the part before next, once that is known.
	next, deleted := newPart(), make(chan error, 1)
	deleted <- nil
	for page, err := range v.pages(ctx, k.entries(liveEntries, v.first, v.last)) {
		if err == nil {
			err = next.add(page)
		}
		if err != nil {
			return cmp.Or(<-deleted, err, next.writes.Wait())
		}
		if len(deleted) == 0 && next.hasRoomForAPage() {
			continue
		}
		if err := <-deleted; err != nil {
			return cmp.Or(err, next.writes.Wait())
		}
		go func(p *part) { deleted <- p.deleteOriginals(ctx, revision) }(next)
		next = newPart()
	}
	if err := <-deleted; err != nil || len(next.originals) == 0 {
		return cmp.Or(err, next.writes.Wait())
	}
	return next.deleteOriginals(ctx, revision)
}

// add starts copying page.
func (p *part) add(page []*client.KeyValue) (err error) {
	copies := page
	if p.inBlocks {
		if copies, err = p.blocksOf(page); err != nil {
			return err
		}
	}
	p.send(copies)
	p.originals = append(p.originals, page...)
	for _, kv := range page {
		p.bytes += len(kv.Value)
	}
	return nil
}

func (p *part) hasRoomForAPage() bool { return len(p.originals) <= partKeys/2 && p.bytes < partBytes }

// deleteOriginals waits for the copies first. The revision is one that the group had before the part was read.
func (p *part) deleteOriginals(ctx context.Context, revision int64) error {
	extend, err := p.extendFingerprint(ctx, p.originals)
	if err := cmp.Or(p.writes.Wait(), err); err != nil {
		return err
	}
	if err := p.stillHave(ctx, p.copies); err != nil {
		return err
	}
	first, last := p.originals[0].Key, p.originals[len(p.originals)-1].Key
	ops := []client.Op{client.DeleteRange(client.Span{Start: string(first), End: string(last) + "\x00"}), extend}
	if p.inBlocks {
		ops = append(ops, p.shelve(first, last)...)
	}
	_, err = p.purge(ctx, revision, ops...)
	p.pace.free(len(p.originals), p.bytes)
	return err
}
