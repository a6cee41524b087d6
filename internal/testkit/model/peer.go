package model

// peer is one of the other nodes, with what n1 and the rival know of it.
type peer struct {
	role role
	// supports is for how many more ticks its promises to n1 run.
	supports uint8
	// unbroken means that its next heartbeat may continue its latest streak.
	unbroken bool
	// repeatsID means that its next streak will have the ID of its latest.
	repeatsID bool

	// known means that n1 has learned of its latest streak. provenBy is the place in
	// n1's log of the first entry proposed since, and counted means that it has applied.
	known, counted bool
	provenBy       uint8
	// until is when n1 stops counting that streak, and formerUntil an earlier one.
	until, formerUntil deadline

	// denied means that the rival has its answer, and that it is due.
	denied bool
	// naming means that the rest of its streak names the range.
	naming bool
}

// counts reports whether n1 is sure that the peer supports it.
func (p *peer) counts() bool { return p.counted && p.until.ahead() || p.formerUntil.ahead() }

// tidy forgets a streak that n1 can never count again, which merges many states.
func (m *Model) tidy(p *peer) {
	if !p.unbroken && !p.until.ahead() && m.keeps(CountFromSend|StreakNamesProcess) {
		p.known, p.counted, p.provenBy = false, false, 0
	}
}

func (m *Model) peerSteps(s state, i int, visit visitor) {
	p := s.peers[i]
	become := func(does string, next peer) {
		m.tidy(&next)
		if next != p {
			s.peers[i] = next
			visit(step{peerNames[i], does}, s)
		}
	}

	// A heartbeat that spent longer on its way gives n1 less for the same support.
	fresh := m.promised()
	m.heartbeat(p, period, fresh, become)
	// One may be handled a tick after its older half arrived, and that may be the
	// tick that n1's clocks lost.
	if s.clocks.drifted || !m.keeps(SameFrame) {
		m.heartbeat(p, period-1, fresh, become)
	} else {
		m.heartbeat(p, period-1, m.age(fresh, s.clocks), become)
	}
	if p.known && !m.keeps(CountFromSend) {
		next := p
		next.until = fresh
		become("has an old promise reach n1, which times it from now", next)
	}

	if m.asking(&s) {
		m.answer(p, s.lease.ofEarlierProcess, become)
	}
	if m.Restarts {
		next := p
		next.naming = false
		next.unbroken, next.repeatsID, next.supports = false, p.known && !m.keeps(StreakNamesProcess), period
		if !m.keeps(SupportAfterStart) {
			next.supports = 0
		}
		become("restarts", next)
	}
}

// answer has p take the rival's question, in the step in which its answer comes due. Taking
// it any sooner would only put the name in more promises, and so give n1 less.
func (m *Model) answer(p peer, earlierProcess bool, become func(string, peer)) {
	if p.denied {
		return
	}
	p.denied = true
	if earlierProcess {
		become("answers that it does not support n1's earlier process", p)
		return
	}
	ended, named := p, p
	ended.unbroken = p.unbroken && !m.keeps(LapseEndsStreak)
	named.naming, named.supports = m.keeps(NameLaterPromises), 0
	if p.supports == 0 {
		become("answers, and its streak is over", ended)
	}
	switch {
	case !p.unbroken || !m.Questions:
	case p.supports == 0 || !m.keeps(WaitForEarlierPromises):
		become("answers, and names the range in the rest of its streak", named)
	default:
		if m.keeps(ForgetBeforeReceipt) {
			named.until, named.formerUntil = deadline{}, deadline{}
		}
		become("names the range, and answers on n1's receipt", named)
	}
}

// heartbeat has p support n1 for some ticks, and n1 hear that it may count on that until a deadline.
func (m *Model) heartbeat(p peer, ticks uint8, until deadline, become func(string, peer)) {
	lapsed := p.supports == 0
	p.supports = max(p.supports, ticks)
	begins, continues := "begins a streak", "continues its streak"
	if ticks < period {
		begins, continues = "begins a streak, from a heartbeat that arrived a tick ago", "continues its streak, from a heartbeat that arrived a tick ago"
	}
	// A peer whose own clock was paused has not seen a lapse, unless it has answered. A promise
	// that names the range gives n1 nothing, and is left out.
	if p.unbroken && !p.naming || p.repeatsID {
		next := p
		next.unbroken, next.repeatsID, next.until = true, false, p.until.orLater(until)
		if p.repeatsID {
			continues = "begins a streak, with the ID of one from before its restart"
		}
		become(continues, next)
	}
	if !p.unbroken || lapsed {
		next := peer{role: p.role, supports: p.supports, denied: p.denied, unbroken: true, known: true, until: until, formerUntil: p.formerUntil}
		if p.counted {
			next.formerUntil = p.formerUntil.orLater(p.until)
		}
		become(begins, next)
	}
}
