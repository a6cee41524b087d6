package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pinned is the machine's file system, in which the paths under one directory keep
// leading into that very directory, from the first Lock of a file in it. If a disk is
// mounted there later, a process that began on the empty directory underneath would
// otherwise create, rename and delete its files among those on the disk.
type Pinned struct {
	vfs.FS
	dir string
	pin atomic.Pointer[pin]
}

type pin struct {
	// open keeps root valid, and is never closed.
	open *os.File
	info fs.FileInfo
	// root reaches the directory through its descriptor, on a system that allows that.
	root string
}

// Pin returns a file system that will hold on to dir, which need not exist yet.
func Pin(dir string) *Pinned { return &Pinned{FS: vfs.Default, dir: dir} }

// Displaced reports whether the directory's path now leads to another directory.
func (p *Pinned) Displaced() bool {
	pin := p.pin.Load()
	if pin == nil {
		return false
	}
	now, err := os.Stat(p.dir)
	return err == nil && !os.SameFile(now, pin.info)
}

// Lock pins the directory, if it is the first. It must not race with another first.
func (p *Pinned) Lock(name string) (io.Closer, error) {
	if p.pin.Load() == nil {
		open, err := os.Open(p.dir)
		if err != nil {
			return nil, err
		}
		info, err := open.Stat()
		if err != nil {
			return nil, errors.Join(err, open.Close())
		}
		root := fmt.Sprint("/proc/self/fd/", open.Fd())
		if through, err := os.Stat(root); err != nil || !os.SameFile(through, info) {
			root = p.dir
		}
		p.pin.Store(&pin{open, info, root})
	}
	return at(p, name, p.FS.Lock)
}

func (p *Pinned) resolve(name string) string {
	if pin := p.pin.Load(); pin != nil {
		if inside, err := filepath.Rel(p.dir, name); err == nil && filepath.IsLocal(inside) {
			return pin.root + "/" + inside
		}
	}
	return name
}

// at runs op on the pinned path, and gives its error the path that the caller knows.
func at[T any](p *Pinned, name string, op func(string) (T, error)) (T, error) {
	result, err := op(p.resolve(name))
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		failed.Path = name
	}
	return result, err
}

func (p *Pinned) do(name string, op func(string) error) error {
	_, err := at(p, name, func(path string) (struct{}, error) { return struct{}{}, op(path) })
	return err
}

// The rest of vfs.FS's methods that take paths follow, in its order.

func (p *Pinned) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return at(p, name, func(path string) (vfs.File, error) { return p.FS.Create(path, category) })
}

func (p *Pinned) Link(oldname, newname string) error {
	return p.FS.Link(p.resolve(oldname), p.resolve(newname))
}

func (p *Pinned) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return at(p, name, func(path string) (vfs.File, error) { return p.FS.Open(path, opts...) })
}

func (p *Pinned) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return at(p, name, func(path string) (vfs.File, error) { return p.FS.OpenReadWrite(path, category, opts...) })
}

func (p *Pinned) OpenDir(name string) (vfs.File, error) { return at(p, name, p.FS.OpenDir) }

func (p *Pinned) Remove(name string) error { return p.do(name, p.FS.Remove) }

func (p *Pinned) RemoveAll(name string) error { return p.do(name, p.FS.RemoveAll) }

func (p *Pinned) Rename(oldname, newname string) error {
	return p.FS.Rename(p.resolve(oldname), p.resolve(newname))
}

func (p *Pinned) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.FS.ReuseForWrite(p.resolve(oldname), p.resolve(newname), category)
}

func (p *Pinned) MkdirAll(dir string, perm os.FileMode) error {
	return p.do(dir, func(path string) error { return p.FS.MkdirAll(path, perm) })
}

func (p *Pinned) List(dir string) ([]string, error) { return at(p, dir, p.FS.List) }

func (p *Pinned) Stat(name string) (vfs.FileInfo, error) { return at(p, name, p.FS.Stat) }

func (p *Pinned) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return at(p, path, p.FS.GetDiskUsage)
}

func (p *Pinned) Unwrap() vfs.FS { return p.FS }
