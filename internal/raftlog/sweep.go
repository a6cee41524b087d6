package raftlog

import (
	"errors"
	"slices"
)

// Sweep removes segments that come before the manifest's first. No Write does so
// itself, since removing a few can take a file system over 100 ms. It needs no sync:
// any that a crash brings back are ignored, and swept by Open.
type Sweep struct {
	directory directory
	segments  []segmentID
}

// StartSweep takes the segments that finished writes have dropped. It returns nil if
// there are none.
func (l *Log) StartSweep() *Sweep {
	if len(l.dropped) == 0 {
		return nil
	}
	s := &Sweep{l.files.directory, l.dropped}
	l.dropped = nil
	return s
}

// Run removes the files.
func (s *Sweep) Run() (err error) {
	for _, id := range s.segments {
		err = errors.Join(err, s.directory.fs.Remove(s.directory.segment(id)))
	}
	return err
}

// sweepLeftovers removes what an earlier process dropped.
func (f *files) sweepLeftovers() error {
	ids, err := f.list()
	if err != nil {
		return err
	}
	s := Sweep{f.directory, slices.DeleteFunc(ids, func(id segmentID) bool { return id >= f.first })}
	return s.Run()
}
