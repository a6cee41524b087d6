package consensus

import (
	"errors"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// Load reads applied entries back from the disk, for a follower that is behind.
type Load struct {
	group    *Group
	follower ranges.ReplicaID
	read     *raftlog.Load
	entries  []raftlog.Entry
	// unapplied has the entries that were still in memory when the load began, in the given term.
	// A busy range applies some before the load ends. Without them its follower would lack those
	// in turn, and could go on chasing the end of the log for as long as the range stayed busy.
	unapplied []raftlog.Entry
	term      uint64
	// failure is raftlog's ErrTruncated or ErrCorrupt, or nil.
	failure error
}

// onDisk reports whether the next entry for f is in the log, and not in memory.
func (g *Group) onDisk(f Follower) bool { return !f.NeedsSnapshot && f.Next <= g.storage.applied }

// StartLoad returns the load that follower waits for, or nil. The caller runs it on
// another goroutine, and then calls Finish on this one.
func (g *Group) StartLoad(follower ranges.ReplicaID) *Load {
	if g.closed || !g.Leading() {
		return nil
	}
	var scratch [8]Follower
	for _, f := range g.Followers(scratch[:0]) {
		if f.Replica == follower && g.onDisk(f) {
			return g.loadFrom(f.Next, follower)
		}
	}
	g.touch() // Whatever it lacks may be in memory.
	return nil
}

func (g *Group) loadFrom(index uint64, follower ranges.ReplicaID) *Load {
	l := &Load{group: g, follower: follower, term: g.standing.Term}
	l.read = g.storage.log.StartLoad(index, g.storage.applied+1, raft.MaxMessageBytes)
	if l.read.Last() == g.storage.applied {
		l.unapplied = g.storage.appendEntries(nil, g.storage.applied+1, raft.MaxMessageBytes-l.Bytes())
	}
	return l
}

// Bytes returns how much data the load reads.
func (l *Load) Bytes() int { return l.read.Bytes() }

// Forget drops the entries up to through, which the node's durable state must cover. It
// reports whether there were any.
func (g *Group) Forget(through uint64) bool { return g.storage.log.Forget(through) }

// RunLoads reads the entries of several loads of one host.
func RunLoads(loads []*Load) error {
	reads := make([]*raftlog.Load, len(loads))
	for i, l := range loads {
		reads[i] = l.read
	}
	if err := raftlog.RunLoads(reads); err != nil {
		return err
	}
	for _, l := range loads {
		l.entries, l.failure = l.read.Result()
	}
	return nil
}

// Damage follows Run, on the group's goroutine, and says if an entry is missing or is not what
// was written. One that has only been truncated is no damage: the next ping finds it moved, or
// a snapshot needed.
func (l *Load) Damage() error {
	if errors.Is(l.failure, raftlog.ErrTruncated) {
		return l.group.storage.log.Lost(l.read)
	}
	return l.failure
}

// Finish sends the entries to the follower, and returns how many bytes they hold.
func (l *Load) Finish() (bytes int) {
	g := l.group
	if g.closed || !g.Leading() || len(l.entries) == 0 {
		return 0
	}
	g.storage.loaded = l.entries
	if g.standing.Term == l.term { // Another leader may have replaced entries that had not committed.
		g.storage.loaded = append(g.storage.loaded, l.unapplied...)
	}
	g.node.Retry(l.follower)
	g.node.Flush()
	g.storage.loaded = nil
	for i := range l.entries {
		bytes += len(l.entries[i].Data)
	}
	return bytes
}
