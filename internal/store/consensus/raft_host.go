package consensus

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// raftHost is a Group as its raft.Node sees it.
type raftHost Group

func (h *raftHost) Send(m raft.Message) bool { return (*Group)(h).send(&m) }

func (h *raftHost) Hold(m raft.Message) { h.host.hold((*Group)(h), &m) }

func (h *raftHost) Appended(index uint64) { h.storage.stampFrom(index, h.host.now) }

func (h *raftHost) Entries(index uint64) []raftlog.Entry { return (*Group)(h).entriesFrom(index) }

func (h *raftHost) Lacks(follower ranges.ReplicaID) { h.owner.Lacks(follower) }

func (h *raftHost) Weigh(id ranges.ReplicaID, claim proof.Claim) proof.Weight {
	if id == h.gone {
		return proof.Proved
	}
	return h.owner.Weigh(id, claim)
}

// entriesFrom returns as many entries as are in memory and fit in one message. They are good until the next call for any group.
func (g *Group) entriesFrom(index uint64) []raftlog.Entry {
	clear(g.host.scratch)
	g.host.scratch = g.storage.appendEntries(g.host.scratch[:0], index, raft.MaxMessageBytes)
	return g.host.scratch
}

func (g *Group) send(m *raft.Message) bool {
	switch m.To {
	case 0:
		return true // It answers a supply.
	case g.gone:
		g.answerForGone(m)
		return true
	default:
		out := &g.host.outgoing
		*out = fromRaft(g.key.Range, m)
		return g.owner.Send(out)
	}
}

// synced follows the log write for which m was held.
func (g *Group) synced(m *raft.Message) {
	switch {
	case g.closed:
	case m.To != g.key.Replica:
		g.send(m)
		if g.storage.applied < g.node.Commit() {
			g.touch()
		}
	default:
		g.step(m, g.owner.Claim())
	}
}
