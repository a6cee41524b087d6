package consensus

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// ErrLostEntries means that a leader remembers an acknowledgement which this
// node's log does not bear out: the disk is not the one that gave it.
var ErrLostEntries = errors.New("the log lacks entries that this replica acknowledged")

// Owner is the replica that a group works for.
type Owner interface {
	// Send passes m on, and reports false if it had to drop it. It does not keep m.
	Send(m *Message) bool
	// Apply is given each committed entry once, in order, and only after it is
	// on the local disk.
	Apply(Entry)
	// LeaderChanged is called when the term or the leader changes, before any
	// message shows it.
	LeaderChanged(was Standing)
	// Lacks tells a leader that follower will get no more entries until StartLoad
	// has read some back. It is called again for as long as that is so.
	Lacks(follower ranges.ReplicaID)
	// PrefetchSteady fetches the group, and whatever Send and Apply usually need. It changes nothing.
	PrefetchSteady(prefetch.Depth)
	// Claim returns what this node says of its own disk.
	Claim() proof.Claim
	// Weigh says what a replica's vote or acknowledgement is worth, given its node's claim.
	Weigh(ranges.ReplicaID, proof.Claim) proof.Weight
}

// Entry is one entry of a group's log.
type Entry struct {
	replica.Position
	Data []byte
	// Appended is when this process put it in its log, or opened the group.
	Appended clock.Mono
}

// Standing is who leads, as far as one replica knows.
type Standing struct {
	Term uint64
	// Leader is zero when none is known.
	Leader ranges.ReplicaID
}

// Group is one replica's part in its range's Raft group. It is meant to be a field of its owner, and must not be copied once it is open.
type Group struct {
	host  *Host
	owner Owner
	key   raftlog.Key
	// standing is what the owner has been told.
	standing Standing
	// committed is the furthest that a leader has said the range has committed, with that leader's term.
	committed replica.Position
	storage   storage
	// applying is the entry that the owner was last given. Storage hears only at the end of a batch.
	applying uint64
	// heldAt is where in the host's list the group's latest message was put.
	heldAt int
	// gone is an outgoing voter that is known to have been destroyed, or zero.
	gone ranges.ReplicaID
	// refused is a learner that its node will not take, or zero.
	refused ranges.ReplicaID
	class   uint8
	// withdrawn means that a rival has had our backing since our last pre-vote began.
	withdrawn bool
	// reweighs means that the weights of voters may have changed since the group was last processed.
	reweighs bool
	// queued means that the host will process the group.
	queued, closed bool

	node raft.Node
}

// Open starts the group of the replica self, whose state machine is at state.
//
// Whatever its log holds must be durable. The state may be ahead of it,
// or on another branch of it, after a snapshot or a split.
// Such a log is discarded: all of it is either covered by
// the state or can never commit. Its term and vote are kept.
func (g *Group) Open(h *Host, state *replica.State, self ranges.ReplicaID, owner Owner) error {
	*g = Group{host: h, owner: owner, key: raftlog.Key{Range: state.Desc.ID, Replica: self}}
	if !state.Desc.System() {
		g.class = 1
	}
	log, applied := h.log.Group(g.key), state.Applied
	if base := log.Base(); base.Index > applied.Index {
		return fmt.Errorf("%w: range %d has state through entry %d and a log from entry %d", raftlog.ErrCorrupt, g.key.Range, applied.Index, base.Index+1)
	}
	if term, ok := log.Term(applied.Index); !ok || term != applied.Term {
		log.Reset(applied)
	}
	log.Release(applied.Index)
	g.storage = storage{log: log, applied: applied.Index, opened: h.now}
	g.storage.stamps = g.storage.fewStamps[:0]
	g.node.Start((*raftHost)(g), log, self, state.Desc, applied)
	g.standing.Term = g.node.Term()
	g.touch()
	return nil
}

// Close stops the group. Its log stays, for the next Open or until it is dropped.
func (g *Group) Close() { g.closed = true }

// Key names the group's log.
func (g *Group) Key() raftlog.Key { return g.key }

// Standing returns the term and the leader.
func (g *Group) Standing() Standing { return g.standing }

// Leading reports whether this replica believes that it leads. That is never a
// right to serve: a leader that is cut off goes on believing it.
func (g *Group) Leading() bool { return g.standing.Leader == g.key.Replica }

// Outdated reports whether the log is known to lack a committed entry, so that no
// campaign of this replica's can win. A log that ends in a later term than that of the leader
// who said so can be shorter only if the range has two histories, and then it is the one that wins.
func (g *Group) Outdated() bool {
	last := g.node.Last()
	return g.committed.Index > last.Index && last.Term <= g.committed.Term
}

// NoteCommit learns how far the range has committed from a leader's ping or append, even one that is then
// dropped or rejected. A follower that is behind sees no renewals, and would otherwise take the leader for stuck.
func (g *Group) NoteCommit(m *Message) {
	commit := m.commit
	if m.Kind == Ping {
		commit = m.index
	}
	if (m.Kind == Ping || m.Kind == Append) && commit > g.committed.Index {
		g.committed = replica.Position{Index: commit, Term: m.Term}
	}
}

