package raftlog

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Run is consecutive entries, at least one, that follow the entry After.
type Run struct {
	After   replica.Position
	Entries []Entry
}

// Salvage reads what it can of a log that Open may refuse, and changes no file. For each
// group in applied it returns the latest run of entries that is known to follow on from
// that position. They may not be all that the replica acknowledged.
func Salvage(fs vfs.FS, dir string, applied map[Key]replica.Position) (map[Key]Run, error) {
	f := &files{directory: directory{fs: fs, path: dir}}
	ids, err := f.list()
	if errors.Is(err, os.ErrNotExist) || err == nil && len(ids) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// The manifest may be what is damaged. Segments that it had dropped do no harm.
	f.first, f.last = slices.Min(ids), slices.Max(ids)
	l := &Log{files: f, highWaters: map[ranges.NodeID]ranges.HighWater{}}
	runs := map[Key]Run{}
	collect := func() {
		for _, g := range l.groups {
			if at, wanted := applied[g.key]; wanted && g.continues(at) {
				run := Run{After: at}
				for index := at.Index + 1; index <= g.Last(); index++ {
					e, _ := g.Cached(index)
					run.Entries = append(run.Entries, e)
				}
				runs[g.key] = run
			}
		}
	}
	r := replayer{log: l, beforeGap: collect, applied: func(key Key) uint64 {
		if at, wanted := applied[key]; wanted {
			return at.Index
		}
		return ^uint64(0)
	}}
	for id := f.first; id <= f.last; id++ {
		if _, err := r.segment(id); err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, errSpare) {
			return nil, err
		}
	}
	collect()
	return runs, nil
}

// continues reports whether the group has entries that follow the one at the given position.
func (g *Group) continues(at replica.Position) bool {
	term, ok := g.Term(at.Index)
	return ok && term == at.Term && g.Last() > at.Index
}
