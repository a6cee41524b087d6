package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Takeover is one replica's part in replacing a holder that has not released its lease:
// as the candidate that asks, and as the holder that is asked about.
type Takeover struct {
	*Replica
	// yielded means that the lease's holder has shown that it left the lease's term.
	yielded bool
	// standsIn is the term that the keeper's latest campaign would stand in. A campaign
	// that follows a release asks nothing.
	standsIn uint64
	Inquiry  support.Inquiry
	// names lists the nodes whose promises have excepted this range.
	names []naming
	// doubtedAt is when a leader last heard that another replica is campaigning.
	doubtedAt clock.Mono
}

// naming says that node does not support this replica in any term below term.
type naming struct {
	node ranges.NodeID
	term uint64
}

// Subject returns the process that holds the applied lease.
func (r *Takeover) Subject() support.Subject {
	holder := r.State.Lease.Holder
	return support.Subject{Node: r.Member(holder.Replica).Node, Process: holder.Process}
}

// holderHasStopped reports whether the applied lease's holder is known to serve no more.
func (r *Takeover) holderHasStopped() bool {
	return !r.State.Lease.Held() || r.yielded || r.State.Lease.Holder.Replica == r.Self && r.speaksForHolder(r.set.Loop.Process)
}

// speaksForHolder reports whether a process of the holder's node can say that the holder has stopped.
// One that is not proved may run on a copy of the disk, while the holder goes on elsewhere.
func (r *Takeover) speaksForHolder(process ranges.ProcessID) bool {
	holder := r.State.Lease.Holder
	return process == holder.Process || r.proving.proved(r.Member(holder.Replica))
}

// Question returns what a replica that has stood in the present term wants to know.
func (r *Takeover) Question() support.Question {
	return support.Question{Range: r.State.Desc.ID, Term: r.Group.Standing().Term, Asker: r.Self, About: r.Subject()}
}

// Free returns when the applied lease's holder is sure to have stopped serving. The lease's
// expiry is no proof of that: a holder whose clocks have been stopped never sees it pass.
func (r *Takeover) Free() clock.Mono {
	switch in := &r.Inquiry; {
	case r.holderHasStopped():
		return 0
	case in.Question != r.Question():
		return clock.Never
	default:
		return in.Free(r.State.Desc, r.Doubts())
	}
}

// inquire starts to gather answers about the applied lease's holder, with this replica's own.
func (r *Takeover) inquire() {
	if q := r.Question(); r.Inquiry.Question != q {
		r.Inquiry = support.Inquiry{Question: q}
		r.TakeQuestion(q)
	}
}

// askWithVote puts the question on a request for a vote, so that the answers come back with
// the votes.
func (r *Takeover) askWithVote(m *consensus.Message) {
	if m.Kind == consensus.Vote && m.Term == r.standsIn && m.Term == r.Group.Standing().Term && !r.holderHasStopped() {
		r.inquire()
		m.About = r.Subject()
	}
}

// askVoters has a leader ask those that have not answered. An answer may have been lost,
// or the leader's first entry may have revealed a later lease than the one it asked about.
func (r *Takeover) askVoters() {
	r.inquire()
	in := &r.Inquiry
	for _, member := range r.State.Desc.Replicas {
		// A holder's node that cannot speak for it answers as any other voter does.
		asked := member.Node != in.About.Node || !r.proving.proved(member)
		if member.Votes() && member.ID != r.Self && asked && in.Due(member.ID) == clock.Never {
			r.Send(&consensus.Message{Range: in.Range, Kind: consensus.Question, From: r.Self, To: member.ID, Term: in.Term, Priority: consensus.Urgent, About: in.About})
		}
	}
}

// receiveTakeover takes the part of any message that concerns a takeover.
func (r *Takeover) receiveTakeover(m *consensus.Message) {
	switch q := (support.Question{Range: m.Range, Term: m.Term, About: m.About}); {
	case m.Kind == consensus.Answer:
		q.Asker = r.Self
		r.hearAnswer(q, m.From, r.dueOf(m))
	case m.Kind == consensus.Doubt && r.leadership == nil && m.Term <= r.Group.Standing().Term:
		// The sender is out of reach of whoever deposed this replica, and would back nobody until the lease had lapsed.
		resigned := m.Notice(consensus.Resign)
		resigned.Priority = consensus.Urgent
		r.Send(&resigned)
	case m.Kind == consensus.Doubt:
		r.handover.hearOfSuitor(m)
		r.doubt()
	case m.About != support.Subject{}:
		q.Asker = m.From
		r.TakeQuestion(q)
	}
}

