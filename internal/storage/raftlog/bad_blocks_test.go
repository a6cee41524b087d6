package raftlog

import (
	"errors"
	"reflect"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badDisk fails every read that touches one block of one file.
type badDisk struct {
	vfs.FS
	path  string
	block int64
}

type badFile struct {
	vfs.File
	block int64
}

func (d *badDisk) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, opts...)
	if err == nil && path == d.path {
		f = badFile{f, d.block}
	}
	return f, err
}

// Read is only ever asked for the whole file.
func (badFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badFile) ReadAt(p []byte, at int64) (int, error) {
	if at < (f.block+1)*blockSize && at+int64(len(p)) > f.block*blockSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestABlockThatCannotBeReadIsDamageLikeAnyOther(t *testing.T) {
	const entries = 30
	opts := Options{SegmentEntries: 100, SegmentBytes: 40 * payloadSize, Expected: []Key{one}}
	allApplied := func(Key) uint64 { return entries }
	var opened []int64
	for block := range int64(4) {
		fs := &badDisk{FS: vfs.NewMem(), block: block}
		l := open(t, fs, opts)
		fill(t, l, entries, 1, 10)
		l.Group(one).Release(entries)
		fs.path = l.files.segment(1)
		if _, err := l.Group(one).StartLoad(1, entries+1, 1<<20).Run(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("block %d: a load gave %v", block, err)
		}
		must(t, l.Close())
		switch l, err := Open(fs, dir, allApplied, opts); {
		case err == nil && l.Group(one).Last() == entries:
			opened = append(opened, block)
		case !errors.Is(err, ErrCorrupt):
			t.Errorf("block %d: opening gave %v", block, err)
		}
	}
	// The first block has the label, and the last has the end of the log.
	if !reflect.DeepEqual(opened, []int64{1, 2}) {
		t.Errorf("the log opens without blocks %v", opened)
	}
}

func TestABadBlockFailsOnlyTheLoadsThatNeedIt(t *testing.T) {
	fs := &badDisk{FS: vfs.NewMem()}
	l := open(t, fs, Options{})
	// The three entries share a read, and only the middle one touches the bad block.
	add(l.Group(one), 1, blockSize-2*sectorSize)
	add(l.Group(two), 1, blockSize+2*sectorSize)
	add(l.Group(one), 1, 10)
	flush(t, l)
	want, err := readAll(l.Group(one))
	must(t, err)
	l.Group(one).Release(2)
	l.Group(two).Release(1)
	fs.path, fs.block = l.files.segment(1), 1

	sound, damaged := l.Group(one).StartLoad(1, 3, 1<<20), l.Group(two).StartLoad(1, 2, 1<<20)
	must(t, RunLoads([]*Load{damaged, sound}))
	if got, err := sound.Result(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the load beside the block gave %d entries, and %v", len(got), err)
	}
	if _, err := damaged.Result(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the load inside it gave %v", err)
	}
}
