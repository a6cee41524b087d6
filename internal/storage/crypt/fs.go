package crypt

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// FS encrypts the files under one directory. Every access to them must go through it.
type FS struct {
	vfs.FS
	dir   string
	clear []string
	names names

	// rotating is held to change ring.
	rotating sync.Mutex
	ring     atomic.Pointer[ring]
}

// New returns a file system that has no keys until Unlock. The files of dir that are named in clear,
// and their temporary files, are never encrypted.
func New(inner vfs.FS, dir string, clear ...string) *FS {
	c := &FS{FS: inner, dir: filepath.Clean(dir), clear: slices.Concat(clear, ringNames), names: names{open: map[string][]*file{}, busy: map[string]int{}}}
	c.ring.Store(&ring{})
	return c
}

// Temporary returns a file system whose key is in memory alone.
func Temporary(inner vfs.FS, dir string) *FS {
	c := New(inner, dir)
	c.ring.Store(new(ring).rotated(NewKey()))
	return c
}

// Unlock reads the key ring, and reports whether the directory has one. It changes no file.
// Until there is a ring, new files are not encrypted.
func (c *FS) Unlock(keys Keys) (encrypted bool, _ error) {
	c.rotating.Lock()
	defer c.rotating.Unlock()
	r, err := loadRing(c.FS, c.dir, keys)
	if err == nil {
		c.ring.Store(r)
	}
	return len(r.data) > 0, err
}

// Rotate gives new files a new data key, and saves the ring so that only the given key opens it.
// The caller must have the directory's lock, and have called Unlock since taking it.
func (c *FS) Rotate(wrapper Key) error {
	c.rotating.Lock()
	defer c.rotating.Unlock()
	r := c.ring.Load().rotated(wrapper)
	if err := r.save(c.FS, c.dir, wrapper); err != nil {
		return err
	}
	c.ring.Store(r)
	return nil
}

// KeyIDs names the operator's key and the data key for new files. The first is zero
// unless both copies of the ring are sound and the same, and both are zero if there is no ring.
func (c *FS) KeyIDs() (wrapper, data KeyID) {
	r := c.ring.Load()
	if len(r.data) > 0 {
		data = r.current().id
	}
	return r.wrapper, data
}

// inClear takes a clean path.
func (c *FS) inClear(name string) bool {
	return filepath.Dir(name) == c.dir && slices.Contains(c.clear, strings.TrimSuffix(filepath.Base(name), ".tmp"))
}

// Unwrap implements vfs.FS, as do the methods below.
func (c *FS) Unwrap() vfs.FS { return c.FS }

func (c *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if name = filepath.Clean(name); c.inClear(name) {
		return c.FS.Create(name, category)
	}
	c.names.begin(name)
	defer c.names.end(true, name)
	stored, err := c.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	c.names.move("", name)
	return c.handle(&file{name: name, writable: true}, stored, c.start)
}

func (c *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if name = filepath.Clean(name); c.inClear(name) {
		return c.FS.Open(name, opts...)
	}
	c.names.begin(name)
	defer c.names.end(false, name)
	stored, err := c.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return c.handle(&file{name: name, opts: opts}, stored, c.resume)
}

func (c *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if name = filepath.Clean(name); c.inClear(name) {
		return c.FS.OpenReadWrite(name, category, opts...)
	}
	c.names.begin(name)
	defer c.names.end(true, name)
	stored, err := c.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return c.handle(&file{name: name, writable: true, opts: opts}, stored, func(name string, stored vfs.File) (content, error) {
		found, err := c.resume(name, stored)
		if err != nil {
			return found, err
		}
		// The file is new, or a crash has cut it within its headers.
		if info, err := stored.Stat(); err != nil || info.Size() > 0 && info.Size() >= found.start() {
			return found, err
		}
		return c.start(name, stored)
	})
}

// ReuseForWrite makes a new file, since the old one's key stream must not be used again.
func (c *FS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := c.Remove(oldname); err != nil {
		return nil, err
	}
	return c.Create(newname, category)
}

func (c *FS) handle(f *file, stored vfs.File, contentOf func(string, vfs.File) (content, error)) (_ vfs.File, err error) {
	if f.content, err = contentOf(f.name, stored); err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	f.names = &c.names
	c.names.remember(f)
	return f, nil
}

// start gives an empty file its headers.
func (c *FS) start(name string, stored vfs.File) (content, error) {
	r := c.ring.Load()
	if len(r.data) == 0 {
		return content{stored, nil}, nil
	}
	h := newHeader(r.current().id, raftlog.IsSegment(name))
	_, err := stored.WriteAt(h.pages(), 0)
	return content{stored, newFileCipher(r.current(), h)}, err
}

func (c *FS) resume(name string, stored vfs.File) (content, error) {
	cipher, err := c.ring.Load().readCipher(stored)
	if err != nil && !errors.As(err, new(*fs.PathError)) {
		err = &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return content{stored, cipher}, err
}

func (c *FS) Stat(name string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(name)
	if err != nil || !info.Mode().IsRegular() || c.inClear(filepath.Clean(name)) {
		return info, err
	}
	f, err := c.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

func (c *FS) Rename(oldname, newname string) error {
	return c.changeName(filepath.Clean(oldname), newname, func() error { return c.FS.Rename(oldname, newname) })
}

func (c *FS) Remove(name string) error {
	return c.changeName("", name, func() error { return c.FS.Remove(name) })
}

func (c *FS) RemoveAll(name string) error {
	return c.changeName("", name, func() error { return c.FS.RemoveAll(name) })
}

func (c *FS) changeName(from, to string, change func() error) error {
	to = filepath.Clean(to)
	c.names.begin(from, to)
	defer c.names.end(true, from, to)
	err := change()
	if err == nil {
		c.names.move(from, to)
	}
	return err
}
