package raftlog

import (
	"errors"
	"fmt"
	"os"
)

// Load reads released entries back from the disk.
type Load struct {
	directory directory
	entries   []Entry // all but Data
	slots     []slot
	bytes     int
	failure   error
	// missing is the place in slots of the entry whose segment Run did not find.
	missing int
}

// StartLoad plans a read of the entries [lo, hi). Entry lo must be in the log and
// released, and is always read. The read stops before the first entry that is still
// Cached, or that would bring the Data above maxBytes.
func (g *Group) StartLoad(lo, hi uint64, maxBytes int) *Load {
	if lo <= g.base.Index || lo > g.released() || hi <= lo {
		panic(fmt.Sprintf("raftlog: %+v: load of [%d, %d), but (%d, %d] is released", g.key, lo, hi, g.base.Index, g.released()))
	}
	bytes, end := g.slot(lo).shape.size(), lo+1
	for ; end < hi && end <= g.released() && bytes+g.slot(end).shape.size() <= maxBytes; end++ {
		bytes += g.slot(end).shape.size()
	}
	ld := g.newLoad(int(end - lo))
	for index := lo; index < end; index++ {
		ld.add(g, index)
	}
	return ld
}

// StartLoadOf plans a read of the given entries, which must be in the log and synced.
func (g *Group) StartLoadOf(indexes []uint64) *Load {
	ld := g.newLoad(len(indexes))
	for _, index := range indexes {
		if index <= g.base.Index || index > g.Last() || !g.Synced(index) {
			panic(fmt.Sprintf("raftlog: %+v: load of %d, which is not on the disk (the log has (%d, %d])", g.key, index, g.base.Index, g.Last()))
		}
		ld.add(g, index)
	}
	return ld
}

func (g *Group) newLoad(entries int) *Load {
	return &Load{directory: g.log.files.directory, entries: make([]Entry, 0, entries), slots: make([]slot, 0, entries)}
}

func (ld *Load) add(g *Group, index uint64) {
	s := *g.slot(index)
	ld.slots, ld.bytes = append(ld.slots, s), ld.bytes+s.shape.size()
	ld.entries = append(ld.entries, Entry{Index: index, Term: g.term(index), Conf: s.shape.conf()})
}

// Bytes returns the size of the entries' Data.
func (ld *Load) Bytes() int { return ld.bytes }

// Last returns the index of the last entry.
func (ld *Load) Last() uint64 { return ld.entries[len(ld.entries)-1].Index }

// Run is RunLoads for one load, followed by Result.
func (ld *Load) Run() ([]Entry, error) {
	if err := RunLoads([]*Load{ld}); err != nil {
		return nil, err
	}
	return ld.Result()
}

// RunLoads reads the entries of several loads of one log in one pass. A group's entries are spread over
// the segments, so opening one costs more than all that a load reads from it. It returns no error that Result does.
func RunLoads(loads []*Load) error {
	if len(loads) == 0 {
		return nil
	}
	count := 0
	for _, ld := range loads {
		count += len(ld.slots)
	}
	pieces := make([]piece, 0, count)
	for _, ld := range loads {
		buf := make([]byte, ld.bytes)
		for i, s := range ld.slots {
			size := s.shape.size()
			ld.entries[i].Data, buf = buf[:size:size], buf[size:]
			pieces = append(pieces, piece{s, ld.entries[i].Data, ld, i})
		}
	}
	return loads[0].directory.readPieces(pieces, func(p *piece, err error) error {
		gone := errors.Is(err, os.ErrNotExist)
		if !gone && !errors.Is(err, ErrCorrupt) {
			return err
		}
		p.load.fail(p.place, gone, err)
		return nil
	})
}

// fail keeps the load's first failure.
func (ld *Load) fail(place int, gone bool, err error) {
	switch {
	case ld.failure != nil:
	case gone:
		ld.failure, ld.missing = ErrTruncated, place
	default:
		ld.failure = err
	}
}

// Result follows RunLoads, and returns the entries as they were at StartLoad. The error may be ErrTruncated or ErrCorrupt.
func (ld *Load) Result() ([]Entry, error) {
	if ld.failure != nil {
		return nil, ld.failure
	}
	return ld.entries, nil
}

// Lost follows a load that ended with ErrTruncated. It returns ErrCorrupt if the log still
// keeps the entry in the segment that was not found, which no truncation can then have removed.
func (g *Group) Lost(ld *Load) error {
	index, s := ld.entries[ld.missing].Index, ld.slots[ld.missing]
	if g.dropped || index <= g.base.Index || index > g.Last() || *g.slot(index) != s {
		return nil
	}
	return fmt.Errorf("%s: %w: the file is missing", ld.directory.segment(s.segment), ErrCorrupt)
}
