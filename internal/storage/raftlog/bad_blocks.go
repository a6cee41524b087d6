package raftlog

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// blockSize is how much the kernel fails to read for one bad sector.
const blockSize = 4 << 10

// badBlock reports whether a read failed for what is stored there. A disk answers
// with EIO, and a file system that has checksums of its own may with EBADMSG.
func badBlock(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) }

// asDamage makes the error of a bad block an ErrCorrupt.
func asDamage(err error) error {
	if badBlock(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// readSegment returns zeros for the blocks that cannot be read, and reports whether there were any.
func readSegment(fs vfs.FS, path string) (data []byte, holed bool, _ error) {
	if data, err := disk.ReadFile(fs, path); !badBlock(err) {
		return data, false, err
	}
	f, err := fs.Open(path)
	if err != nil {
		return nil, false, asDamage(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, false, asDamage(err)
	}
	data = make([]byte, info.Size())
	for at := 0; at < len(data); at += blockSize {
		block := data[at:min(at+blockSize, len(data))]
		if _, err := f.ReadAt(block, int64(at)); badBlock(err) {
			clear(block)
			holed = true
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, false, err
		}
	}
	return data, holed, nil
}