// TakeQuestion stops supporting q's subject in this range, and says when that takes effect.
func (r *Takeover) TakeQuestion(q support.Question) {
	s := r.set
	if q.About == (support.Subject{Node: s.Loop.Node, Process: s.Loop.Process}) {
		return // A holder counts itself, so it answers only by leaving its term.
	}
	// An earlier process of ours may have promised anything to anyone just before we started.
	forgottenUntil := s.Peers.Self.StartedAt.Add(support.MaxLength)
	due, date := forgottenUntil, support.Date{}
	if l := s.Peers.Link(q.About.Node); l != nil {
		until, dated, named := l.Heartbeats.Ask(q, s.Loop.Now.Mono)
		due, l.Out.Prompt = max(due, until), l.Out.Prompt || named
		if s.Loop.Now.Mono >= forgottenUntil {
			date = dated
		}
	}
	r.answer(q, due, date)
}

// answer tells the asker that from the time due, q's subject counts none of this node's promises.
func (r *Takeover) answer(q support.Question, due clock.Mono, date support.Date) {
	if q.Asker == r.Self {
		r.hearAnswer(q, r.Self, due)
		return
	}
	m := consensus.Message{
		Range: q.Range, Kind: consensus.Answer, From: r.Self, To: q.Asker, Term: q.Term, Priority: consensus.Urgent,
		About: q.About, Wait: max(due.Sub(r.set.Loop.Now.Mono), 0),
	}
	if m.Wait > 0 {
		m.SetDate(date)
	}
	r.Send(&m)
}

// dueOf returns when an answer comes due. To time its wait from its arrival is never too soon, but adds the voter's round trip.
func (r *Takeover) dueOf(answer *consensus.Message) clock.Mono {
	due, date := r.set.Loop.Now.Mono.Add(answer.Wait), answer.Date()
	l := r.set.Peers.Link(answer.About.Node)
	if l == nil || date == (support.Date{}) {
		return due
	}
	if l.Latest.Process == answer.About.Process {
		due = min(due, date.Due(l.Latest.Sent.Mono, l.LatestAt))
	}
	return min(due, l.Heartbeats.Due(answer.About.Process, date))
}

func (r *Takeover) hearAnswer(q support.Question, voter ranges.ReplicaID, due clock.Mono) {
	if r.Inquiry.Hear(q, voter, due) && r.leadership != nil && (r.leadership.Phase <= keeper.Vacant || r.Group.Fenced()) {
		r.Poke()
	}
}

// hearName stops the replica from counting node's promises in any term below the given one.
func (r *Takeover) hearName(node ranges.NodeID, term uint64) {
	present := r.Group.Standing().Term
	if term <= present || slices.ContainsFunc(r.names, func(n naming) bool { return n.node == node && n.term >= term }) {
		return
	}
	superseded := func(n naming) bool { return n.node == node || n.term <= present }
	r.names = append(slices.DeleteFunc(r.names, superseded), naming{node, term})
	r.recount()
}

// namedBy reports whether node has excepted the range, in the present term, from its promises.
func (r *Takeover) namedBy(node ranges.NodeID) bool {
	return slices.ContainsFunc(r.names, func(n naming) bool { return n.node == node && n.term > r.Group.Standing().Term })
}

// doubtLeader follows a pre-vote that this replica refuses for its leader's sake. That leader
// may have lost its majority, and the candidate may be unable to tell it so.
func (r *Takeover) doubtLeader(candidate ranges.ReplicaID) {
	if r.leadership != nil {
		r.doubt()
	} else {
		m := r.notice(r.Group.Standing().Leader, consensus.Doubt)
		m.SetSuitor(r.handover.sponsor(candidate))
		r.Send(m)
	}
}

func (r *Takeover) doubt() {
	if r.leadership != nil {
		r.doubtedAt = r.set.Loop.Now.Mono
		r.Poke()
	}
}
