package hooks

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageCache knows how much of each file that this process wrote is synced.
type pageCache struct {
	mu sync.Mutex
	// synced is by inode, which a rename or a link keeps. A file leaves when it is
	// closed with nothing unsynced.
	synced map[uint64]int64
}

// losePower returns only if it fails.
func (h *Hooks) losePower(dir string) error {
	// Never unlocked, so that no sync under way can report success.
	h.cache.mu.Lock()
	if err := h.cache.drop(dir, rand.Int64N); err != nil {
		return err
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGKILL); err != nil {
		return err
	}
	select {}
}

// drop cuts the unsynced end off each file under dir, or half the time a part of
// it, as a torn write would. The caller holds mu.
func (c *pageCache) drop(dir string, below func(int64) int64) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			if synced, ok := c.synced[inode(info)]; ok && info.Size() > synced {
				err = os.Truncate(path, synced+below(2)*below(info.Size()-synced))
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // An operation under way has removed it.
		}
		return err
	})
}

// inode is zero for a file in memory.
func inode(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

// cachedFS tells a pageCache of the files that are opened for writing.
type cachedFS struct {
	vfs.FS
	cache *pageCache
}

func (d cachedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.cache.track(d.FS.Create(name, category))
}

func (d cachedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.cache.track(d.FS.OpenReadWrite(name, category, opts...))
}

func (d cachedFS) Unwrap() vfs.FS { return d.FS }

func (c *pageCache) track(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.synced == nil {
		c.synced = map[uint64]int64{}
	}
	// A known inode is a file opened again, unless it is empty and so perhaps new.
	if _, known := c.synced[inode(info)]; !known || info.Size() == 0 {
		c.synced[inode(info)] = info.Size()
	}
	return cachedFile{f, c}, nil
}

// cachedFile leaves SyncTo alone, which makes nothing durable.
type cachedFile struct {
	vfs.File
	cache *pageCache
}

func (f cachedFile) Sync() error     { return f.sync(f.File.Sync) }
func (f cachedFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f cachedFile) sync(do func() error) error {
	before, err := f.Stat()
	if err == nil {
		err = do()
	}
	if err != nil {
		return err
	}
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	f.cache.synced[inode(before)] = max(f.cache.synced[inode(before)], before.Size())
	return nil
}

func (f cachedFile) Close() error {
	info, err := f.Stat()
	f.cache.mu.Lock()
	if err == nil && f.cache.synced[inode(info)] == info.Size() {
		delete(f.cache.synced, inode(info))
	}
	f.cache.mu.Unlock()
	return errors.Join(err, f.File.Close())
}
