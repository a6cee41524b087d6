package crypt

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file of an FS. A rewrite may put another copy in its place at any time.
type file struct {
	names *names
	// name follows renames. names.mu guards it.
	name     string
	writable bool
	opts     []vfs.OpenOption
	// next is the offset of the next Read or Write.
	next int64

	// mu is held for writing only to replace content.
	mu      sync.RWMutex
	content content
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.content.ReadAt(p, offset)
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.next)
	if f.next += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	name, err := f.names.beginWrite(f)
	if err != nil {
		return 0, err
	}
	defer f.names.end(true, name)
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.content.WriteAt(p, offset)
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.next)
	f.next += int64(n)
	return n, err
}

func (f *file) with(op func(content) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return op(f.content)
}

func (f *file) Sync() error     { return f.with(func(c content) error { return c.stored.Sync() }) }
func (f *file) SyncData() error { return f.with(func(c content) error { return c.stored.SyncData() }) }

func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.content.stored.SyncTo(length + f.content.start())
}

func (f *file) Preallocate(offset, length int64) error {
	return f.with(func(c content) error { return c.stored.Preallocate(offset+c.start(), length) })
}

func (f *file) Prefetch(offset, length int64) error {
	return f.with(func(c content) error { return c.stored.Prefetch(offset+c.start(), length) })
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.content.stat()
}

// Fd is used by Pebble only to learn that the file is a real one, which it then writes back as it goes.
func (f *file) Fd() uintptr {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.content.stored.Fd()
}

func (f *file) Close() error {
	f.names.forget(f)
	return f.with(func(c content) error { return c.stored.Close() })
}

// replace takes over stored, which has the same content.
func (f *file) replace(with content) {
	f.mu.Lock()
	old := f.content
	f.content = with
	f.mu.Unlock()
	_ = old.stored.Close() // The copy is synced, so nothing can be lost.
}
