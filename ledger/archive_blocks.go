package ledger

import (
	"context"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// Once the upgrade from release 0.4 is final, entries are archived in blocks, so that five replicas write one key for
// dozens of them. A shelf has the blocks that were copied as of one check. The group records how far each shelf goes, in the
// write that deletes the originals. So no reader looks at a copy from a lost history, and no late request reaches a later one.

const (
	// blockCost leaves room in a write for its key.
	blockCost = writeCost - 1<<10
	// blockEntries bounds the search for the block that has an entry.
	blockEntries = 1024
)

// shelf has the entries up to last that no earlier shelf has, apart from any that were archived singly.
type shelf struct {
	name string
	last int64
}

// shelfName sorts by the check. It also has the revision at which the head was created, in case an erased account has left blocks behind.
func shelfName(asOf checkpoint, created int64) string {
	return fmt.Sprintf("%0*d.%d", stampDigits, asOf, created)
}

// shelve returns the operations that record a run of entries as being on the pass's shelf. It takes keys that blocksOf has seen.
func (v move) shelve(firstKey, lastKey []byte) []client.Op {
	k := v.m.keys()
	first, _ := account.ParseNumber(firstKey[len(firstKey)-seqDigits:])
	last, _ := account.ParseNumber(lastKey[len(lastKey)-seqDigits:])
	return []client.Op{
		client.Field{Key: k.of(shelves) + v.shelf}.Raise(last),
		client.Nested(client.Batch{If: []client.Condition{client.Missing(k.of(shelvedKey))}, Then: []client.Op{client.Add(k.of(shelvedKey), first)}}),
	}
}

// blocksEnding returns the span of a shelf's blocks whose last entry is from one number to another.
func (k keys) blocksEnding(shelf string, from, to int64) client.Span {
	return k.entries(archiveBlocks+shelf+"/", from, to)
}

// blocksOf packs a page of the group's entries. A block of one entry is just its value, which may be as large as any.
func (v move) blocksOf(page []*client.KeyValue) (blocks []*client.KeyValue, _ error) {
	k := v.m.keys()
	for len(page) > 0 {
		first, err := account.ParseNumber([]byte(k.nameIn(liveEntries, page[0].Key)))
		if err != nil {
			return nil, v.m.damaged("%q is not an entry", page[0].Key)
		}
		n, size := 1, len(page[0].Value)
		// Another archiver may have left a gap in the page.
		for ; n < min(len(page), blockEntries) && size+len(page[n].Value)+2*n < blockCost && string(page[n].Key) == k.entry(liveEntries, first+int64(n)); n++ {
			size += len(page[n].Value)
		}
		value := page[0].Value
		if n > 1 {
			value = make([]byte, 0, size+3*n)
			for _, kv := range page[:n] {
				value = retired.AppendEntry(value, kv.Value)
			}
		}
		last := first + int64(n) - 1
		key := account.AppendPadded([]byte(k.blocksEnding(v.shelf, last, last).Start+"/"), first, seqDigits)
		blocks, page = append(blocks, &client.KeyValue{Key: key, Value: value}), page[n:]
	}
	return blocks, nil
}

// parseBlock returns the number of a block's first entry, and the values from that one on.
func (m Merchant) parseBlock(kv *client.KeyValue) (first int64, values [][]byte, _ error) {
	name := kv.Key[len(kv.Key)-2*seqDigits-len("/"):]
	last, lastErr := account.ParseNumber(name[:seqDigits])
	first, err := account.ParseNumber(name[seqDigits+len("/"):])
	if values = [][]byte{kv.Value}; err == nil && first != last {
		values, err = retired.Entries(kv.Value, last-first+1)
	}
	if err != nil || lastErr != nil || len(values) == 0 {
		return 0, nil, m.damaged("%q is not a block of entries", kv.Key)
	}
	return first, values, nil
}

// readShelf returns the stored values of a first part of r, or none if no block has its start.
//
// Archivers that run at once cut their blocks at different entries, so blocks can overlap.
func (m Merchant) readShelf(ctx context.Context, archive scanner, shelf string, r run) (values [][]byte, _ error) {
	k := m.keys()
	// take moves r's start past those of its entries that a block has, if the block has the first of them.
	take := func(kv *client.KeyValue) error {
		first, all, err := m.parseBlock(kv)
		last := first + int64(len(all)) - 1
		if err != nil || r.first > r.last || r.start() < first || r.start() > last {
			return err
		}
		wanted := all[max(r.first, first)-first : min(r.last, last)-first+1]
		if r.reverse {
			slices.Reverse(wanted)
			r.last = first - 1
		} else {
			r.first = last + 1
		}
		values = append(values, wanted...)
		return nil
	}
	for span := k.blocksEnding(shelf, r.start(), min(r.start()+blockEntries, maxSeq)); len(values) == 0; {
		page, err := archive(ctx, span, client.ScanOptions{MaxKeys: 1})
		if err != nil || len(page.KeyValues) == 0 {
			return nil, err
		} else if err := take(page.KeyValues[0]); err != nil {
			return nil, err
		}
		span.Start = string(page.KeyValues[0].Key) + "\x00"
	}
	if r.first > r.last {
		return values, nil
	}
	page, err := archive(ctx, k.blocksEnding(shelf, r.first, r.last), client.ScanOptions{Reverse: r.reverse})
	for _, kv := range page.KeyValues {
		if err := take(kv); err != nil {
			return nil, err
		}
	}
	return values, err
}
