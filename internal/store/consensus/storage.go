package consensus

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// storage is one group's part of the shared log, as far as it is in memory.
type storage struct {
	log *raftlog.Group

	// applied is the last entry whose data has left memory.
	applied uint64
	// stamps says when each run of unapplied entries was appended, in index order.
	// Entries before the first were in the log when the group was opened.
	stamps    []stamp
	fewStamps [2]stamp
	opened    clock.Mono

	// loaded has entries that were read back from the disk, only while they are being sent.
	loaded []raftlog.Entry
}

type stamp struct {
	first uint64
	at    clock.Mono
}

// stampFrom notes that the entries from first on were appended now.
func (s *storage) stampFrom(first uint64, now clock.Mono) {
	for len(s.stamps) > 0 && s.stamps[len(s.stamps)-1].first >= first {
		s.stamps = s.stamps[:len(s.stamps)-1]
	}
	if len(s.stamps) == 0 || s.stamps[len(s.stamps)-1].at != now {
		s.stamps = append(s.stamps, stamp{first, now})
	}
}

// stampsThrough returns how many stamps begin at or before index.
func (s *storage) stampsThrough(index uint64) int {
	n := 0
	for n < len(s.stamps) && s.stamps[n].first <= index {
		n++
	}
	return n
}

func (s *storage) entry(e *raftlog.Entry) Entry {
	appended := s.opened
	if n := s.stampsThrough(e.Index); n > 0 {
		appended = s.stamps[n-1].at
	}
	data, err := command(e)
	if err != nil {
		panic(fmt.Sprintf("entry %d is not a membership change: %v", e.Index, err))
	}
	return Entry{Position: replica.Position{Index: e.Index, Term: e.Term}, Data: data, Appended: appended}
}

func (s *storage) release(applied uint64) {
	s.applied = applied
	s.log.Release(applied)
	if n := s.stampsThrough(applied + 1); n > 1 {
		s.stamps = slices.Delete(s.stamps, 0, n-1)
	}
}

// appendEntries appends the entries from index on to buf, as far as they are in memory and fit in maxBytes. The first always fits.
func (s *storage) appendEntries(buf []raftlog.Entry, index uint64, maxBytes int) []raftlog.Entry {
	for first := index; ; index++ {
		e, ok := s.log.Cached(index)
		if !ok && len(s.loaded) > 0 && index-s.loaded[0].Index < uint64(len(s.loaded)) {
			e, ok = s.loaded[index-s.loaded[0].Index], true
		}
		if maxBytes -= len(e.Data) + raft.EntryOverhead; !ok || maxBytes < 0 && index > first {
			return buf
		}
		buf = append(buf, e)
	}
}
