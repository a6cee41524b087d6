package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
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

// Group is one replica's part in its range's Raft group.
type Group struct {
	host    *Host
	owner   Owner
	key     raftlog.Key
	class   uint8
	node    *raft.RawNode // nil once closed
	storage storage
	steady  steady
	// holds counts what the group has waiting for a log write. heldAt is where in the host's list the latest was put.
	holds, heldAt int
	// overdue has the entries that the library gave out for applying while it was being brought up to date.
	overdue *pb.Message

	standing Standing
	// first and last are the indexes of a leader's first entry, and of its latest entry or proposal.
	first, last uint64
	// applying is the entry that the owner was last given. Storage hears only at the end of a batch.
	applying uint64
	// early has the proposals that sendEarly has yet to send, and earlyBytes counts all of the term's.
	early      []pb.Entry
	earlyBytes int
	// opening is the term's first entry followed by early, if those are being sent as one append.
	opening []pb.Entry
	// proposals are stepped together, so that they share their messages.
	proposals []pb.Entry
	// announce is the latest entry whose commit followers must hear of at once.
	announce uint64
	// unsaved has the indexes of the entries that may not be sent until they are synced here, in order.
	unsaved []uint64
	// skipped lists the followers for which an append has been dropped since they were last pinged.
	skipped []ranges.ReplicaID
	// transferring means that Raft would drop proposals.
	transferring bool
	// heir is the target of a transfer that began in this turn.
	heir ranges.ReplicaID
	// gone is an outgoing voter that is known to have been destroyed, or zero.
	gone ranges.ReplicaID
	// refused is a learner that its node will not take, or zero.
	refused ranges.ReplicaID
	// withdrawn means that a rival has had our backing since our last pre-vote began.
	withdrawn bool
	// committed is the furthest that a leader has said the range has committed, with that leader's term.
	committed replica.Position
	tally     tally

	// The rest describe what has been stepped since the group was last processed.
	queued   bool
	priority Priority
	// repairing means that an empty append may be a probe, and must be sent.
	repairing bool
	// noticed is the entry after which the leader has sent a notice of a commit, or zero. Such a notice wants no reply.
	noticed uint64
}

// Open starts the group of the replica self, whose state machine is at state.
//
// Whatever its log holds must be durable. The state may be ahead of it,
// or on another branch of it, after a snapshot or a split.
// Such a log is discarded: all of it is either covered by
// the state or can never commit. Its term and vote are kept.
func (h *Host) Open(state *replica.State, self ranges.ReplicaID, owner Owner) (*Group, error) {
	g := &Group{host: h, owner: owner, key: raftlog.Key{Range: state.Desc.ID, Replica: self}}
	if !state.Desc.System() {
		g.class = 1
	}
	log, applied := h.log.Group(g.key), state.Applied
	if base := log.Base(); base.Index > applied.Index {
		return nil, fmt.Errorf("%w: range %d has state through entry %d and a log from entry %d", raftlog.ErrCorrupt, g.key.Range, applied.Index, base.Index+1)
	}
	if term, ok := log.Term(applied.Index); !ok || term != applied.Term {
		log.Reset(applied)
	}
	log.Release(applied.Index)
	hard := log.HardState()
	if hard.Term < applied.Term {
		hard = raftlog.HardState{Term: applied.Term}
	}
	hard.Commit = max(hard.Commit, applied.Index)
	g.storage = storage{group: g, log: log, hard: hard, desc: state.Desc, applied: applied.Index, opened: h.now}
	g.standing.Term = hard.Term

	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:      uint64(self),
		Storage: &g.storage,
		Applied: applied.Index,
		// Raft is never ticked.
		HeartbeatTick: 1,
		ElectionTick:  math.MaxInt32,
		// CheckQuorum is off because its guard against needless elections never
		// lifts without Raft's ticks. The owner filters pre-votes instead.
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  math.MaxInt32,
		// 5,000 posts a second to one range, for a round trip of 200 ms.
		MaxInflightMsgs:  1024,
		MaxInflightBytes: 4 << 20,
		Logger:           quiet{},
	})
	g.touch(Lazy)
	return g, err
}

const maxMessageBytes = 256 << 10

