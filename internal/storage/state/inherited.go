package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const inheritedFileName = "INHERITED"

// inherited lists the keys that may have records of format 1. Those have no checksum, so only a
// comparison with another replica can show that one has changed. The list is kept in a file of its
// own, which a store that never had that format lacks.
type inherited struct {
	// saving is held while the list is changed and saved.
	saving sync.Mutex
	list   atomic.Pointer[[]loss]

	superseded superseded
}

// LoadInherited reads the list, and adds the replicas whose progress is still of format 1. It must
// return before any of them applies an entry, since that erases the sign.
func (e *Engine) LoadInherited(states []replica.State) error {
	list, err := e.readInherited()
	if err != nil {
		return err
	}
	before := len(list)
	for _, st := range states {
		x := dataExtent(extent{}, st.Desc.Space, st.Desc.Span)
		if st.Format1 && !slices.ContainsFunc(list[:before], func(l loss) bool { return l.holds(x) }) {
			list = append(list, loss{extent: x})
		}
	}
	if e.inherited.list.Store(&list); len(list) == before {
		return nil
	}
	return e.saveInherited(list)
}

// holds reports whether all of other is in x.
func (x extent) holds(other extent) bool {
	return bytes.Compare(x.lo, other.lo) <= 0 && bytes.Compare(other.hi, x.hi) <= 0
}

func (e *Engine) readInherited() (list []loss, err error) {
	data, err := disk.ReadFile(e.fs, e.fs.PathJoin(e.dir, inheritedFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body, sound := cutChecksum(data)
	if !sound {
		return []loss{{extent: prefixExtent(dataPrefix)}}, nil // It could have listed any key.
	}
	r := wire.NewReader(body)
	for r.More() {
		list = append(list, loss{extent: extent{r.Bytes(), r.Bytes()}})
	}
	return list, r.Err()
}

func (e *Engine) saveInherited(list []loss) error {
	var buf []byte
	for _, l := range list {
		buf = wire.AppendBytes(wire.AppendBytes(buf, l.lo), l.hi)
	}
	if err := disk.WriteFile(e.fs, e.fs.PathJoin(e.dir, inheritedFileName), withChecksum(buf)); err != nil {
		return fmt.Errorf("recording which keys have no checksums: %w", err)
	}
	return nil
}

// Inherited reports whether any of the range's records may lack a checksum. It never waits.
func (e *Engine) Inherited(desc *ranges.Descriptor) bool {
	list := e.inherited.list.Load()
	if list == nil || len(*list) == 0 {
		return false
	}
	x := dataExtent(extent{}, desc.Space, desc.Span)
	return slices.ContainsFunc(*list, func(l loss) bool { return l.overlaps(x) })
}

// BackfillChecksums reads about limit bytes of the range from the given key on, and gives each record of format 1
// a checksum. It commits that, and returns the key to go on from, or nil at the end. Nothing else may
// change the range meanwhile, and w must have no changes. Damage fails it without harm to w.
func (w *Writer) BackfillChecksums(desc *ranges.Descriptor, from []byte, limit int) (next []byte, err error) {
	e, rest := w.engine, desc.Span
	rest.Start = from
	x, losses := dataExtent(extent{}, desc.Space, rest), e.watchLosses()
	read := x
	var records []byte
	err = withCursor(e.db, func(c *cursor) error {
		return c.walk(x, false, func(key, value []byte) (bool, error) {
			if limit <= 0 {
				read.hi = bytes.Clone(key)
				next = read.hi[dataPrefixLen:]
				return false, nil
			}
			if limit -= len(key) + len(value); !hasChecksum(value) {
				records = wire.AppendBytes(wire.AppendBytes(records, key), checksummed(key, value))
			}
			return true, nil
		})
	})
	if err = cmp.Or(err, losses.intact(x)); err != nil {
		return nil, fmt.Errorf("giving checksums to the records of range %d: %w", desc.ID, err)
	}
	if len(records) > 0 {
		e.inherited.superseded.steps.Add(1)
		e.inherited.superseded.add(garbageHeap{read, uint64(len(records))}, e.options.MemTableSize)
	}
	err = eachRecord(records, func(key, value []byte) error {
		w.set(key, value)
		return nil
	})
	return next, cmp.Or(err, w.Commit())
}

// NoteBackfilled takes ranges off the list, once BackfillChecksums has been through them and they have then matched
// another replica. It waits for the disk.
func (e *Engine) NoteBackfilled(backfilled []*ranges.Descriptor) error {
	if err := e.Flush(); err != nil {
		return err
	}
	e.inherited.saving.Lock()
	defer e.inherited.saving.Unlock()
	list := *e.inherited.list.Load()
	for _, desc := range backfilled {
		list = without(list, dataExtent(extent{}, desc.Space, desc.Span), anyLoss)
	}
	e.inherited.list.Store(&list)
	return e.saveInherited(list)
}
