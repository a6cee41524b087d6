package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Load reads applied entries back from the disk, for a follower that is behind.
type Load struct {
	group    *Group
	follower ranges.ReplicaID
	read     *raftlog.Load
	entries  []raftlog.Entry
	// failure is raftlog's ErrTruncated or ErrCorrupt, or nil.
	failure error
}

// onDisk reports whether the next entry for f is in the log, and not in memory.
func (g *Group) onDisk(f Follower) bool { return !f.NeedsSnapshot && f.next <= g.storage.applied }

// reportLacks follows Raft's asking for entries that are only on the disk.
func (g *Group) reportLacks() {
	var scratch [8]Follower
	for _, f := range g.Followers(scratch[:0]) {
		if g.onDisk(f) {
			g.owner.Lacks(f.Replica)
		}
	}
}

// StartLoad returns the load that follower waits for, or nil. The caller runs it on
// another goroutine, and then calls Finish on this one.
func (g *Group) StartLoad(follower ranges.ReplicaID) *Load {
	if g.node == nil || !g.Leading() {
		return nil
	}
	for _, f := range g.Followers(nil) {
		if f.Replica == follower && g.onDisk(f) {
			return &Load{group: g, follower: follower, read: g.storage.log.StartLoad(f.next, g.storage.applied+1, maxMessageBytes)}
		}
	}
	return nil
}

// Forget drops the entries up to through, which the node's durable state must cover. It
// reports whether there were any.
func (g *Group) Forget(through uint64) bool { return g.storage.log.Forget(through) }

// Run reads the entries.
func (l *Load) Run() (err error) {
	if l.entries, err = l.read.Run(); errors.Is(err, raftlog.ErrTruncated) || errors.Is(err, raftlog.ErrCorrupt) {
		l.failure, err = err, nil
	}
	return err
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
	if g.node == nil || !g.Leading() || len(l.entries) == 0 {
		return 0
	}
	g.storage.loaded = l.entries
	g.hearsay(pb.MsgHeartbeatResp, l.follower, 0)
	g.storage.loaded = nil
	for i := range l.entries {
		bytes += len(l.entries[i].Data)
	}
	return bytes
}
