package model

// rival is whichever peer leads after n1. Its own answer is that peer's.
type rival struct {
	// stands means that it is a candidate, whose log has the first has of n1's unapplied entries.
	stands, leads bool
	has           uint8
	// holds and holdsRight mean that it has acquired the range, and the right half
	// that a split made.
	holds, holdsRight bool
	// seen is the lease that it has applied, and behind means that another has committed since.
	// OwnTermFirst makes it catch up before it looks, so they are kept only without that.
	seen   lease
	behind bool
	// lacks is what its engine has yet to be given.
	lacks lack
}

type lack uint8

const (
	noWrite lack = iota
	committedWrite
	acknowledgedWrite
)

func (m *Model) rivalServes(s *state) bool {
	return (s.rival.holds || s.rival.holdsRight) && (s.rival.lacks == noWrite || !m.keeps(DataFirst))
}

// asking reports whether an answer that is given now could be of use.
func (m *Model) asking(s *state) bool {
	r := &s.rival
	contested := s.lease.held && !s.lease.yielded || r.has > s.holder.committed
	return !r.holds && ((r.stands || r.leads) && contested || !m.keeps(AskOnceStanding))
}

// endCampaign follows the end of the rival's term.
func (m *Model) endCampaign(s *state) {
	s.rival.stands, s.rival.leads, s.rival.has = false, false, 0
	if m.keeps(AnswerInItsTerm) {
		s.forgetAnswers()
	}
}

// forgetAnswers also drops the names, which could only stop n1 from serving.
func (s *state) forgetAnswers() {
	for i := range s.peers {
		p := &s.peers[i]
		p.denied, p.naming = false, false
	}
}

func (m *Model) rivalSteps(s state, visit visitor) {
	r, h := &s.rival, &s.holder
	if r.lacks != noWrite {
		next := s
		next.rival.lacks = noWrite
		visit(step{"rival", "gets the committed writes into its engine"}, next)
	}
	if !r.holdsRight && (s.shape.split || h.splitAt() > 0) {
		next := s
		m.commitThrough(&next, h.splitAt())
		next.rival.holdsRight = true
		visit(step{"rival", "applies the split, and wins and acquires the right half"}, next)
	}
	if r.holds {
		return
	}
	if r.behind {
		next := s
		next.rival.seen, next.rival.behind = s.lease, false
		visit(step{"rival", "applies what has committed"}, next)
	}
	switch {
	case r.stands:
		m.electRival(s, visit)
		m.endCampaign(&s)
		visit(step{"rival", "loses the election"}, s)
		return
	case !r.leads:
		for has := h.committed; has <= h.mayCommit(); has++ {
			r.stands, r.has = true, has
			if m.Questions {
				visit(step{"rival", stands[has]}, s)
			} else {
				m.electRival(s, visit)
			}
		}
		return
	}
	// With no other leader, delaying the acquisition's commit would only help n1's
	// lease to end first. So it is proposed, committed and applied in one step.
	if why := m.takeover(&s); why != "" && (!r.behind || !m.keeps(ExactSwap)) {
		s.lease, s.rival = lease{}, rival{leads: true, holds: true, holdsRight: r.holdsRight, lacks: r.lacks}
		for i := range s.peers {
			s.peers[i].denied = false
		}
		visit(step{"rival", why}, s)
	}
}

var (
	stands = [...]string{"stands for election", "stands, with n1's next entry in its log", "stands, with n1's next two entries in its log"}
	wins   = [...]string{"wins an election", "wins an election, with n1's next entry in its log", "wins an election, with n1's next two entries in its log"}
)

// electRival settles the fate of n1's unapplied entries: those that the rival has commit.
func (m *Model) electRival(s state, visit visitor) {
	h, kept := &s.holder, s.rival.has
	m.commitThrough(&s, kept)
	s.rival.stands, s.rival.has, s.rival.leads, h.superseded = false, 0, true, h.phase != following
	for i := range s.peers {
		if p := &s.peers[i]; p.provenBy > kept {
			p.provenBy = 0
		}
	}
	visit(step{"rival", wins[kept]}, s)
}

const (
	tookReleased  = "acquires the lease, which nobody holds"
	tookYielded   = "acquires the lease, on n1's word that it has given it up"
	tookOnAnswers = "acquires the lease, on the answers"
)

// takeover says why the rival may acquire, or is empty.
func (m *Model) takeover(s *state) string {
	seen, voters := s.lease, s.shape.voters
	if !m.keeps(OwnTermFirst) {
		seen = s.rival.seen
	}
	if voters == jointVoters && !m.keeps(AnswersOfEachHalf) {
		voters = newVoters
	}
	switch {
	case !seen.held:
		return tookReleased
	case seen.yielded:
		return tookYielded
	case m.tally(s, !m.keeps(HolderNeverDenies), func(p *peer) bool { return p.denied }).carries(voters, m.keeps(MajorityOfAnswers)):
		return tookOnAnswers
	}
	return ""
}
