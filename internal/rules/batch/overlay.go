package batch

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// overlay is a View with one batch's writes on top. It also remembers what it has
// read, so a key that is tested and then written is looked up once.
type overlay struct {
	view View
	// entries is in key order.
	entries []*entry
	// examinedKeys and examinedBytes count what came from the view.
	examinedKeys, examinedBytes int
	// held is the memory of what has been copied from the view, apart from results.
	held int
	// growth is what the writes so far add to the bytes of keys and values.
	growth int64
	// sequence has every write in its order, if recording is set.
	sequence  []entry
	recording bool

	entrySlab slab[entry]
	scratch   slab[byte]
}

type entry struct {
	key []byte
	// now is the key's record after the writes so far.
	now     Record
	written bool
}

func (o *overlay) reset(view View) {
	o.view, o.entries = view, o.entries[:0]
	o.examinedKeys, o.examinedBytes = 0, 0
	o.held, o.growth, o.sequence = 0, 0, nil
	o.entrySlab.release(false)
	o.scratch.release(false)
}

// onlyRead reports whether the overlay still shows its view as that is.
func (o *overlay) onlyRead() bool {
	return o.view != nil && !slices.ContainsFunc(o.entries, func(e *entry) bool { return e.written })
}

func (o *overlay) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(o.entries, key, func(e *entry, key []byte) int { return bytes.Compare(e.key, key) })
}

func (o *overlay) insert(i int, e entry) *entry {
	p := &o.entrySlab.take(1, chunkValues)[0]
	*p = e
	o.entries = slices.Insert(o.entries, i, p)
	return p
}

func (o *overlay) examine(key []byte, r Record) {
	o.examinedKeys++
	o.examinedBytes += len(key) + len(r.Value)
}

func (o *overlay) exhausted() bool {
	return o.examinedKeys > MaxExaminedKeys || o.examinedBytes > MaxExaminedBytes
}

// copy returns a copy of b that lasts until the next reset.
func (o *overlay) copy(b []byte) []byte {
	o.held += len(b)
	return clone(&o.scratch, b)
}

// load returns the entry for key, which it keeps.
func (o *overlay) load(key []byte) (*entry, error) {
	i, found := o.search(key)
	if found {
		return o.entries[i], nil
	}
	r, err := o.view.Get(key)
	if err != nil {
		return nil, err
	}
	o.examine(key, r)
	r.Value = o.copy(r.Value)
	return o.insert(i, entry{key: key, now: r}), nil
}

// remove deletes key, which it keeps, without reading it again. A scan has just
// found it, and stored is its Record.Size.
func (o *overlay) remove(key []byte, stored int64) {
	if i, found := o.search(key); found {
		o.write(o.entries[i], Record{})
	} else {
		o.insert(i, entry{key: key, written: true})
		o.growth -= stored
		o.record(key, Record{})
	}
}

func (o *overlay) write(e *entry, r Record) {
	o.growth += r.Size(e.key) - e.now.Size(e.key)
	e.now, e.written = r, true
	o.record(e.key, r)
}

func (o *overlay) record(key []byte, r Record) {
	if o.recording {
		o.sequence = append(o.sequence, entry{key: key, now: r})
	}
}

// scan is View.Scan for a span that may be empty. visit must not write.
func (o *overlay) scan(span keys.Span, reverse bool, visit func(key []byte, r Record) bool) error {
	if empty(span) {
		return nil
	}
	lo, _ := o.search(span.Start)
	hi := len(o.entries)
	if len(span.End) > 0 {
		hi, _ = o.search(span.End)
	}
	pending, more := o.entries[lo:hi], true

	// visitThrough visits the entries up to key, or all of them if key is nil,
	// and reports whether key was among them.
	visitThrough := func(key []byte) (shadowed bool) {
		for more && len(pending) > 0 && !shadowed {
			e, rest, sign := pending[0], pending[1:], 1
			if reverse {
				e, rest, sign = pending[len(pending)-1], pending[:len(pending)-1], -1
			}
			if key != nil {
				order := sign * bytes.Compare(e.key, key)
				if order > 0 {
					break
				}
				shadowed = order == 0
			}
			pending = rest
			more = !e.now.Exists() || visit(e.key, e.now)
		}
		return shadowed
	}
	err := o.view.Scan(span, reverse, func(key []byte, r Record) bool {
		o.examine(key, r)
		if !visitThrough(key) && more {
			more = visit(key, r)
		}
		return more
	})
	if err == nil {
		visitThrough(nil)
	}
	return err
}

func empty(span keys.Span) bool {
	return len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0
}
