package state

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatherBytes is how much of a table goes to the kernel at once.
const gatherBytes = 256 << 10

var gatherBuffers = sync.Pool{New: func() any { return new([gatherBytes]byte) }}

// gatheringFS writes new tables in large, aligned pieces. Pebble writes each block by itself,
// for which the kernel allocates and dirties its pages one by one, and most of them twice.
type gatheringFS struct {
	vfs.FS
	failure *writeFailure
}

// writeFailure is why the latest table could not be written, or nil if it could.
type writeFailure struct{ atomic.Pointer[error] }

// note records any error, and pauses after one so that Pebble does not spin.
func (w *writeFailure) note(err error) error {
	if err != nil {
		w.Store(&err)
		time.Sleep(refusalPause)
	}
	return err
}

// WriteFailure returns why the engine cannot write tables, or nil. It keeps trying, and
// takes commits until its write buffers are full.
func (e *Engine) WriteFailure() error {
	if err := e.writeFailure.Load(); err != nil {
		return *err
	}
	return nil
}

func (fs gatheringFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if !strings.HasSuffix(name, tableSuffix) {
		return f, err
	}
	if fs.failure.note(err) != nil {
		return nil, err
	}
	return &gatheringFile{File: f, failure: fs.failure, buf: gatherBuffers.Get().(*[gatherBytes]byte)}, nil
}

func (fs gatheringFS) Unwrap() vfs.FS { return fs.FS }

// gatheringFile may only be written in order, synced and closed, which is all that Pebble
// does with a new table.
type gatheringFile struct {
	vfs.File
	failure *writeFailure
	// buf is nil once the file is closed. Its first used bytes are not in the file yet.
	buf  *[gatherBytes]byte
	used int
	// err is the first failure to write, after which no sync may succeed.
	err error
}

func (f *gatheringFile) Write(p []byte) (written int, _ error) {
	for written < len(p) && f.err == nil {
		n := copy(f.buf[f.used:], p[written:])
		if written, f.used = written+n, f.used+n; f.used == gatherBytes {
			f.drain()
		}
	}
	return written, f.err
}

func (f *gatheringFile) drain() {
	if f.used > 0 && f.err == nil {
		_, err := f.File.Write(f.buf[:f.used])
		f.err = f.failure.note(err)
	}
	f.used = 0
}

func (f *gatheringFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *gatheringFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *gatheringFile) sync(do func() error) error {
	if f.drain(); f.err == nil {
		f.err = f.failure.note(do())
	}
	if f.err == nil {
		f.failure.Store(nil)
	}
	return f.err
}

// SyncTo only starts a write-back, so it leaves the buffer alone. It never reports a full sync,
// on which Pebble would skip the last one.
func (f *gatheringFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *gatheringFile) Close() error {
	f.drain()
	if f.buf != nil {
		gatherBuffers.Put(f.buf)
		f.buf = nil
	}
	return cmp.Or(f.err, f.File.Close())
}