// Receive steps a peer's message.
func (g *Group) Receive(m *Message) error {
	g.NoteCommit(m)
	switch {
	case m.Kind == Resign:
		if g.standing == (Standing{m.Term, m.From}) {
			g.ForgetLeader()
		}
		return nil
	case m.Kind == Gone:
		g.noteGone(m.From)
		return nil
	case m.Kind > TakeOver, m.Kind == PreVoteReply && m.Backs() && g.withdrawn:
		return nil
	case m.Kind == Ping && m.commit > g.node.Last().Index && m.Term >= g.standing.Term:
		return fmt.Errorf("%w: range %d ends at entry %d, and its leader saw entry %d", ErrLostEntries, g.key.Range, g.node.Last().Index, m.commit)
	case m.Kind == TakeOver:
		g.process() // The replica may not stand while a change of membership waits to be applied.
	case m.Kind == PreVote:
		g.withdrawn = g.withdrawn || g.givesWayTo(m)
	}
	g.step(new(m.toRaft()), m.Claim)
	return nil
}

// givesWayTo breaks the tie between two replicas whose pre-votes cross. Each would
// back the other, both would stand, and they would split the vote.
func (g *Group) givesWayTo(m *Message) bool { return m.From < g.key.Replica && g.WillBack(m) }

// WillBack reports whether m, which Receive has just been given, is a pre-vote that
// has been granted. The grant is sent only after the next sync.
func (g *Group) WillBack(m *Message) bool {
	return m.Kind == PreVote && m.Term > g.standing.Term && !g.closed && !raft.MoreRecent(g.node.Last(), m.position())
}

// CanWin reports whether m asks a leader for its vote, with every entry that it knows
// to be committed.
func (g *Group) CanWin(m *Message) bool {
	return m.Kind == Vote && !raft.MoreRecent(g.Committed(), m.position())
}

// Outruns reports whether m asks for a vote that this replica will refuse, since its log is more recent.
func (g *Group) Outruns(m *Message) bool {
	return m.Kind == Vote && raft.MoreRecent(g.node.Last(), m.position())
}

// Campaign starts an election, with a pre-vote.
func (g *Group) Campaign() {
	g.withdrawn = false
	g.act((*raft.Node).Campaign)
}

// Stand makes a follower a candidate at once, with no pre-vote. The caller must have other
// evidence that a majority has given up on the leader.
func (g *Group) Stand() { g.act((*raft.Node).Stand) }

// ForgetLeader makes a follower stop naming a leader that has gone.
func (g *Group) ForgetLeader() { g.act((*raft.Node).ForgetLeader) }

// StepDown makes a leader a follower, in the same term.
func (g *Group) StepDown() { g.act((*raft.Node).StepDown) }

// Reweigh tells the group that Owner.Weigh may give other answers from now on.
func (g *Group) Reweigh() {
	g.reweighs = true
	g.touch()
}

func (g *Group) step(m *raft.Message, claim proof.Claim) {
	g.act(func(n *raft.Node) {
		before := n.Commit()
		if n.Step(m, claim); n.Commit() > before && m.Priority != Lazy {
			g.hurrySync()
		}
	})
}

// hurrySync spares a follower's committed entries the wait for the tick's sync, before which they cannot apply.
func (g *Group) hurrySync() {
	if !g.Leading() && !g.storage.log.Synced(g.node.Commit()) {
		g.host.syncUrgent = true
	}
}

// act changes Raft's state, unless the group is closed, and tells the owner of a new term or leader.
func (g *Group) act(change func(*raft.Node)) {
	if g.closed {
		return
	}
	change(&g.node)
	g.touch()
	if now, was := (Standing{g.node.Term(), g.node.Leader()}), g.standing; now != was {
		g.standing = now
		g.owner.LeaderChanged(was)
	}
}

func (g *Group) touch() {
	if !g.queued {
		g.queued = true
		g.host.ready[g.class] = append(g.host.ready[g.class], g)
	}
}

// process sends and applies until nothing is left to do.
func (g *Group) process() {
	for busy := true; busy && !g.closed; busy = g.apply() {
		if g.reweighs {
			g.reweighs = false
			g.node.Reweigh()
		}
		g.node.Flush()
	}
	g.queued = false
}

// apply gives the owner the entries that are ready, and reports whether there were any.
func (g *Group) apply() bool {
	e, some := g.node.Applicable()
	for more := some; more; e, more = g.node.Applicable() {
		g.applying = e.Index
		if g.owner.Apply(g.storage.entry(&e)); g.closed {
			return false // The entry removed this replica.
		}
		g.node.Advance()
	}
	if some {
		g.storage.release(g.applying)
	}
	return some
}

// Unapplied calls visit for each entry in the log that has not been applied,
// committed or not, until it returns false. From inside Apply, it begins with the next one.
func (g *Group) Unapplied(visit func(Entry) bool) {
	for index := max(g.storage.applied, g.applying) + 1; index <= g.storage.log.Last(); index++ {
		if e, _ := g.storage.log.Cached(index); !visit(g.storage.entry(&e)) {
			return
		}
	}
}