// Close stops the group. Its log stays, for the next Open or until it is dropped.
func (g *Group) Close() { g.node, g.steady = nil, steady{} }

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
	last := g.storage.log.Last()
	if g.committed.Index <= last {
		return false
	}
	term, _ := g.storage.log.Term(last)
	return term <= g.committed.Term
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
	if m.Priority == Announced {
		if m.Priority = Urgent; m.Kind == Append && len(m.entries) == 0 && g.standing == (Standing{m.Term, m.From}) {
			g.noticed = m.index
		}
	}
	switch {
	case g.receiveSteadily(m):
	case m.Kind == Resign:
		if g.standing == (Standing{m.Term, m.From}) {
			g.ForgetLeader()
		}
	case m.Kind == TakeOver && m.index != 0:
		// The entry may have come in this very turn.
		g.process()
		if g.node != nil {
			if term, _ := g.storage.log.Term(m.index); term == m.Term {
				g.step(m.toRaft(), m.Priority)
			}
		}
	case m.Kind == Gone:
		g.noteGone(m.From)
	case m.Kind == Ping && m.commit > g.storage.log.Last() && m.Term >= g.standing.Term:
		// Raft would panic, and take every other replica with it.
		return fmt.Errorf("%w: range %d ends at entry %d, and its leader saw entry %d", ErrLostEntries, g.key.Range, g.storage.log.Last(), m.commit)
	case m.Kind == AppendReply && !m.reject && g.announce <= g.storage.hard.Commit && !g.transferring:
		// Appends that share its turn are no more urgent for that.
		g.count(m.toRaft(), m.Claim, min(m.Priority, Soon))
	case m.Kind == PreVoteReply && m.Backs() && g.withdrawn, g.repeatsVote(m):
	case m.Kind == PreVote:
		// Raft will weigh it against entries that have come in this very turn.
		g.process()
		if g.node != nil {
			g.withdrawn = g.withdrawn || g.givesWayTo(m)
			g.step(m.toRaft(), m.Priority)
		}
	case m.Kind <= TakeOver:
		g.repairing = g.repairing || m.Kind != AppendReply || m.reject
		g.count(m.toRaft(), m.Claim, m.Priority)
	}
	return nil
}

// givesWayTo breaks the tie between two replicas whose pre-votes cross. Each would
// back the other, both would stand, and they would split the vote.
func (g *Group) givesWayTo(m *Message) bool { return m.From < g.key.Replica && g.WillBack(m) }

// WillBack reports whether m, which Receive has just been given, is a pre-vote that
// has been granted. The grant is sent only after the next sync.
func (g *Group) WillBack(m *Message) bool {
	if m.Kind != PreVote || m.Term <= g.standing.Term || g.node == nil {
		return false
	}
	return g.candidateReaches(m, g.storage.log.Last())
}

// CanWin reports whether m asks a leader for its vote, with every entry that it knows
// to be committed.
func (g *Group) CanWin(m *Message) bool {
	return m.Kind == Vote && g.candidateReaches(m, g.storage.hard.Commit)
}

// Outruns reports whether m asks for a vote that this replica will refuse, since its log is more recent.
func (g *Group) Outruns(m *Message) bool {
	return m.Kind == Vote && !g.candidateReaches(m, g.storage.log.Last())
}

// candidateReaches reports whether the log of m's sender is as recent as ours up to index.
func (g *Group) candidateReaches(m *Message, index uint64) bool {
	term, _ := g.storage.log.Term(index)
	return m.logTerm > term || m.logTerm == term && m.index >= index
}

// Campaign starts an election, with a pre-vote.
func (g *Group) Campaign() {
	g.withdrawn, g.tally.votes = false, nil
	g.local(pb.MsgHup)
}

// Stand makes a follower a candidate at once, with no pre-vote. The caller must have other
// evidence that a majority has given up on the leader.
func (g *Group) Stand() {
	g.step(pb.Message{Type: pb.MsgTimeoutNow, From: uint64(g.standing.Leader), To: uint64(g.key.Replica), Term: g.standing.Term}, Urgent)
}

// ForgetLeader makes a follower stop naming a leader that has gone.
func (g *Group) ForgetLeader() { g.local(pb.MsgForgetLeader) }

// StepDown makes a leader a follower, in the same term.
func (g *Group) StepDown() {
	// The first check marks every follower inactive, and the second finds them so.
	g.local(pb.MsgCheckQuorum)
	g.local(pb.MsgCheckQuorum)
}

func (g *Group) local(kind pb.MessageType) {
	g.step(pb.Message{Type: kind, From: raft.LocalAppendThread}, Urgent)
}

func (g *Group) step(m pb.Message, priority Priority) {
	g.flushProposals()
	// The only errors are for replies from replicas that have left the range.
	_ = g.node.Step(m)
	g.touch(priority)
	if m.Term != g.standing.Term || m.Type != pb.MsgAppResp && m.Type != pb.MsgStorageAppendResp {
		g.observe()
	}
}

// observe tells the owner of a new term or leader.
func (g *Group) observe() {
	status := g.node.BasicStatus()
	now, was := Standing{status.Term, ranges.ReplicaID(status.Lead)}, g.standing
	if now == was {
		return
	}
	g.standing, g.transferring, g.tally, g.skipped, g.noticed = now, false, tally{}, nil, 0
	if g.Leading() {
		g.node.WithProgress(g.noteFirstEntry)
		if g.storage.desc.Joint() {
			// That entry may commit this leader's own removal, and be its last.
			g.announce = g.last
		}
	}
	g.owner.LeaderChanged(was)
}

