package backuplog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

// Overlay gathers the changes to a number of copies, each of one range, and keeps the latest change to
// each thing. A day's log does not fit in memory, so it is sorted in a temporary Pebble store.
// It is safe for concurrent use.
//
// A key in the store is the number of a copy, a Kind and a record's key. What follows that tells apart
// the parts of one group, and the spans that start at one key. A value is a record's time and its data.
type Overlay struct {
	dir string
	db  *pebble.DB
	// working ends, with the reason, once the store has failed to write a file.
	working context.Context
	sizes   []atomic.Int64
}

const (
	keyPrefixBytes = 4 + 1
	timeBytes      = 8
	// batchBytes bounds what an Adder holds in memory.
	batchBytes = 1 << 20
)

// NewOverlay makes a folder in the temporary directory, which Close removes. Its files can be read only by this process.
func NewOverlay(copies int) (*Overlay, error) {
	dir, err := os.MkdirTemp("", "leasekeeper-restore-")
	if err != nil {
		return nil, err
	}
	return openOverlay(crypt.Temporary(vfs.Default, dir), dir, copies, 64<<20)
}

func openOverlay(fs vfs.FS, dir string, copies int, bufferBytes uint64) (*Overlay, error) {
	working, fail := context.WithCancelCause(context.Background())
	opts := &pebble.Options{
		FS: fs, DisableWAL: true, Merger: latestWins, Logger: quietLogger{pebble.DefaultLogger},
		MemTableSize: bufferBytes, MemTableStopWritesThreshold: 4, CacheSize: 5 * int64(bufferBytes),
		// Each key is read once, so compactions are worth only as much as keeps that merge narrow.
		L0CompactionThreshold: 64, L0StopWritesThreshold: 256, LBaseMaxBytes: 8 << 30,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(runtime.GOMAXPROCS(0)/2, 1) },
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			fail(fmt.Errorf("sorting the log in %s, which TMPDIR can move: %w", dir, err))
		}},
	}
	opts.Levels[0].BlockSize, opts.TargetFileSizes[0] = 32<<10, int64(bufferBytes)/2
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &Overlay{dir, db, working, make([]atomic.Int64, copies)}, nil
}

// Size returns the bytes of all the records that were added for the numbered copy.
func (o *Overlay) Size(number int) int64 { return o.sizes[number].Load() }

// Close must follow every other call.
func (o *Overlay) Close() (err error) {
	// Closing a store that has failed would wait for the commits that it holds up.
	if o.working.Err() == nil {
		err = o.db.Close()
	}
	return errors.Join(err, os.RemoveAll(o.dir))
}

// Adder adds records to an Overlay, from one goroutine. They count once Flush has returned.
type Adder struct {
	overlay    *Overlay
	batch      *pebble.Batch
	key, value []byte
}

// NewAdder returns an Adder, which needs no closing.
func (o *Overlay) NewAdder() *Adder { return &Adder{overlay: o, batch: o.db.NewBatch()} }

// Add takes a record that is later than the numbered copy, and that overlaps that copy's range.
func (a *Adder) Add(number int, r Record) error {
	a.key = appendPrefix(a.key[:0], number, r.Kind)
	a.value = append(binary.BigEndian.AppendUint64(a.value[:0], uint64(r.Time)), r.Data...)
	switch r.Kind {
	case Part:
		a.key = append(append(a.key, r.Key...), r.Data[:idBytes]...)
	case DeletedSpan:
		a.key = appendSpan(a.key, r.Key, r.Data)
	case Write:
		a.key = append(a.key, r.Key...)
	}
	a.overlay.sizes[number].Add(int64(len(a.key) + len(a.value)))
	if err := a.batch.Merge(a.key, a.value, nil); err != nil || a.batch.Len() < batchBytes {
		return err
	}
	return a.Flush()
}

// Flush hands over what has been added. After an error the Adder must not be used.
func (a *Adder) Flush() error {
	// On a full disk Pebble holds a commit up for ever, while it tries to make room in memory.
	done := make(chan error, 1)
	go func() { done <- a.batch.Commit(pebble.NoSync) }()
	select {
	case err := <-done:
		a.batch.Reset()
		return cmp.Or(err, context.Cause(a.overlay.working))
	case <-a.overlay.working.Done():
		return context.Cause(a.overlay.working)
	}
}

func appendPrefix(key []byte, number int, kind Kind) []byte {
	return append(binary.BigEndian.AppendUint32(key, uint32(number)), byte(kind))
}

func splitValue(value []byte) (clock.Timestamp, []byte) {
	return clock.Timestamp(binary.BigEndian.Uint64(value)), value[timeBytes:]
}

var latestWins = &pebble.Merger{Name: "latest", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
	return &latest{slices.Clone(value)}, nil
}}

// latest keeps the value that has the highest time, in whatever order they were added.
type latest struct{ value []byte }

func (l *latest) MergeNewer(value []byte) error {
	if bytes.Compare(value, l.value) > 0 {
		l.value = append(l.value[:0], value...)
	}
	return nil
}

func (l *latest) MergeOlder(value []byte) error          { return l.MergeNewer(value) }
func (l *latest) Finish(bool) ([]byte, io.Closer, error) { return l.value, nil, nil }

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}
