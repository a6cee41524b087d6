// Package disk adds to a vfs.FS the few operations whose durability takes several
// steps to get right, and a way to count syncs. When one of its functions returns
// nil, what it did survives a loss of power.
package disk

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile replaces the file at path. After a crash the file holds all of the old
// content or all of data. Calls for one path must not overlap, since they share
// the temporary file path+".tmp".
func WriteFile(fs vfs.FS, path string, data []byte) error {
	return WriteFileFrom(fs, path, func(string) ([]byte, error) { return data, nil })
}

// WriteFileFrom is WriteFile for content that depends on the file that is to hold it.
func WriteFileFrom(fs vfs.FS, path string, content func(temporary string) ([]byte, error)) error {
	temporary := path + ".tmp"
	f, err := fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data, err := content(temporary)
	if err == nil {
		// Not Write, which vfs allows to scribble on data.
		_, err = f.WriteAt(data, 0)
	}
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// ReadFile returns a file's content. For a missing file the error is os.ErrNotExist.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(f, data); err != nil {
		return nil, err
	}
	return data, nil
}

// MakeDir creates dir, and any missing parents, unless it exists.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(fs.PathJoin(dir)) // PathJoin drops a trailing slash.
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	// Even if dir was there: its maker may have been killed before this step.
	err := SyncDir(fs, parent)
	if errors.Is(err, os.ErrPermission) {
		// Only a directory that may be listed can be synced. Journaling file systems
		// save a new directory's entry when the directory itself is synced.
		return SyncDir(fs, dir)
	}
	return err
}

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
