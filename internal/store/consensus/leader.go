package consensus

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// Propose appends data to the log, and returns where. It committed if an entry
// with that position is applied, and never will once another takes its index.
// The group must be leading, with no transfer under way. A closed group appends nothing.
func (g *Group) Propose(data []byte, priority Priority) (at replica.Position) {
	g.act(func(n *raft.Node) { at = n.Propose(data, priority) })
	return at
}

// LeadOn is raft.Node.LeadOn, for a right half whose parent this replica leads.
func (g *Group) LeadOn(split replica.Position) { g.act(func(n *raft.Node) { n.LeadOn(split) }) }

// AnnounceLast has followers told when the latest proposal commits, with no higher priority than it had.
func (g *Group) AnnounceLast() { g.node.AnnounceLast() }

// Skipped reports whether an append for the follower has been dropped since it was last pinged.
func (g *Group) Skipped(follower ranges.ReplicaID) bool { return g.node.Skipped(follower) }

// Ping asks a follower where it stands, and repairs it if it is behind. Nothing else retries a lost append of an idle range.
func (g *Group) Ping(follower ranges.ReplicaID) {
	if !g.closed {
		g.node.Ping(follower)
	}
}

// Resume stands in for Ping if appends for the follower have been dropped, and it lacks at most maxBytes. It reports
// whether that is so. The caller then sends those entries with StartLoad, unless that finds them in memory.
func (g *Group) Resume(follower ranges.ReplicaID, maxBytes int) bool {
	return !g.closed && g.node.Resume(follower, maxBytes)
}

// Transfer hands leadership to target once it has the whole log. Until that
// happens, or Transfer names this replica, nothing may be proposed.
func (g *Group) Transfer(target ranges.ReplicaID) {
	g.act(func(n *raft.Node) { n.Transfer(target) })
}

// Installed tells a leader that follower has durably installed a snapshot taken
// at index. That entry is committed, so it is in the log of every leader.
func (g *Group) Installed(follower ranges.ReplicaID, index uint64) {
	g.act(func(n *raft.Node) { n.Installed(follower, index) })
}

// AllAnswered reports whether every follower that is not Skipped has acknowledged a leader's whole log.
func (g *Group) AllAnswered() bool { return g.node.AllAnswered() }

// Follower is what a leader knows of another replica's log.
type Follower = raft.Progress

// Last returns the index of the log's last entry.
func (g *Group) Last() uint64 { return g.node.Last().Index }

// Followers appends a leader's view of each other replica to buf.
func (g *Group) Followers(buf []Follower) []Follower { return g.node.Followers(buf) }
