package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// takeover is one replica's part in replacing a holder that has not released its lease:
// as the candidate that asks, and as the holder that is asked about.
type takeover struct {
	// standsIn is the term that the keeper's latest campaign would stand in. A campaign
	// that follows a release asks nothing.
	standsIn uint64
	inquiry  vouch.Inquiry
	// names lists the nodes whose promises have excepted this range.
	names []naming
	// doubtedAt is when a leader last heard that another replica is campaigning.
	doubtedAt clock.Mono
}

// naming says that node does not vouch for this replica in any term below term.
type naming struct {
	node ranges.NodeID
	term uint64
}

// subject returns the process that holds the applied lease.
func (r *localReplica) subject() vouch.Subject {
	holder := r.state.Lease.Holder
	return vouch.Subject{Node: r.member(holder.Replica).Node, Process: holder.Process}
}

// holderHasStopped reports whether the applied lease's holder is known to serve no more.
func (r *localReplica) holderHasStopped() bool {
	return !r.state.Lease.Held() || r.yielded || r.state.Lease.Holder.Replica == r.self && r.speaksForHolder(r.store.cfg.Process)
}

// speaksForHolder reports whether a process of the holder's node can say that the holder has stopped.
// One that is not proved may run on a copy of the disk, while the holder goes on elsewhere.
func (r *localReplica) speaksForHolder(process ranges.ProcessID) bool {
	holder := r.state.Lease.Holder
	return process == holder.Process || r.proved(r.member(holder.Replica))
}

// question returns what a replica that has stood in the present term wants to know.
func (r *localReplica) question() vouch.Question {
	return vouch.Question{Range: r.state.Desc.ID, Term: r.group.Standing().Term, Asker: r.self, About: r.subject()}
}

// free returns when the applied lease's holder is sure to have stopped serving. The lease's
// expiry is no proof of that: a holder whose clocks have been stopped never sees it pass.
func (r *localReplica) free() clock.Mono {
	switch in := &r.takeover.inquiry; {
	case r.holderHasStopped():
		return 0
	case in.Question != r.question():
		return clock.Never
	default:
		return in.Free(r.state.Desc, r.doubts())
	}
}

// inquire starts to gather answers about the applied lease's holder, with this replica's own.
func (r *localReplica) inquire() {
	if q := r.question(); r.takeover.inquiry.Question != q {
		r.takeover.inquiry = vouch.Inquiry{Question: q}
		r.takeQuestion(q)
	}
}

// askWithVote puts the question on a request for a vote, so that the answers come back with
// the votes.
func (r *localReplica) askWithVote(m *consensus.Message) {
	if m.Kind == consensus.Vote && m.Term == r.takeover.standsIn && m.Term == r.group.Standing().Term && !r.holderHasStopped() {
		r.inquire()
		m.About = r.subject()
	}
}

// askVoters has a leader ask those that have not answered. An answer may have been lost,
// or the leader's first entry may have revealed a later lease than the one it asked about.
func (r *localReplica) askVoters() {
	r.inquire()
	in := &r.takeover.inquiry
	for _, member := range r.state.Desc.Replicas {
		// A holder's node that cannot speak for it answers as any other voter does.
		asked := member.Node != in.About.Node || !r.proved(member)
		if member.Votes() && member.ID != r.self && asked && in.Due(member.ID) == clock.Never {
			r.Send(&consensus.Message{Range: in.Range, Kind: consensus.Question, From: r.self, To: member.ID, Term: in.Term, Haste: consensus.Urgent, About: in.About})
		}
	}
}

// receiveTakeover takes the part of any message that concerns a takeover.
func (r *localReplica) receiveTakeover(m *consensus.Message) {
	switch q := (vouch.Question{Range: m.Range, Term: m.Term, About: m.About}); {
	case m.Kind == consensus.Answer:
		q.Asker = r.self
		r.hearAnswer(q, m.From, r.store.now.Mono.Add(m.Wait))
	case m.Kind == consensus.Doubt:
		r.doubt()
	case m.About != vouch.Subject{}:
		q.Asker = m.From
		r.takeQuestion(q)
	}
}

// takeQuestion stops vouching for q's subject in this range, and says when that takes effect.
func (r *localReplica) takeQuestion(q vouch.Question) {
	s := r.store
	if q.About == (vouch.Subject{Node: s.cfg.Node, Process: s.cfg.Process}) {
		return // A holder counts itself, so it answers only by leaving its term.
	}
	// An earlier process of ours may have promised anything to anyone just before we started.
	due := s.self.startedAt.Add(vouch.MaxLength)
	if l := s.links.find(q.About.Node); l != nil {
		until, named := l.heartbeats.Ask(q, s.now.Mono)
		due, l.out.prompt = max(due, until), l.out.prompt || named
	}
	r.answer(q, due)
}

// answer tells the asker that from the time due, q's subject counts none of this node's
// promises. The asker times the wait from when the answer arrives, which is never too soon.
func (r *localReplica) answer(q vouch.Question, due clock.Mono) {
	if q.Asker == r.self {
		r.hearAnswer(q, r.self, due)
		return
	}
	r.Send(&consensus.Message{
		Range: q.Range, Kind: consensus.Answer, From: r.self, To: q.Asker, Term: q.Term, Haste: consensus.Urgent,
		About: q.About, Wait: max(due.Sub(r.store.now.Mono), 0),
	})
}

func (r *localReplica) hearAnswer(q vouch.Question, voter ranges.ReplicaID, due clock.Mono) {
	if r.takeover.inquiry.Hear(q, voter, due) && r.tenure != nil && r.tenure.phase <= keeper.Vacant {
		r.poke()
	}
}

// hearName stops the replica from counting node's promises in any term below the given one.
func (r *localReplica) hearName(node ranges.NodeID, term uint64) {
	present := r.group.Standing().Term
	if term <= present || slices.ContainsFunc(r.takeover.names, func(n naming) bool { return n.node == node && n.term >= term }) {
		return
	}
	superseded := func(n naming) bool { return n.node == node || n.term <= present }
	r.takeover.names = append(slices.DeleteFunc(r.takeover.names, superseded), naming{node, term})
	r.recount()
}

// namedBy reports whether node has excepted the range, in the present term, from its promises.
func (r *localReplica) namedBy(node ranges.NodeID) bool {
	return slices.ContainsFunc(r.takeover.names, func(n naming) bool { return n.node == node && n.term > r.group.Standing().Term })
}

// doubtLeader follows a pre-vote that this replica refuses for its leader's sake. That leader
// may have lost its majority, and the candidate may be unable to tell it so.
func (r *localReplica) doubtLeader() {
	if r.tenure != nil {
		r.doubt()
	} else {
		r.notify(r.group.Standing().Leader, consensus.Doubt)
	}
}

func (r *localReplica) doubt() {
	if r.tenure != nil {
		r.takeover.doubtedAt = r.store.now.Mono
		r.poke()
	}
}
