package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// ascendingAfter is how many keys must be found in order to show that a write is a bulk one.
const ascendingAfter = 4

// ascending serves a write that goes through the stored keys of one group in order, as archiving's deletes do.
// One iterator then moves a little for each key, where each lookup would search every level afresh.
//
// The iterator does not show later commits. That suits one evaluation, since the only keys that can change
// meanwhile are pending, and so are not looked up. But what it finds must not go in the row cache.
type ascending struct {
	it *pebble.Iterator
	// last is the latest key that was looked up. It ends a run of length keys that were found in order.
	last   []byte
	length int
}

// follows reports whether key comes after the last one, in the same group.
func (a *ascending) follows(key []byte) bool {
	return a.length > 0 && bytes.Compare(key, a.last) > 0 && bytes.Equal(keys.Group(key[dataPrefixLen:]), keys.Group(a.last[dataPrefixLen:]))
}

func (a *ascending) suits(key []byte) bool { return a.length >= ascendingAfter && a.follows(key) }

// note follows every lookup.
func (a *ascending) note(key []byte, found bool) {
	if !found || !a.follows(key) {
		a.length = 0
	}
	if found {
		a.last, a.length = append(a.last[:0], key...), a.length+1
	}
}

func (a *ascending) get(db *pebble.DB, key []byte) (value []byte, found bool, err error) {
	if a.it == nil {
		if a.it, err = db.NewIter(&iterOptions); err != nil {
			return nil, false, err
		}
	}
	// Without the limit, the search for a missing key would step over every deletion after it.
	if a.it.SeekGEWithLimit(key, keys.Next(key)) != pebble.IterValid || !bytes.Equal(a.it.Key(), key) {
		return nil, false, a.it.Error()
	}
	value, err = a.it.ValueAndErr()
	return value, true, err
}

func (a *ascending) close() error {
	it := a.it
	if a.it, a.length = nil, 0; it == nil {
		return nil
	}
	return it.Close()
}
