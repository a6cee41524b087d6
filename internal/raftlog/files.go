package raftlog

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
)

const (
	manifestName  = "MANIFEST"
	segmentSuffix = ".seg"
)

// directory names the log's files. It never changes, so any goroutine may use it.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) manifest() string { return d.fs.PathJoin(d.path, manifestName) }

func (d directory) segment(id segmentID) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%010d%s", id, segmentSuffix))
}

// list returns the segments that exist, in no order.
func (d directory) list() ([]segmentID, error) {
	names, err := d.fs.List(d.path)
	var ids []segmentID
	for _, name := range names {
		number, isSegment := strings.CutSuffix(name, segmentSuffix)
		if id, err := strconv.ParseUint(number, 10, 32); isSegment && err == nil {
			ids = append(ids, segmentID(id))
		}
	}
	return ids, err
}

// files is the worker's side of the log. The manifest says which segments make up
// the log, so that the loss of the oldest or the newest does not go unnoticed. A
// segment is durable before the manifest names it, and holds no frame until then.
type files struct {
	directory

	mu          sync.Mutex // held by Write.Run and Close
	first, last segmentID
	tail        vfs.File // the last segment
	err         error    // after a failure nothing is known of the tail, so no write may follow
}

// openFiles reads the manifest, or makes a new log if there has never been one.
func openFiles(d directory) (*files, error) {
	if err := disk.MakeDir(d.fs, d.path); err != nil {
		return nil, err
	}
	f := &files{directory: d}
	data, err := disk.ReadFile(d.fs, d.manifest())
	if errors.Is(err, os.ErrNotExist) {
		return f, f.create()
	} else if err != nil {
		return nil, err
	}
	first, last, err := decodeLabel(manifestMagic, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.manifest(), err)
	}
	f.first, f.last = first, segmentID(last)
	if f.first > f.last {
		return nil, fmt.Errorf("%s: %w: it names no segment", d.manifest(), ErrCorrupt)
	}
	return f, nil
}

func (f *files) create() error {
	ids, err := f.list()
	if err != nil {
		return err
	}
	for _, id := range ids {
		info, err := f.fs.Stat(f.segment(id))
		if err != nil {
			return err
		}
		// A crash in an earlier create leaves at most an empty first segment.
		if id != 1 || info.Size() > labelSize {
			return fmt.Errorf("%s: %w: the file is missing", f.manifest(), ErrCorrupt)
		}
	}
	if err := disk.WriteFile(f.fs, f.segment(1), encodeLabel(segmentMagic, 1, 0)); err != nil {
		return err
	}
	return f.setManifest(1, 1)
}

func (f *files) setManifest(first, last segmentID) error {
	f.first, f.last = first, last
	return disk.WriteFile(f.fs, f.manifest(), encodeLabel(manifestMagic, first, uint64(last)))
}

// setTail gives a segment durable content, and directs writes to it.
func (f *files) setTail(id segmentID, content []byte) error {
	if err := f.closeTail(); err != nil {
		return err
	}
	if err := disk.WriteFile(f.fs, f.segment(id), content); err != nil {
		return err
	}
	tail, err := f.fs.OpenReadWrite(f.segment(id), vfs.WriteCategoryUnspecified)
	if err == nil {
		f.tail = tail
	}
	return err
}

// rotate starts the next segment, whose frames come after the given position.
func (f *files) rotate(after Position) error {
	id := f.last + 1
	if err := f.setTail(id, encodeLabel(segmentMagic, id, uint64(after))); err != nil {
		return err
	}
	return f.setManifest(f.first, id)
}

func (f *files) closeTail() error {
	tail := f.tail
	f.tail = nil
	if tail == nil {
		return nil
	}
	return tail.Close()
}

func (f *files) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = os.ErrClosed
	return f.closeTail()
}
