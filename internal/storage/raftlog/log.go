// Package raftlog keeps the Raft logs of all of a node's replicas in one run of
// segment files, so that one sync serves every group.
//
// Changes show in memory at once. They become durable in order and a whole Write at
// a time: after a crash the log is as it was at some StartWrite, no earlier than
// that of the last Write whose Run returned nil. Damage that may have cost synced data
// is reported as ErrCorrupt, unless it can be corrected, or later writes show which groups
// it has cost what.
//
// One goroutine, the loop, calls the methods of Log and Group. Apart from Open and
// Close they never touch the disk. The Run methods of Write, Load and Sweep do, and
// may run on any goroutine while the loop goes on. The caller must keep other
// processes out of the directory.
package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

var (
	// ErrCorrupt means that the log has lost something that it once synced. The
	// node must not go on as its old self.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrVersion means that the files are intact but another release wrote them.
	ErrVersion = errors.New("raft log has an unknown format version")
	// ErrTruncated means that a segment went before a Load could read it. Look at
	// the group's Base again: the entries may have moved rather than gone.
	ErrTruncated = errors.New("raft log was truncated during the read")
)

// Key names one replica's log.
type Key struct {
	Range   ranges.ID
	Replica ranges.ReplicaID
}

// Options says when a segment is full. Zero fields take the defaults. A write is
// never divided, so a segment can pass either limit by one write.
type Options struct {
	SegmentBytes int64 // default 8 MiB
	// Spares is the most dropped segments that are kept for reuse, beyond the few that always are.
	// It should be about as many as the log grows by between two truncations, or new ones are written twice.
	Spares int
	// SegmentEntries defaults to 65,536. Without it a segment of lease renewals
	// would pin several times that many in the index.
	SegmentEntries int
	// Expected lists the replicas that the node's durable state has. With it, Open can
	// prove that a damaged write is no longer needed. If it is nil, any such write is an error.
	Expected []Key
}

// Log is the loop's view of the shared log.
type Log struct {
	opts  Options
	files *files

	groups []*Group // sorted by key, which also fixes the order of checkpoints
	// highWaterMu guards the changes to highWaters, and other goroutines' reads of it.
	highWaterMu sync.RWMutex
	highWaters  map[ranges.NodeID]ranges.HighWater
	unsaved     []ranges.NodeID // the bars, and high-water marks changed since the last StartWrite, each once
	gcCount     uint64

	// segments is consecutive and never empty. The next write goes to the last,
	// which may not be on disk yet.
	segments []segment
	position ranges.LogPosition
	synced   address // everything before it is durable
	torn     int64
	// skipped counts the damaged writes that Open passed over, and mended the sectors that it corrected.
	skipped, mended int

	next       *Write // gathers changes
	running    *Write // between StartWrite and FinishWrite
	spare      *Write // finished, kept for its buffer
	truncating bool   // next or running drops segments
	// dropped lists the segments that are out of the log and still on the disk.
	dropped []segmentID
	// sparesAsked is the last spare that a Sweep has been asked for. lastSectors is the size
	// of the last write, which a new spare must have room to overrun by.
	sparesAsked segmentID
	lastSectors int
	expiry      expiry
}

// segment accounts for one file.
type segment struct {
	id      segmentID
	bytes   int64 // including a running write
	written int   // entries ever put here
	live    int   // entries that the index finds here
}

func (l *Log) segment(id segmentID) *segment { return &l.segments[id-l.segments[0].id] }

func (l *Log) active() *segment { return &l.segments[len(l.segments)-1] }

func (l *Log) find(key Key) (int, bool) {
	return slices.BinarySearchFunc(l.groups, key, func(g *Group, key Key) int {
		return cmp.Or(cmp.Compare(g.key.Range, key.Range), cmp.Compare(g.key.Replica, key.Replica))
	})
}

// Group returns the log of one replica, which is empty if it is new.
func (l *Log) Group(key Key) *Group {
	i, found := l.find(key)
	if !found {
		g := &Group{log: l, key: key}
		g.reset(replica.Position{})
		l.groups = slices.Insert(l.groups, i, g)
	}
	return l.groups[i]
}

// Keys lists the groups in order.
func (l *Log) Keys() []Key {
	keys := make([]Key, len(l.groups))
	for i, g := range l.groups {
		keys[i] = g.key
	}
	return keys
}

// Drop forgets a group for good. Its Group must not be changed afterwards.
func (l *Log) Drop(key Key) {
	if l.forget(key) {
		l.next.frame = appendDrop(l.next.frame, key)
	}
}

func (l *Log) forget(key Key) bool {
	i, found := l.find(key)
	if found {
		g := l.groups[i]
		g.reset(g.base)
		g.dropped = true
		l.groups = slices.Delete(l.groups, i, i+1)
	}
	return found
}

// HighWater returns what was last set for node, or zero. Any goroutine may call it.
func (l *Log) HighWater(node ranges.NodeID) ranges.HighWater {
	l.highWaterMu.RLock()
	defer l.highWaterMu.RUnlock()
	return l.highWaters[node]
}

// SetHighWater saves w with the next write. It does not count as Buffered: if it
// called for a write, two idle peers would keep each other syncing. Nothing
// replaces Barred.
func (l *Log) SetHighWater(node ranges.NodeID, w ranges.HighWater) {
	if old := l.highWaters[node]; old == w || old == ranges.Barred {
		return
	}
	l.highWaterMu.Lock()
	l.highWaters[node] = w
	l.highWaterMu.Unlock()
	if !slices.Contains(l.unsaved, node) {
		l.unsaved = append(l.unsaved, node)
	}
}

// GCCount returns what was last set, or zero.
func (l *Log) GCCount() uint64 { return l.gcCount }

// SetGCCount saves a count that the node's durable state has reached. Every write from the
// next on repeats it, so that neither truncation nor a damaged write takes it away.
func (l *Log) SetGCCount(count uint64) { l.gcCount = count }

// Position returns that of the last finished write.
func (l *Log) Position() ranges.LogPosition { return l.position }

// Torn returns how many bytes of an unfinished write Open cut off.
func (l *Log) Torn() int64 { return l.torn }

// Mended returns how many sectors Open corrected.
func (l *Log) Mended() int { return l.mended }

// Holed reports whether Open found that a group has lost entries which its state lacks. Such
// a group has its term, its vote and its last entries, and starts after the hole. Its replica
// must not take part until its state has reached the group's Base.
func (l *Log) Holed(key Key) bool {
	i, found := l.find(key)
	return found && l.groups[i].holed
}

// Skipped returns how many damaged writes Open passed over.
func (l *Log) Skipped() int { return l.skipped }

// Size returns the bytes in segments and the entries in the index.
func (l *Log) Size() (bytes int64, entries int) {
	for _, s := range l.segments {
		bytes += s.bytes
		entries += s.live
	}
	return bytes, entries
}

// Close waits for a Write.Run in progress, and makes later ones fail. What is
// still buffered is lost.
func (l *Log) Close() error { return l.files.close() }
