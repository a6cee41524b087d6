package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/raftlog"
)

// Load reads applied entries back from the disk, for a follower that is behind.
type Load struct {
	group   *Group
	read    *raftlog.Load
	entries []raftlog.Entry
}

// StartLoad returns the next load that a leader waits for, or nil. The caller
// runs it on another goroutine, and then calls Finish on this one.
func (h *Host) StartLoad() *Load {
	for len(h.wantLoad) > 0 {
		g := h.wantLoad[0]
		h.wantLoad = h.wantLoad[1:]
		if s := &g.storage; g.node != nil && g.Leading() && s.wanted > s.log.Base().Index {
			return &Load{group: g, read: s.log.StartLoad(s.wanted, s.applied+1, maxMessageBytes)}
		}
		g.storage.wanted = 0
	}
	return nil
}

// Run reads the entries.
func (l *Load) Run() (err error) {
	if l.entries, err = l.read.Run(); errors.Is(err, raftlog.ErrTruncated) {
		return nil // The next ping finds them moved, or a snapshot needed.
	}
	return err
}

// Finish sends the entries to the followers that need them.
func (l *Load) Finish() {
	g := l.group
	g.storage.wanted = 0
	if g.node == nil || !g.Leading() || len(l.entries) == 0 {
		return
	}
	g.storage.loaded = l.entries
	for _, f := range g.Followers(nil) {
		if f.next-l.entries[0].Index < uint64(len(l.entries)) {
			g.hearsay(pb.MsgHeartbeatResp, f.Replica, 0)
		}
	}
	g.storage.loaded = nil
}
