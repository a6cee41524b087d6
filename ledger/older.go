package ledger

import (
	"context"
	"strings"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// run is the entries from first to last, in the order in which they are wanted.
type run struct {
	first, last int64
	reverse     bool
}

// start returns the number of the entry that is wanted first.
func (r run) start() int64 {
	if r.reverse {
		return r.last
	}
	return r.first
}

// cut leaves up to limit entries.
func (r run) cut(limit int) run {
	if r.reverse {
		r.first = max(r.first, r.last-int64(limit)+1)
	} else {
		r.last = min(r.last, r.first+int64(limit)-1)
	}
	return r
}

// within leaves the entries from first to last.
func (r run) within(first, last int64) run {
	return run{max(r.first, first), min(r.last, last), r.reverse}
}

// whereabouts is what a group says of the entries that have left it.
type whereabouts struct {
	retired retired.Index
	// shelves are in order, and start with the entry shelvedFrom. That is 0 if there are none.
	shelves     []shelf
	shelvedFrom int64
}

func (m Merchant) readWhereabouts(ctx context.Context, group scanner) (w whereabouts, _ error) {
	k := m.keys()
	page, err := group(ctx, client.Prefix(k.of(leftKeys)), client.ScanOptions{})
	if err != nil {
		return w, err
	}
	for i, kv := range page.KeyValues {
		if string(kv.Key) == k.of(retiredKey) {
			if w.retired, err = m.parseIndex(page.KeyValues[i:]); err != nil {
				return w, err
			}
			continue
		}
		seq, err := account.ParseNumber(kv.Value)
		if name, isShelf := strings.CutPrefix(string(kv.Key), k.of(shelves)); isShelf {
			w.shelves = append(w.shelves, shelf{name, seq})
		} else {
			w.shelvedFrom = seq
		}
		if err != nil {
			return w, m.damaged("%q does not say where entries are", kv.Key)
		}
	}
	return w, nil
}

// older reads up to limit of a run of entries that are not in the group, as a scan would if the archive had them all singly.
//
// The group's word comes first, since the archive may have a late copy from a lost history under any number.
// It comes last too, since entries are deleted from the archive once the group has them as retired.
func (l *Ledger) older(ctx context.Context, m Merchant, group, archive scanner, r run, limit int) (client.Page, error) {
	w, err := m.readWhereabouts(ctx, group)
	if err != nil {
		return client.Page{}, err
	}
	x := w.retired
	if r = r.cut(limit); x.Last() < r.start() {
		var on *shelf
		r, on = w.stretch(r.within(x.Last()+1, maxSeq))
		page, err := m.readArchive(ctx, archive, on, r, limit)
		if err != nil || len(page.KeyValues) > 0 && string(unstamped(page.KeyValues[0].Key)) == m.keys().entry(archiveEntries, r.start()) {
			return page, err
		}
		if x, err = m.indexWith(ctx, group, archive, r.start()); err != nil || x.Last() < r.start() {
			return page, err
		}
	}
	values, err := l.readRetired(ctx, m, group, x, r.within(1, x.Last()))
	return m.pageOf(r, values), err
}

// stretch narrows r to the entries that left the group as its start did: singly, or to the shelf that it returns.
// Beyond those, the same place may have the entries of a lost history, and so may a spare index that has the start.
func (w whereabouts) stretch(r run) (run, *shelf) {
	if r.start() < w.shelvedFrom {
		return r.within(1, w.shelvedFrom-1), nil
	}
	first := w.shelvedFrom
	for _, s := range w.shelves {
		if r.start() <= s.last {
			return r.within(first, s.last), &s
		}
		first = max(first, s.last+1)
	}
	return r.within(first, maxSeq), nil
}

// readArchive takes one stretch.
func (m Merchant) readArchive(ctx context.Context, archive scanner, on *shelf, r run, limit int) (client.Page, error) {
	if on != nil {
		if values, err := m.readShelf(ctx, archive, on.name, r); err != nil || len(values) > 0 {
			return m.pageOf(r, values), err
		}
		r = r.cut(1) // A program that had yet to hear of the upgrade may have archived it singly, but not the next.
	}
	return archive(ctx, m.keys().entries(archiveEntries, r.first, r.last), client.ScanOptions{Reverse: r.reverse, MaxKeys: limit})
}

// pageOf takes the values of a first part of r.
func (m Merchant) pageOf(r run, values [][]byte) client.Page {
	k, kvs, page := m.keys(), make([]client.KeyValue, len(values)), client.Page{KeyValues: make([]*client.KeyValue, len(values))}
	for i, value := range values {
		seq := r.first + int64(i)
		if r.reverse {
			seq = r.last - int64(i)
		}
		kvs[i].Key, kvs[i].Value, page.KeyValues[i] = []byte(k.entry(archiveEntries, seq)), value, &kvs[i]
	}
	return page
}
