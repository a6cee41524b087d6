package hooks

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is what a disk writes whole or not at all.
const sectorBytes = 512

// pageCache knows what of each file that this process wrote is synced.
type pageCache struct {
	mu sync.Mutex
	// synced is by inode, which a rename or a link keeps. A file leaves when it is
	// closed with nothing unsynced.
	synced map[uint64]int64
	// overwritten has, by inode and offset, what each sector held before its first
	// write since the last sync.
	overwritten map[uint64]map[int64][]byte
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

// drop loses unsynced writes to the files under dir. The caller holds mu.
func (c *pageCache) drop(dir string, below func(int64) int64) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = c.dropFrom(path, info, below)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // An operation under way has removed it.
		}
		return err
	})
}

// dropFrom puts back about half of a file's overwritten sectors, since a disk writes them
// in any order. It then cuts off the unsynced end, or half the time a part of it.
func (c *pageCache) dropFrom(path string, info fs.FileInfo, below func(int64) int64) error {
	synced, tracked := c.synced[inode(info)]
	if !tracked {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for offset, old := range c.overwritten[inode(info)] {
		if below(2) == 0 && err == nil {
			_, err = f.WriteAt(old, offset)
		}
	}
	if info.Size() > synced && err == nil {
		err = f.Truncate(synced + below(2)*below(info.Size()-synced))
	}
	return errors.Join(err, f.Close())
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
		c.synced, c.overwritten = map[uint64]int64{}, map[uint64]map[int64][]byte{}
	}
	// A known inode is a file opened again, unless it is empty and so perhaps new.
	if _, known := c.synced[inode(info)]; !known || info.Size() == 0 {
		c.synced[inode(info)] = info.Size()
		delete(c.overwritten, inode(info))
	}
	return cachedFile{f, c, inode(info)}, nil
}

// cachedFile leaves SyncTo alone, which makes nothing durable.
type cachedFile struct {
	vfs.File
	cache *pageCache
	inode uint64
}

// WriteAt first saves the synced sectors that it is about to change.
func (f cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	start := offset - offset%sectorBytes
	f.cache.mu.Lock()
	end := min((offset+int64(len(p))+sectorBytes-1)/sectorBytes*sectorBytes, f.cache.synced[f.inode])
	f.cache.mu.Unlock()
	if start < end {
		old := make([]byte, end-start)
		n, err := f.ReadAt(old, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		f.cache.keep(f.inode, start, old[:n])
	}
	return f.File.WriteAt(p, offset)
}

// keep records the sectors in old, but for those that have been overwritten already.
func (c *pageCache) keep(inode uint64, offset int64, old []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.overwritten[inode] == nil {
		c.overwritten[inode] = map[int64][]byte{}
	}
	for sector := range slices.Chunk(old, sectorBytes) {
		if c.overwritten[inode][offset] == nil {
			c.overwritten[inode][offset] = sector
		}
		offset += sectorBytes
	}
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
	f.cache.synced[f.inode] = max(f.cache.synced[f.inode], before.Size())
	// A sector written during the sync counts as having reached the disk, which it may have.
	delete(f.cache.overwritten, f.inode)
	return nil
}

func (f cachedFile) Close() error {
	info, err := f.Stat()
	f.cache.mu.Lock()
	if err == nil && f.cache.synced[f.inode] == info.Size() && f.cache.overwritten[f.inode] == nil {
		delete(f.cache.synced, f.inode)
	}
	f.cache.mu.Unlock()
	return errors.Join(err, f.File.Close())
}