func (g *Group) touch(priority Priority) {
	g.priority = max(g.priority, priority)
	if !g.queued {
		g.queued = true
		g.host.ready[g.class] = append(g.host.ready[g.class], g)
	}
}

func (g *Group) process() {
	g.processSteadily()
	for g.node != nil && !g.steady.on {
		if m := g.overdue; m != nil {
			g.overdue = nil
			g.apply(m)
			continue
		}
		g.flushProposals()
		if g.tally.unsettled {
			g.settleAcks()
		}
		if !g.node.HasReady() {
			break
		}
		priority, repairing, committed := g.priority, g.repairing, g.storage.hard.Commit
		g.repairing = false
		messages := g.node.Ready().Messages
		for i := 0; i < len(messages) && g.node != nil; i++ {
			switch m := &messages[i]; {
			case m.Type == pb.MsgStorageAppend:
				g.storage.append(m)
				if responses := g.withoutNoticed(m.Responses); len(responses) > 0 {
					g.host.hold(g, responses, priority)
				}
			case m.Type == pb.MsgStorageApply:
				g.apply(m)
			case m.Type == pb.MsgVote:
				// Raft offers this at once. Sent before the term is durable, it lets
				// a node crash, forget the term, and win it a second time.
				g.host.hold(g, messages[i:i+1], Urgent)
			case m.Type == pb.MsgApp && len(m.Entries) == 0 && !repairing:
				// Half of all messages only tell followers of a commit. The next
				// entry tells them as well.
				if g.announces(m.Commit, committed) {
					g.send(m, Announced)
				}
			default:
				g.joinEarly(m)
				g.send(m, priority)
			}
		}
	}
	if len(g.early) > 0 && g.node != nil {
		g.sendEarly()
	}
	if g.heir != 0 && g.node != nil {
		g.hurryHeir()
	}
	if g.storage.missed && g.node != nil && g.Leading() {
		g.reportLacks()
	}
	if g.node != nil && !g.steady.on {
		g.enterSteady()
	}
	g.queued, g.priority, g.repairing, g.noticed, g.storage.missed = false, Lazy, false, 0, false
}

// withoutNoticed drops the acknowledgement of a notice. The append that brought the entry gets its own.
// A refusal is kept, since it tells the leader that this append was lost.
func (g *Group) withoutNoticed(responses []pb.Message) []pb.Message {
	for i := 0; i < len(responses) && g.noticed != 0; i++ {
		if m := &responses[i]; m.Type == pb.MsgAppResp && !m.Reject && m.Index == g.noticed && m.Term == g.standing.Term {
			responses, g.noticed = slices.Delete(responses, i, i+1), 0
		}
	}
	return responses
}

// announces reports whether a commit index is news that cannot wait, given the
// one before it.
func (g *Group) announces(commit, before uint64) bool {
	return commit == g.announce || before < g.announce && g.announce < commit
}

func (g *Group) send(m *pb.Message, priority Priority) {
	if m.To == uint64(g.gone) {
		g.answerForGone(m)
		return
	}
	if g.awaitsSave(m, priority) {
		return
	}
	out := &g.host.outgoing
	*out = fromRaft(g.key.Range, m, priority)
	if to := out.To; !g.owner.Send(out) && m.Type == pb.MsgApp && !slices.Contains(g.skipped, to) {
		g.skipped = append(g.skipped, to)
	}
}

func (g *Group) synced(messages []pb.Message, priority Priority) {
	for i := 0; i < len(messages) && g.node != nil; i++ {
		if m := &messages[i]; m.To == uint64(g.key.Replica) {
			g.count(*m, g.owner.Claim(), priority)
		} else {
			g.send(m, priority)
		}
	}
}

func (g *Group) apply(m *pb.Message) {
	for i := range m.Entries {
		e := &m.Entries[i]
		g.applying = e.Index
		g.owner.Apply(g.storage.entry(e))
		if g.node == nil {
			return // The entry removed this replica.
		}
	}
	g.storage.release(m.Entries[len(m.Entries)-1].Index)
	g.flushProposals()
	_ = g.node.Step(m.Responses[0]) // A local message cannot be refused.
}

// Unapplied calls visit for each entry in the log that has not been applied,
// committed or not, until it returns false. From inside Apply, it begins with the next one.
func (g *Group) Unapplied(visit func(Entry) bool) {
	for index := max(g.storage.applied, g.applying) + 1; index <= g.storage.log.Last(); index++ {
		if e, _ := g.storage.cached(index); !visit(g.storage.entry(&e)) {
			return
		}
	}
}

// quiet drops Raft's chatter, which would be said once for each range, and keeps
// its panics.
type quiet struct{}

func (quiet) Debug(...any)                   {}
func (quiet) Debugf(string, ...any)          {}
func (quiet) Info(...any)                    {}
func (quiet) Infof(string, ...any)           {}
func (quiet) Warning(...any)                 {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Error(...any)                   {}
func (quiet) Errorf(string, ...any)          {}
func (quiet) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (quiet) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
