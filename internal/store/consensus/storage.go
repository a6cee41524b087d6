package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// storage shows Raft one group's part of the shared log. Raft calls it from
// inside Step, so it answers from memory alone.
type storage struct {
	group *Group
	log   *raftlog.Group
	hard  raftlog.HardState
	// desc has the membership that is in force.
	desc *ranges.Descriptor

	// applied is the last entry whose data has left memory.
	applied uint64
	// stamps says when each run of unapplied entries was appended, in index order.
	// Entries before the first were in the log when the group was opened.
	stamps []stamp
	opened clock.Mono

	// shown is zero except while entries that the log already has are being replayed to Raft.
	// Raft is then shown a log that ends there, as it last saw it.
	shown replica.Position

	// missed means that Raft has asked for entries that are only on the disk.
	missed bool
	// loaded has some of those, only while Raft is being offered them.
	loaded []raftlog.Entry
}

type stamp struct {
	first uint64
	at    clock.Mono
}

func (s *storage) append(m *pb.Message) {
	if m.Term != 0 {
		s.hard = raftlog.HardState{Term: m.Term, Vote: ranges.ReplicaID(m.Vote), Commit: m.Commit}
	}
	// A new commit index alone is not worth a record: the next one carries it.
	if saved := s.log.HardState(); len(m.Entries) == 0 && saved.Term == s.hard.Term && saved.Vote == s.hard.Vote {
		return
	}
	s.appendEntries(m.Entries)
}

// appendEntries writes a record with the hard state and the entries, if there are any.
func (s *storage) appendEntries(added []pb.Entry) {
	host := s.group.host
	entries := host.scratch[:0]
	for i := range added {
		e := &added[i]
		entries = append(entries, raftlog.Entry{Index: e.Index, Term: e.Term, Conf: e.Type == pb.EntryConfChangeV2, Data: e.Data})
	}
	s.log.Append(s.hard, entries)
	clear(entries)
	host.scratch = entries

	if len(added) > 0 {
		first := added[0].Index
		for len(s.stamps) > 0 && s.stamps[len(s.stamps)-1].first >= first {
			s.stamps = s.stamps[:len(s.stamps)-1]
		}
		s.stamps = append(s.stamps, stamp{first, host.now})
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

func (s *storage) entry(e *pb.Entry) Entry {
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

func (s *storage) cached(index uint64) (pb.Entry, bool) {
	e, ok := s.log.Cached(index)
	if !ok && len(s.loaded) > 0 && index-s.loaded[0].Index < uint64(len(s.loaded)) {
		e, ok = s.loaded[index-s.loaded[0].Index], true
	}
	entry := pb.Entry{Index: e.Index, Term: e.Term, Data: e.Data}
	if e.Conf {
		entry.Type = pb.EntryConfChangeV2
	}
	return entry, ok
}

// unapplied returns the entries that are in memory, as far as they fit in maxBytes.
func (s *storage) unapplied(maxBytes int) []raftlog.Entry {
	var entries []raftlog.Entry
	for index := s.applied + 1; ; index++ {
		e, ok := s.log.Cached(index)
		if maxBytes -= len(e.Data); !ok || maxBytes < 0 {
			return entries
		}
		entries = append(entries, e)
	}
}

// Entries returns ErrCompacted for entries that are only on the disk, of which the
// owner is then told. Raft tries a snapshot, hears that there is none just now, and
// leaves the follower as it was.
func (s *storage) Entries(lo, hi, maxBytes uint64) ([]pb.Entry, error) {
	if _, ok := s.cached(lo); !ok {
		s.missed = true
		return nil, raft.ErrCompacted
	}
	entries := make([]pb.Entry, 0, min(hi-lo, 64))
	var bytes uint64
	for index := lo; index < hi; index++ {
		e, ok := s.cached(index)
		if bytes += uint64(e.Size()); !ok || index > lo && bytes > maxBytes {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func (s *storage) Term(index uint64) (uint64, error) {
	term, ok := s.log.Term(index)
	switch {
	case ok:
		return term, nil
	case index == s.shown.Index && index != 0:
		return s.shown.Term, nil
	case index > s.log.Last():
		return 0, raft.ErrUnavailable
	default:
		return 0, raft.ErrCompacted
	}
}

func (s *storage) InitialState() (pb.HardState, pb.ConfState, error) {
	return pb.HardState{Term: s.hard.Term, Vote: uint64(s.hard.Vote), Commit: s.hard.Commit}, confState(s.desc), nil
}

func (s *storage) FirstIndex() (uint64, error) {
	return min(s.log.Base().Index, s.lastShown()) + 1, nil
}

func (s *storage) LastIndex() (uint64, error) { return s.lastShown(), nil }

func (s *storage) lastShown() uint64 { return cmp.Or(s.shown.Index, s.log.Last()) }

// Snapshot never has one: the owner sends snapshots, and reports them with Installed.
func (s *storage) Snapshot() (pb.Snapshot, error) {
	return pb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}
