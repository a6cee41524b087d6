package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// notStarted is in a spare's label, where a segment has the position before its first write.
	notStarted = ranges.LogPosition(math.MaxUint64)
	// minSpares carries 50 MB/s through half a second in which the file system's journal is stuck.
	minSpares = 3
	// defaultSpares is Options.Spares if that is zero.
	defaultSpares = 8
)

// errNoSpare means that a spare could not be made, and that the directory is as it was.
var errNoSpare = errors.New("cannot make a new segment")

// Sweep keeps the directory in step with the log. It takes dropped segments out of the manifest,
// and has spares ready for the writes to come: dropped segments if there are any, and otherwise
// blank ones. No Write does this itself, since each step waits for the file system's journal,
// which takes hundreds of milliseconds beside a compaction.
//
// The log is right whether or not a Sweep has run. Open removes whatever a crash leaves of one.
type Sweep struct {
	files   *files
	dropped []segmentID
	// active is the log's segment when the sweep was started.
	active segmentID
	// There must be spares up to needed, which are made with so many sectors, and may be up to allowed.
	needed, allowed segmentID
	sectors         int
	// frugal means that it keeps no spares, and removes those that there are.
	frugal bool
	// fences means that the files which the log has are not to be used again.
	fences bool
}

// StartSweep follows each finished write. It returns nil if there is nothing to do.
// A full disk needs the space of the spares too.
func (l *Log) StartSweep(diskFull bool) *Sweep {
	f, active := l.files, l.active()
	var needed segmentID
	// A log that has hardly been used may never need a spare.
	if !diskFull && (active.id > 1 || 2*active.bytes >= l.opts.SegmentBytes || 2*active.written >= l.opts.SegmentEntries) {
		needed = active.id + min(active.id, minSpares)
	}
	lacks, surplus := needed > max(l.sparesAsked, f.lastNamed()), diskFull && f.lastNamed() > active.id
	if l.sparesAsked = needed; len(l.dropped) == 0 && !lacks && !surplus && !l.expiry.fenceWanted {
		return nil
	}
	s := &Sweep{
		files: f, dropped: l.dropped, active: active.id, needed: needed, allowed: needed + segmentID(cmp.Or(l.opts.Spares, defaultSpares)),
		sectors: f.roomAfter(max(f.segmentSectors-1, 1), l.lastSectors), frugal: diskFull, fences: l.expiry.fenceWanted,
	}
	l.dropped, l.expiry.fenceWanted = nil, false
	return s
}

// Run changes the files. Once the log has been closed it does nothing.
func (s *Sweep) Run() error {
	err := s.run()
	if errors.Is(err, os.ErrClosed) {
		return nil
	}
	return err
}

func (s *Sweep) run() error {
	f := s.files
	if s.fences {
		f.setFence()
	}
	if s.frugal {
		if err := f.removeSpares(); err != nil {
			return err
		}
	}
	useless, err := s.recycle()
	for _, id := range useless {
		if removed := f.fs.Remove(f.segment(id)); !errors.Is(removed, os.ErrNotExist) {
			err = errors.Join(err, removed)
		}
	}
	for err == nil && f.lastNamed() < s.needed {
		err = f.addSpare(f.lastNamed()+1, s.sectors, s.outrun)
	}
	// The log can go on without them, in less space, until the node has noticed that its disk is full.
	if errors.Is(err, errNoSpare) {
		return nil
	}
	return err
}

// outrun reports whether the log has moved on to another segment, and so uses spares faster than they come.
func (s *Sweep) outrun() bool { return segmentID(s.files.reached.Load()) > s.active }

// recycle takes the dropped segments out of the manifest, and makes spares of as many as
// it may. It returns the others.
func (s *Sweep) recycle() (useless []segmentID, err error) {
	if len(s.dropped) == 0 {
		return nil, nil
	}
	f := s.files
	f.naming.Lock()
	defer f.naming.Unlock()
	last := f.lastNamed()
	if f.namingErr != nil || f.setManifest(max(f.first, s.dropped[len(s.dropped)-1]+1), last) != nil {
		return nil, f.namingErr
	}
	for _, id := range s.dropped {
		if s.frugal || id <= max(f.framedThrough, segmentID(f.fence.Load())) || last >= s.allowed {
			useless = append(useless, id)
			continue
		}
		if err := f.fs.Rename(f.segment(id), f.segment(last+1)); errors.Is(err, os.ErrNotExist) {
			continue // It has gone missing, and nothing needs it any more.
		} else if err != nil {
			return nil, err
		}
		last++
		if err := f.labelSpare(last, 0, s.outrun); err != nil {
			return nil, err
		}
	}
	if last == f.lastNamed() {
		return useless, nil
	}
	return useless, f.nameSpares(last)
}

// addSpare makes the given segment a blank spare, unless the manifest has come to name it, or
// no longer names the one before it.
func (f *files) addSpare(id segmentID, sectors int, hurried hurry) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	if f.namingErr != nil || f.lastNamed()+1 != id {
		return f.namingErr
	}
	if err := f.labelSpare(id, sectors, hurried); err != nil {
		if removed := f.fs.Remove(f.segment(id)); removed != nil && !errors.Is(removed, os.ErrNotExist) {
			return errors.Join(err, removed)
		}
		return fmt.Errorf("%w: %w", errNoSpare, err)
	}
	return f.nameSpares(id)
}

// labelSpare opens or creates a file that the manifest does not name, and durably gives it a
// spare's label, and then blanks up to the given number of sectors.
func (f *files) labelSpare(id segmentID, sectors int, hurried hurry) error {
	file, err := f.fs.OpenReadWrite(f.segment(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(labelSector(id, notStarted), 0); err == nil {
		err = writeBlanks(file, 1, sectors, hurried)
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (f *files) nameSpares(last segmentID) error {
	if err := disk.SyncDir(f.fs, f.path); err != nil {
		return err
	}
	return f.setManifest(f.first, last)
}

// removeSpares keeps writes out meanwhile, since one could start on a spare.
func (f *files) removeSpares() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.naming.Lock()
	defer f.naming.Unlock()
	named := f.lastNamed()
	if f.namingErr != nil || named <= f.last || f.setManifest(f.first, f.last) != nil {
		return f.namingErr
	}
	var err error
	for id := f.last + 1; id <= named; id++ {
		err = errors.Join(err, f.fs.Remove(f.segment(id)))
	}
	return err
}

// sweepLeftovers removes an earlier process's spares, and the files that its manifest did not name.
func (f *files) sweepLeftovers() error {
	if f.lastNamed() > f.last {
		if err := f.setManifest(f.first, f.last); err != nil {
			return err
		}
	}
	ids, err := f.list()
	for _, id := range ids {
		if id < f.first || id > f.last {
			err = errors.Join(err, f.fs.Remove(f.segment(id)))
		}
	}
	return err
}
