package raft

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// ballot is a voter's answer to the present campaign.
type ballot struct {
	// weight is that of its grant, or Absent.
	weight  proof.Weight
	refused bool
	// shares is the end of its log, if its vote has shown that to be an entry of this log too.
	shares uint64
}

// Campaign starts an election with a pre-vote, in place of any that is under way.
func (n *Node) Campaign() {
	if n.role == Leader || !n.eligible() {
		return
	}
	n.openPoll(PreCandidate)
	n.canvassing = true
	n.host.Hold(Message{Kind: PreVoteReply, Priority: Urgent, From: n.self, To: n.self, Term: n.hard.Term + 1})
}

// Stand makes a follower a candidate at once, with no pre-vote.
func (n *Node) Stand() {
	if n.role == Follower && n.eligible() {
		n.stand()
	}
}

// eligible is false while a committed change of membership waits to be applied. The replica could
// otherwise count votes in a configuration that is two changes old, and shares no quorum with the present one.
func (n *Node) eligible() bool {
	for index := n.applied + 1; index <= n.hard.Commit; index++ {
		if e, _ := n.log.Cached(index); e.Conf {
			return false
		}
	}
	self := n.member(n.self)
	return self != nil && self.votes()
}

func (n *Node) openPoll(role Role) {
	n.role, n.leader, n.canvassing = role, 0, false
	for i := range n.members {
		n.members[i].ballot = ballot{}
	}
}

func (n *Node) sendPreVotes() {
	n.canvassing = false
	for i := range n.members {
		if voter := &n.members[i]; voter.votes() && voter.id != n.self {
			n.host.Send(n.request(PreVote, voter.id, n.hard.Term+1))
		}
	}
}

// stand holds its requests until the term is durable. A candidate could otherwise win, crash,
// forget the term, and win it a second time.
func (n *Node) stand() {
	n.follow(n.hard.Term+1, 0)
	n.openPoll(Candidate)
	n.hard.Vote = n.self
	n.saveVote()
	for i := range n.members {
		if voter := &n.members[i]; voter.votes() && voter.id != n.self {
			n.host.Hold(n.request(Vote, voter.id, n.hard.Term))
		}
	}
	n.host.Hold(Message{Kind: VoteReply, Priority: Urgent, From: n.self, To: n.self, Term: n.hard.Term})
}

func (n *Node) request(kind Kind, to ranges.ReplicaID, term uint64) Message {
	return Message{Kind: kind, Priority: Urgent, From: n.self, To: to, Term: term, Index: n.last.Index, LogTerm: n.last.Term}
}

// answerCandidate answers for a learner too, which may have become a voter without knowing it.
func (n *Node) answerCandidate(m *Message) {
	answer := Message{Kind: PreVoteReply, Term: m.Term}
	if m.Kind == Vote {
		if n.hard.Vote != 0 {
			return // Not even the same candidate gets it again: its disk may have forgotten that it has led in this term.
		}
		answer.Kind = VoteReply
	}
	free := m.Term > n.hard.Term || n.hard.Vote == m.From || n.hard.Vote == 0 && n.leader == 0
	if !free || MoreRecent(n.last, replica.Position{Index: m.Index, Term: m.LogTerm}) {
		answer.Term, answer.Reject = n.hard.Term, true
	} else if m.Kind == Vote {
		n.hard.Vote = m.From
		answer.Index, answer.LogTerm = n.last.Index, n.last.Term // Release 0.4 leaves these out, and ignores them.
	}
	n.reply(m, answer)
}

// countVote ignores the refusal of a pre-vote. That may be from before the log grew, and the voter's grant may follow.
func (n *Node) countVote(voter *member, m *Message, claim proof.Claim) {
	sounding := m.Kind == PreVoteReply && n.role == PreCandidate && m.Term == n.hard.Term+1
	standing := m.Kind == VoteReply && n.role == Candidate && m.Term == n.hard.Term
	switch {
	case !sounding && !standing, voter.refused:
		return
	case !m.Reject:
		voter.weight = n.host.Weigh(voter.id, claim)
		if m.LogTerm != 0 && n.Position(m.Index).Term == m.LogTerm {
			voter.shares = m.Index
		}
	case voter.weight == proof.Absent:
		voter.refused = true
	}
	switch won := n.quorum(func(voter *member) proof.Weight { return voter.weight }); {
	case won && sounding:
		n.stand()
	case won:
		n.lead()
	case !n.majority(func(voter *member) bool { return !voter.refused }):
		n.follow(n.hard.Term, 0)
	}
}

// VotedAgainst reports whether a voter has refused the replica's latest campaign.
func (n *Node) VotedAgainst(voter ranges.ReplicaID) bool {
	m := n.member(voter)
	return m != nil && m.refused
}

// Concede makes a candidate a follower in the same term.
func (n *Node) Concede() {
	if n.role == Candidate {
		n.follow(n.hard.Term, 0)
	}
}
