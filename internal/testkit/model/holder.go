package model

import "slices"

// holder is n1.
type holder struct {
	phase phase
	// released means that it has proposed a release, which has not applied.
	released bool
	// shape is as it has applied it. keepsLeft means that it has given up the right half.
	shape     shape
	keepsLeft bool
	// log has the entries that it has proposed and not applied.
	log                 [2]kind
	proposed, committed uint8
	// superseded means that a rival has won a later term, which n1 may not know.
	superseded bool
}

type phase uint8

const (
	following phase = iota
	// A vacant leader may acquire. One that is moving its lease may give that up and
	// acquire at any time, so it is vacant too.
	vacant
	acquiring
	holding
)

// holderServes reports whether n1 would answer a read in each half of the keys.
func (m *Model) holderServes(s *state) (left, right bool) {
	h := &s.holder
	if h.phase != holding {
		return false, false
	}
	voters := h.shape.voters
	if voters == jointVoters && !m.keeps(StreaksOfEachHalf) {
		voters = oldVoters
	}
	left = m.tally(s, true, (*peer).counts).carries(voters, m.keeps(MajorityOfStreaks))
	return left, left && !h.keepsLeft && !h.shape.split
}

func (m *Model) holderSteps(s state, visit visitor) {
	h := &s.holder
	switch {
	case h.phase == following:
		if !s.rival.holds {
			visit(step{"n1", "wins an election"}, m.electHolder(s))
		}
		if m.Restarts {
			visit(step{"n1", "restarts"}, endStreaks(s))
		}
		return
	case h.phase == vacant && h.proposed == 0:
		m.propose(s, acquisition, visit)
	case h.phase == vacant && h.released && !m.keeps(AcquireAfterAbort):
		next := s
		next.holder.phase = holding
		visit(step{"n1", "gives up the move, and serves again"}, next)
	case h.phase == holding && h.proposed < m.InFlight:
		m.proposals(s, visit)
	}
	if h.mayCommit() > 0 {
		next := s
		m.apply(&next)
		visit(step{"n1", applies[h.log[0]]}, next)
	}
	m.departures(s, visit)
}

// electHolder leaves a campaign standing, since that may be for a still later term.
func (m *Model) electHolder(s state) state {
	if s.rival.leads {
		m.endCampaign(&s)
	}
	s.holder.phase = vacant
	return s
}

func (m *Model) proposals(s state, visit visitor) {
	h := &s.holder
	m.propose(s, renewal, visit)
	if m.Writes {
		m.propose(s, write, visit)
	}
	if m.Moves {
		m.propose(s, release, visit)
	}
	planned := h.shape
	for _, k := range h.log {
		planned.apply(k)
	}
	if planned != h.shape && m.keeps(OneStepAtATime) {
		return
	}
	if m.Split && !planned.split && planned.voters != jointVoters {
		m.propose(s, split, visit)
	}
	if m.Replace != Nobody && planned.voters == oldVoters || m.Replace == APeer && planned.voters == jointVoters {
		m.propose(s, voterChange, visit)
	}
}

func (m *Model) propose(s state, k kind, visit visitor) {
	h := &s.holder
	switch {
	case k == acquisition:
		h.phase = acquiring
	case k == release && m.keeps(StopBeforeRelease):
		h.phase, h.released = vacant, true
	case k == split && m.keeps(StopRightHalf):
		h.keepsLeft = true
	}
	h.log[h.proposed] = k
	h.proposed++
	for i := range s.peers {
		if p := &s.peers[i]; p.known && !p.counted {
			if p.counted = !m.keeps(CountOnceApplied); !p.counted && p.provenBy == 0 && !h.superseded {
				p.provenBy = h.proposed
			}
		}
	}
	visit(step{"n1", proposes[k]}, s)
}

// apply has n1 learn that its first unapplied entry has committed.
func (m *Model) apply(s *state) {
	m.commitThrough(s, 1)
	h := &s.holder
	k := h.log[0]
	h.log = [2]kind{h.log[1]}
	countDown(&s.rival.has)
	h.proposed, h.committed = h.proposed-1, h.committed-1
	h.shape.apply(k)
	switch {
	case k == acquisition:
		h.phase = holding
	case k == release:
		h.phase, h.released = vacant, false
	case k == split:
		h.keepsLeft = false
	case k == write && s.rival.lacks == committedWrite:
		s.rival.lacks = acknowledgedWrite
	}
	for i := range s.peers {
		p := &s.peers[i]
		p.counted = p.counted || p.provenBy == 1 || p.known && !m.keeps(ProposeAfterLearning)
		countDown(&p.provenBy)
	}
}

// departures are the ways in which n1 stops leading, other than by a release.
func (m *Model) departures(s state, visit visitor) {
	h := &s.holder
	for kept := h.committed; kept <= h.mayCommit(); kept++ {
		next := m.follow(s, kept)
		visit(step{"n1", "steps down, and says that it has resigned"}, next)
		if h.superseded {
			visit(step{"n1", "replies to a message from the rival's term"}, next)
		}
		if m.Restarts {
			visit(step{"n1", "restarts"}, endStreaks(next))
		}
	}

	yielded := s
	yielded.yield()
	if !m.keeps(StopBeforeResigning) {
		visit(step{"n1", "says that it has resigned, and goes on leading"}, yielded)
	}
	if !m.keeps(EndWithTerm) && h.superseded {
		visit(step{"n1", "replies to a message from the rival's term, and keeps its lease"}, yielded)
	}
	if !m.keeps(EndWithProcess) && m.Restarts && h.phase == holding && h.proposed == 0 {
		next := endStreaks(s)
		next.lease.ofEarlierProcess = true
		visit(step{"n1", "restarts, and takes up its term and its lease again"}, next)
	}
}

// follow ends n1's term. The first kept of its unapplied entries turn out to commit.
func (m *Model) follow(s state, kept uint8) state {
	for range kept {
		m.apply(&s)
	}
	s.holder, s.rival.has = holder{shape: s.holder.shape}, 0
	s.yield()
	for i := range s.peers {
		p := &s.peers[i]
		p.counted, p.provenBy, p.formerUntil = false, 0, deadline{}
	}
	return s
}

func (s *state) yield() {
	for _, l := range []*lease{&s.lease, &s.rival.seen} {
		if l.held {
			*l = lease{held: true, yielded: true}
		}
	}
}

// endStreaks follows a restart of n1. No peer has supported its new process.
func endStreaks(s state) state {
	for i, p := range s.peers {
		s.peers[i] = peer{role: p.role, supports: p.supports, denied: p.denied}
	}
	return s
}

// splitAt returns how many entries must commit for n1's proposed split to, or zero.
func (h *holder) splitAt() uint8 {
	return uint8(1 + slices.Index(h.log[:h.mayCommit()], split))
}
