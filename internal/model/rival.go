package model

// rival is whichever peer leads after n1. Its own answer is that peer's.
type rival struct {
	leads bool
	// holds and holdsRight mean that it has acquired the range, and the right half
	// that a split made.
	holds, holdsRight bool
	// seen is the lease that it has applied, and missed what has committed since.
	// OwnTermFirst makes it catch up before it looks, so they are kept only without that.
	seen   lease
	missed missed
	// lacks is what its engine has yet to be given.
	lacks lack
}

type missed uint8

const (
	nothing missed = iota
	anExtension
	aSequence
)

type lack uint8

const (
	noWrite lack = iota
	committedWrite
	acknowledgedWrite
)

func (m *Model) rivalMisses(s *state, what missed) {
	if !m.keeps(OwnTermFirst) {
		s.rival.missed = max(s.rival.missed, what)
	}
}

func (m *Model) rivalServes(s *state) bool {
	return (s.rival.holds || s.rival.holdsRight) && (s.rival.lacks == noWrite || !m.keeps(DataFirst))
}

// asking reports whether an answer that is given now could be of use.
func (m *Model) asking(s *state) bool {
	return !s.rival.holds && (s.rival.leads && s.lease.held && !s.lease.yielded || !m.keeps(AskAfterWinning))
}

func (s *state) forgetAnswers() {
	for i := range s.peers {
		s.peers[i].denied = false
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
	if r.missed != nothing {
		next := s
		next.rival.seen, next.rival.missed = s.lease, nothing
		visit(step{"rival", "applies what has committed"}, next)
	}
	if !r.leads {
		for kept := h.committed; kept <= h.mayCommit(); kept++ {
			m.electRival(s, kept, visit)
		}
		return
	}
	// With no other leader, delaying the acquisition's commit would only help n1's
	// lease to end first. So it is proposed, committed and applied in one step.
	if why := m.takeover(&s); why != "" && (r.missed == nothing || r.missed == anExtension && !m.keeps(ExactSwap)) {
		s.lease, s.rival = lease{}, rival{leads: true, holds: true, holdsRight: r.holdsRight, lacks: r.lacks}
		s.forgetAnswers()
		visit(step{"rival", why}, s)
	}
}

var wins = [...]string{"wins an election", "wins an election, with n1's next entry in its log", "wins an election, with n1's next two entries in its log"}

// electRival settles the fate of n1's unapplied entries: the first kept commit.
func (m *Model) electRival(s state, kept uint8, visit visitor) {
	h := &s.holder
	m.commitThrough(&s, kept)
	s.rival.leads, h.superseded = true, h.phase != following
	for i := kept; i < h.proposed; i++ {
		h.log[i] = entry{kind: h.log[i].kind}
	}
	for i := range s.peers {
		if p := &s.peers[i]; p.provenBy > kept {
			p.provenBy = 0
		}
	}
	visit(step{"rival", wins[kept]}, s)
}

const (
	tookReleased = "acquires the lease, which nobody holds"
	tookYielded  = "acquires the lease, on n1's word that it has given it up"
	tookLapsed   = "acquires the lease, having waited it out"
	tookEarly    = "acquires the lease early, on the answers"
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
	case seen.wait == 0:
		return tookLapsed
	case s.clocks.wallStopped && !m.keeps(WaitOnMonotonicClock):
		return "acquires the lease, whose expiration is past by its own wall clock"
	case m.tally(s, !m.keeps(HolderNeverDenies), func(p *peer) bool { return p.denied }).carries(voters, m.keeps(MajorityOfAnswers)):
		return tookEarly
	}
	return ""
}
