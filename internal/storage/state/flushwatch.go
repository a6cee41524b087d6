package state

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// flushWatch learns how many commits are in tables from the flushes that Pebble starts by itself.
// It follows one commit at a time, so it is up to a write buffer behind. It is safe for concurrent use.
type flushWatch struct {
	// commits is how many are known to be in tables.
	commits  atomic.Uint64
	followed atomic.Pointer[followedCommit]
}

// followedCommit has Pebble's number for a commit's first key, and the count of commits that had ended before it began.
type followedCommit struct {
	first   pebble.SeqNum
	earlier uint64
}

// committed follows the commit of b.
func (w *flushWatch) committed(b *pebble.Batch, earlier uint64) {
	// Pebble takes a large batch's memory, and its number with it.
	if w.followed.Load() == nil && !b.Empty() {
		w.followed.Store(&followedCommit{b.SeqNum(), earlier})
	}
}

// flushed is Pebble's report of a flush. It makes them one at a time, and in the order of the keys' numbers.
func (w *flushWatch) flushed(info pebble.FlushInfo) {
	followed := w.followed.Load()
	if followed == nil || info.Err != nil || info.Ingest {
		return
	}
	for _, table := range info.Output {
		if table.LargestSeqNum >= followed.first {
			w.commits.Store(max(w.commits.Load(), followed.earlier))
			w.followed.Store(nil)
			return
		}
	}
}
