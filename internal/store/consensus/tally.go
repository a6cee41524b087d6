package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// tally makes Raft obey package proof's stricter quorum. Raft counts any majority, so it is
// given a proved voter's answers at once, and an unproved voter's only when they are part of a
// quorum. To Raft, that looks like a slow network.
type tally struct {
	// votes has the grants of the present campaign, which are all of one type and term.
	votes []vote
	// acks has a leader's latest acknowledgement from each replica that Raft has not been told in full.
	acks []ack
	// unsettled means that Raft may be due some of those.
	unsettled bool
}

type vote struct {
	grant  pb.Message
	weight proof.Weight
}

type ack struct {
	from  ranges.ReplicaID
	claim proof.Claim
	// index is what the replica has acknowledged, and told is what Raft has heard of that.
	index, told uint64
}

// count steps a message from a replica, which may be this one, whose node makes the given claim.
func (g *Group) count(m pb.Message, claim proof.Claim, priority Priority) {
	switch {
	case m.Reject && m.Type == pb.MsgPreVoteResp && m.Term <= g.standing.Term:
		// It may answer a pre-vote from before the log grew, and Raft would then ignore that voter's grant.
	case m.Reject:
		g.step(m, priority)
	case m.Type == pb.MsgAppResp && g.Leading() && m.Term == g.standing.Term:
		g.countAck(m, claim, priority)
	case m.Type == pb.MsgVoteResp, m.Type == pb.MsgPreVoteResp:
		g.countVote(m, claim, priority)
	default:
		g.step(m, priority)
	}
}

func (g *Group) countVote(m pb.Message, claim proof.Claim, priority Priority) {
	if g.standing.Leader != 0 {
		return // The election has been decided without this vote.
	}
	status, t := g.node.BasicStatus(), &g.tally
	standing := m.Type == pb.MsgVoteResp && status.RaftState == raft.StateCandidate && m.Term == status.Term
	sounding := m.Type == pb.MsgPreVoteResp && status.RaftState == raft.StatePreCandidate && m.Term == status.Term+1
	if !standing && !sounding {
		return // It answers a campaign that is over.
	}
	weight := g.owner.Weigh(ranges.ReplicaID(m.From), claim)
	t.votes = slices.DeleteFunc(t.votes, func(v vote) bool {
		return v.grant.Type != m.Type || v.grant.Term != m.Term || v.grant.From == m.From
	})
	t.votes = append(t.votes, vote{m, weight})
	won := proof.Quorum(g.storage.desc, func(member ranges.Replica) proof.Weight {
		if i := slices.IndexFunc(t.votes, func(v vote) bool { return v.grant.From == uint64(member.ID) }); i >= 0 {
			return t.votes[i].weight
		}
		return proof.Absent
	})
	switch {
	case won:
		votes := t.votes
		t.votes = nil
		for _, v := range votes {
			g.step(v.grant, priority)
		}
	case weight == proof.Proved:
		g.step(m, priority)
	}
}

// repeatsVote reports whether m asks for a second vote in one term. Raft would give it to the same
// candidate, whose disk may have forgotten that it has led in that term already.
func (g *Group) repeatsVote(m *Message) bool {
	return m.Kind == Vote && m.Term == g.standing.Term && g.node.BasicStatus().Vote != raft.None
}

func (g *Group) countAck(m pb.Message, claim proof.Claim, priority Priority) {
	t, from := &g.tally, ranges.ReplicaID(m.From)
	if harmless := g.harmless(); !g.countsAtOnce(from, claim, m.Index) {
		t.hold(ack{from, claim, m.Index, harmless})
		// This much tells Raft that the logs agree, so that it streams entries to the replica.
		m.Index = harmless
	}
	t.unsettled = len(t.acks) > 0
	g.step(m, priority)
}

// countsAtOnce reports whether an acknowledgement may count without waiting for a quorum.
func (g *Group) countsAtOnce(from ranges.ReplicaID, claim proof.Claim, index uint64) bool {
	return index <= g.harmless() || g.owner.Weigh(from, claim) == proof.Proved
}

// hold never credits one incarnation with what another has acknowledged.
func (t *tally) hold(latest ack) {
	switch i := slices.IndexFunc(t.acks, func(a ack) bool { return a.from == latest.from }); {
	case i < 0:
		t.acks = append(t.acks, latest)
	case t.acks[i].claim != latest.claim || t.acks[i].index < latest.index:
		t.acks[i] = latest
	}
}

// harmless returns the last entry that no acknowledgement can commit. Raft commits an entry
// of an earlier term only along with one of the leader's own.
func (g *Group) harmless() uint64 { return max(g.storage.hard.Commit, g.first-1) }

// Reweigh tells the group that Owner.Weigh may give other answers from now on.
func (g *Group) Reweigh() {
	if len(g.tally.acks) > 0 {
		g.tally.unsettled = true
		g.touch(Lazy)
	}
}

// settleAcks tells Raft as much of each held acknowledgement as is safe.
func (g *Group) settleAcks() {
	t := &g.tally
	t.unsettled = false
	agreed := g.agreed()
	// Stepping an acknowledgement never changes the leader, so the list stays as it is.
	for i := range t.acks {
		a := &t.acks[i]
		index := min(a.index, agreed)
		if g.owner.Weigh(a.from, a.claim) == proof.Proved {
			index = a.index
		}
		if index > a.told {
			a.told = index
			g.step(pb.Message{Type: pb.MsgAppResp, From: uint64(a.from), To: uint64(g.key.Replica), Term: g.standing.Term, Index: index}, Lazy)
		}
	}
	t.acks = slices.DeleteFunc(t.acks, func(a ack) bool { return a.told == a.index })
}

// agreed returns the last entry that a quorum has acknowledged, or a harmless one if that is later.
func (g *Group) agreed() uint64 {
	type reach struct {
		replica ranges.ReplicaID
		index   uint64
		weight  proof.Weight
	}
	reaches := make([]reach, 0, 16)
	// Raft has been told of an entry that is not agreed only by replicas that were proved.
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		reaches = append(reaches, reach{ranges.ReplicaID(id), p.Match, proof.Proved})
	})
	for _, a := range g.tally.acks {
		reaches = append(reaches, reach{a.from, a.index, g.owner.Weigh(a.from, a.claim)})
	}
	agreed := g.harmless()
	for _, candidate := range reaches {
		if candidate.index > agreed && proof.Quorum(g.storage.desc, func(member ranges.Replica) (best proof.Weight) {
			for _, r := range reaches {
				if r.replica == member.ID && r.index >= candidate.index {
					best = max(best, r.weight)
				}
			}
			return best
		}) {
			agreed = candidate.index
		}
	}
	return agreed
}
