package crypt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// copyName is a rewrite's copy. It lies beside the file, so that it goes wherever their folder is moved.
const copyName = ".rewriting"

// ErrChanged means that a file was written while it was being copied. It is worth another try.
var ErrChanged = errors.New("the file is being written")

// Stored describes one file.
type Stored struct {
	Path  string
	Bytes int64
	// Key names its data key, and is zero if it is not encrypted.
	Key KeyID
}

// Files lists the files that have content and should be encrypted, whether or not they are.
// It goes on past those that it cannot read.
func (c *FS) Files() ([]Stored, error) {
	var files []Stored
	var first error
	c.walk(c.dir, func(f Stored, err error) {
		if first = cmp.Or(first, err); err == nil {
			files = append(files, f)
		}
	})
	return files, first
}

// CheckRing fails if a file needs a data key that the ring lacks. Saving such a ring could destroy the only copy of that key.
func (c *FS) CheckRing() (lack error) {
	c.walk(c.dir, func(_ Stored, err error) {
		if errors.Is(err, errNotInRing) {
			lack = cmp.Or(c.ring.Load().unopened, err)
		}
	})
	return lack
}

func (c *FS) walk(path string, visit func(Stored, error)) {
	info, err := c.FS.Stat(path)
	switch {
	case err != nil:
	case c.inClear(path) || path == filepath.Join(c.dir, "lost+found"):
	case info.IsDir():
		var names []string
		names, err = c.List(path)
		for _, name := range names {
			c.walk(filepath.Join(path, name), visit)
		}
	case info.Mode().IsRegular() && info.Size() > 0:
		var found content
		if found, err = c.openContent(path); err == nil {
			visit(Stored{path, info.Size(), found.key()}, found.stored.Close())
		}
	}
	// A file may have been removed since it was listed.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		visit(Stored{}, err)
	}
}

func (c *FS) openContent(name string) (content, error) {
	stored, err := c.FS.Open(name, vfs.SequentialReadsOption)
	if err != nil {
		return content{}, err
	}
	found, err := c.resume(name, stored)
	if err != nil {
		return content{}, errors.Join(err, stored.Close())
	}
	return found, nil
}

// RemoveCopies deletes what rewrites have left behind in a crash. None may be under way.
func (c *FS) RemoveCopies(files []Stored) (rest []Stored, err error) {
	return slices.DeleteFunc(files, func(f Stored) bool {
		if filepath.Base(f.Path) != copyName {
			return false
		}
		err = errors.Join(err, c.FS.Remove(f.Path))
		return true
	}), err
}

// Rewrite puts a file under the current data key, while it is in use. A crash leaves the old file or the new one.
// Calls must not overlap. The limiter counts bytes, and needs a burst of a mebibyte.
func (c *FS) Rewrite(ctx context.Context, name string, pace *rate.Limiter) error {
	c.names.startCopy(name)
	defer c.names.finish()
	temporary := filepath.Join(filepath.Dir(name), copyName)
	cipher, err := c.copyTo(ctx, temporary, name, pace)
	if err == nil {
		err = c.replace(name, temporary, cipher)
	}
	if err != nil {
		_ = c.FS.Remove(temporary) // It may not exist.
	}
	return err
}

func (c *FS) copyTo(ctx context.Context, temporary, name string, pace *rate.Limiter) (_ *fileCipher, err error) {
	from, err := c.openContent(name)
	if err != nil {
		return nil, err
	}
	defer from.stored.Close()
	if err := c.checkRoom(from); err != nil {
		return nil, err
	}
	stored, err := c.FS.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	to, err := c.start(name, stored)
	buf := borrow(pieceBytes)
	defer buffers.Put(buf)
	for offset := int64(0); err == nil; offset += pieceBytes {
		n, readErr := from.ReadAt(*buf, offset)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return nil, readErr
		}
		if _, err := to.WriteAt((*buf)[:n], offset); err != nil {
			return nil, err
		}
		if n < pieceBytes {
			return to.cipher, errors.Join(stored.Sync(), pace.WaitN(ctx, n))
		}
		// One large sync at the end would hold up the log's.
		if _, err = stored.SyncTo(to.start() + offset + pieceBytes); err == nil {
			err = pace.WaitN(ctx, n)
		}
	}
	return nil, err
}

// checkRoom keeps a copy from taking the disk's reserve, and so from making the node refuse writes.
func (c *FS) checkRoom(of content) error {
	info, err := of.stat()
	if err != nil {
		return err
	}
	usage, err := c.GetDiskUsage(c.dir)
	if err == nil && usage.AvailBytes < uint64(info.Size())+headerPages+disk.Reserve(usage.TotalBytes) {
		return fmt.Errorf("a copy would not leave the disk its reserve: %w", syscall.ENOSPC)
	}
	return nil
}

// replace gives the copy the file's name, and its handles too, since the old file would stay on the disk while any was open.
func (c *FS) replace(name, temporary string, cipher *fileCipher) (err error) {
	handles, current := c.names.startReplacing()
	if !current {
		return ErrChanged
	}
	var reopened []vfs.File
	for _, f := range handles {
		var stored vfs.File
		if stored, err = c.FS.Open(temporary, f.opts...); err == nil && f.writable {
			// OpenReadWrite would create the copy if its folder had been replaced, and the rename would then succeed.
			_ = stored.Close()
			stored, err = c.FS.OpenReadWrite(temporary, vfs.WriteCategoryUnspecified, f.opts...)
		}
		if err != nil {
			break
		}
		reopened = append(reopened, stored)
	}
	if err == nil {
		err = c.FS.Rename(temporary, name)
	}
	if err != nil {
		for _, stored := range reopened {
			_ = stored.Close() // Nothing was written through it.
		}
		return err
	}
	for i, f := range handles {
		f.replace(content{reopened[i], cipher})
	}
	// Writers wait for this. Without it, a crash could bring back the old file, which lacks what they go on to sync.
	if err := disk.SyncDir(c.FS, filepath.Dir(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.names.fail(fmt.Errorf("the new copy of %s may not be on the disk: %w", name, err))
		return err
	}
	return nil
}
