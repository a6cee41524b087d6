package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// dropFromPageCache makes the kernel forget the tables of a lab's nodes. A miss in a node's own
// cache then reads the disk, as it does on a machine with more data than memory.
func dropFromPageCache(labDir string) error {
	tables, err := filepath.Glob(filepath.Join(labDir, "n*", "state", "*.sst"))
	if err != nil {
		return err
	}
	for _, path := range tables {
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A compaction has just deleted it.
		} else if err != nil {
			return err
		}
		if err := errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
