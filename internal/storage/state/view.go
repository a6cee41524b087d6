package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// view is one key space as a batch.View.
type view struct {
	cursor
	// latest, if set, serves Get in place of the cursor, and so not at one instant.
	// For a key that exists it is the cheaper: it stops at the newest level that has it.
	latest *pebble.DB
	// following has keys that are probably missing looked up by probe, which owns the cursor.
	following bool
	probing   probing
	ascending ascending
	// existed has a bit for each kind of key, which says whether the last such key was found.
	// Keys of one kind tend to have one fate. A wrong guess costs only time.
	existed uint64
	// filters are the engine's while the view is following.
	filters *tableFilters
	// rows, if set, is asked first. The view must then show the latest commit.
	rows  *rowCache
	tail  tailUse
	space api.Space
	// spent counts the work of the request that is using the view.
	spent meter

	// Spare memory.
	buf   extent
	value []byte
}

// follow makes the view show e's latest commit, and makes lookups that find nothing cheap.
// The caller must call unfollow.
func (v *view) follow(e *Engine) {
	v.cursor, v.latest, v.rows, v.filters, v.following = cursor{}, e.db, &e.rows, &e.filters, true
}

func (v *view) unfollow() error {
	v.following = false
	return errors.Join(v.close(), v.ascending.close())
}

func (v *view) lookUp(key []byte) (value []byte, found bool, err error) {
	if v.rows == nil {
		return v.read(key)
	}
	value, hit, claim := v.rows.get(key, v.value[:0])
	v.value = value
	kind := uint64(1) << kindOf(key)
	switch {
	case hit:
		found = len(value) > 0
	case v.following && v.ascending.suits(key):
		value, found, err = v.ascending.get(v.latest, key)
		claim.row = nil
	case v.following && v.existed&kind == 0:
		value, found, err = v.probe(key, claim.inTables)
	default:
		value, found, err = v.read(key)
	}
	if v.following {
		v.ascending.note(key, found)
	}
	if v.existed &^= kind; found {
		v.existed |= kind
	}
	if err == nil && found == (len(value) > 0) {
		claim.fill(key, value)
	}
	return value, found, err
}

// kindOf tells kinds of keys apart by the first letters after their group, as in "/id/" and "/balance". Length
// would not do there, since some ID has any given one. It serves for a key that is its own group.
func kindOf(key []byte) uint {
	if name := key[len(keys.ThroughBrace(key)):]; len(name) >= 2 {
		return uint(name[0]+name[1]) % 32
	}
	return 32 + uint(len(key))%32
}

// probe looks up a key that is probably missing, in the latest commit. Pebble's Get would
// ignore the last level's filters, and so read a block from the disk for each new key.
//
// A cursor is used again only if nothing has been committed or flushed since it was opened.
// Otherwise it could miss a record, and a row would learn that.
func (v *view) probe(key []byte, inTables bool) (value []byte, found bool, err error) {
	if inTables && v.filters.exclude(key) {
		return nil, false, nil
	}
	now := probing{v.rows.commits.Load(), v.rows.flushed.Load(), inTables}
	if v.it == nil || now != v.probing {
		if err := v.close(); err != nil {
			return nil, false, err
		}
		options := iterOptions
		options.OnlyReadGuaranteedDurable = inTables
		it, err := v.latest.NewIter(&options)
		if err != nil {
			return nil, false, err
		}
		v.cursor, v.probing = cursor{it: it}, now
	}
	if value, found, err = v.get(key); !found && key[0] == dataPrefix {
		v.filters.missed()
	}
	return value, found, err
}

// probing is what a cursor for probes was opened on.
type probing struct {
	commits, flushed uint64
	onlyTables       bool
}

func (v *view) read(key []byte) (value []byte, found bool, err error) {
	if v.latest == nil {
		return v.get(key)
	}
	value, closer, err := v.latest.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	v.value = append(v.value[:0], value...)
	return v.value, true, closer.Close()
}

func (v *view) Get(key []byte) (batch.Record, error) {
	v.buf.lo = dataKey(v.buf.lo[:0], v.space, key)
	data, found, err := v.lookUp(v.buf.lo)
	if err == nil {
		err = v.spent.count(len(key) + len(data))
	}
	if !found || err != nil {
		return batch.Record{}, err
	}
	return decodeRecord(key, data)
}

func (v *view) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	v.buf = dataExtent(v.buf, v.space, span)
	return v.walkData(v.buf, reverse, func(key, data []byte) (bool, error) {
		key = key[dataPrefixLen:]
		r, err := decodeRecord(key, data)
		return err == nil && visit(key, r), err
	})
}
