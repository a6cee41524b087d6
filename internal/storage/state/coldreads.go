package state

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A block that takes longer than coldRead did not come from the kernel's page cache.
	coldRead = 60 * time.Microsecond
	// Reads are expected to be cold while about one in coldShare of the latest was. A cold read
	// adds coldShare to a score, any other takes one off, and the score stops at maxColdScore.
	coldShare, expectedCold, maxColdScore = 8, 32, 128
)

// warningFS gives warning of the reads of tables that will probably wait for the disk.
// It goes by how long the latest reads took, so it costs a store that fits in memory no system call.
type warningFS struct {
	vfs.FS
	warn  func()
	score *atomic.Int32
}

func (fs warningFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	// Only compactions and long scans open a table for sequential reads.
	if err != nil || !strings.HasSuffix(name, tableSuffix) || slices.Contains(opts, vfs.SequentialReadsOption) {
		return f, err
	}
	return &warningFile{f, fs}, nil
}

func (fs warningFS) Unwrap() vfs.FS { return fs.FS }

type warningFile struct {
	vfs.File
	fs warningFS
}

func (f *warningFile) ReadAt(p []byte, offset int64) (int, error) {
	score := f.fs.score
	if score.Load() >= expectedCold {
		f.fs.warn()
	}
	began := time.Now()
	n, err := f.File.ReadAt(p, offset)
	// Two reads may lose each other's change, which makes no difference to a guess.
	if time.Since(began) > coldRead {
		score.Store(min(score.Load()+coldShare, maxColdScore))
	} else if was := score.Load(); was > 0 {
		score.Store(was - 1)
	}
	return n, err
}
