package fencemodel

import "slices"

// given is a voter's promises to one holder.
type given struct {
	// until is on the voter's clock. The rest are on the holder's.
	until, sent, length, theirUntil int
}

// inquiry gathers the answers about one holder.
type inquiry struct {
	tenure
	due     [nodes]int
	stopped bool
}

func (n *node) serving() bool {
	if !n.leads || n.acquired == 0 || n.stored < n.acquired || n.lease != (tenure{n.id, n.term}) || n.yielded && n.w.flaw != ServesAfterWord {
		return false
	}
	supporters := n.self()
	for id, until := range n.supported {
		if n.w.now < until {
			supporters |= 1 << id
		}
	}
	return n.voters().reached(supporters, 3) && !n.fenced
}

func (n *node) givePromise(m *message) {
	if heard := &n.heard[m.from]; m.sent > heard.sent {
		heard.sent, heard.arrived = m.sent, n.w.now
	}
	g, length := &n.given[m.from], shortPromise
	if m.term < n.named[m.from] || m.sent <= g.sent {
		return
	}
	if n.w.chance(n.w.odds.longPromise) {
		length = longPromise
	}
	*g = given{max(g.until, n.w.now+length), m.sent, length, max(g.theirUntil, m.sent+length)}
	n.send(m.from, message{kind: promise, about: tenure{m.from, m.term}, sent: m.sent, length: length})
}

// inquire starts to gather answers about the applied lease's holder.
func (n *node) inquire() {
	n.inquiry = inquiry{tenure: n.lease, stopped: n.lease.term == 0 || n.lease.node == n.id}
	for id := range n.inquiry.due {
		n.inquiry.due[id] = never
	}
}

// inheritFence follows an election.
func (n *node) inheritFence() {
	n.fenced = n.w.flaw != NotInherited && n.w.flaw != AnswersHeld && slices.ContainsFunc(n.log[n.commit+1:], func(e entry) bool { return e.early })
}

// acquire logs the leader's acquisition, unless it must first commit what it has inherited.
func (n *node) acquire() {
	w, seen := n.w, n.lease
	for _, e := range n.log[n.commit+1:] {
		switch {
		case e.kind == acquire && w.flaw == OverAcquisition:
			seen = e.after(seen)
		case e.kind == acquire, e.kind == reconfigure, e.kind == split:
			return
		}
	}
	// A leader of release 0.4 always waits.
	name, early := n.missingName(), !n.free()
	if early && (n.id < w.odds.oldNodes || name.kind == prove && w.flaw != NamesBehindFence) {
		return
	}
	n.propose(entry{kind: acquire, subject: n.id, seen: seen, early: early})
	if n.acquired, n.fenced = len(n.log)-1, n.fenced || early; name.kind == prove {
		n.propose(name)
	}
}

// free reports whether the holder that is asked about has stopped. That stays true once it is.
func (n *node) free() bool {
	in, need, answered := &n.inquiry, 3, set(0)
	if n.w.flaw == TwoAnswers {
		need = 2
	}
	for id, due := range in.due {
		if due <= n.w.now {
			answered |= 1 << id
		}
	}
	in.stopped = in.stopped || n.voters().reached(answered, need)
	return in.stopped
}

func (n *node) ask() {
	if n.w.now < n.asksFrom || n.free() {
		return
	}
	own := n.answer(n.inquiry.tenure, n.term)
	own.from, own.incarnation = n.id, n.incarnation
	n.hearAnswer(&own)
	n.broadcast(message{kind: question, about: n.inquiry.tenure})
}

// answer ends a voter's support for a holder, and says when its earlier promises run out.
func (n *node) answer(about tenure, askersTerm int) message {
	n.named[about.node] = max(n.named[about.node], askersTerm)
	g, forgottenUntil := n.given[about.node], n.startedAt+longPromise
	m := message{kind: answer, about: about, at: position{term: askersTerm}, wait: max(g.until, forgottenUntil) - n.w.now}
	if n.w.now >= forgottenUntil || n.w.flaw == DatedAfterStart {
		if m.sent, m.length = g.sent, g.theirUntil-g.sent; n.w.flaw == OnlyLastPromise {
			m.length = g.length
		}
	}
	return m
}

func (n *node) hearAnswer(m *message) {
	if m.at.term != n.term || m.about != n.inquiry.tenure || !n.proved(m.from, m.incarnation) {
		return
	}
	due := n.w.now + m.wait
	// The holder had sent that heartbeat by the time that it, or a later one, arrived here.
	if heard := n.heard[m.about.node]; m.sent != 0 && heard.sent != 0 && (heard.sent >= m.sent || n.w.flaw == OlderHeartbeat) {
		due = min(due, heard.arrived+m.length)
	}
	n.inquiry.due[m.from] = min(n.inquiry.due[m.from], due)
}

// hearWord notes a holder's own word that it has stopped, or any sign that it has left its term.
func (n *node) hearWord(m *message) {
	if in := &n.inquiry; in.node == m.from && (m.term > in.term || m.kind == word && m.term == in.term) {
		in.stopped = true
	}
}

// serveOn keeps a holder that is handing over in its term, until the target is ready to commit. It reports whether to drop m.
func (n *node) serveOn(m *message) bool {
	if m.kind == ready {
		n.yielded = true
		n.send(m.from, message{kind: word})
		return true
	}
	return !n.w.chance(30) // It gives up in the end.
}

// commitNames has a replica with no leader commit an entry with names that a quorum has, as if it had heard from them all at once.
func (n *node) commitNames() {
	for index := len(n.log) - 1; index > n.commit; index-- {
		e, has := n.log[index], set(0)
		if e.kind != prove || slices.ContainsFunc(n.log[n.commit+1:index], func(e entry) bool { return e.kind == reconfigure }) {
			continue
		}
		for id := range n.w.node {
			if other := &n.w.node[id]; n.proved(id, other.incarnation) && other.term == e.term && other.last().term == e.term && index < len(other.log) {
				has |= 1 << id
			}
		}
		if n.voters().reached(has, 3) {
			n.commitThrough(index)
		}
	}
}
