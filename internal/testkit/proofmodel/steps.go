package proofmodel

// Bounds make the number of states finite. Pauses, crashes with the disk and the marker intact,
// partitions and lost messages are not bounded: each is a process or a link that takes no step.
type Bounds struct {
	// Campaigns is how often some process may stand, and Entries how many all leaders may log.
	Terms, Campaigns, Entries uint8
	// Rollbacks are reboots on a disk of any age, the present included.
	Rollbacks uint8
	// PowerCuts reboot every machine, and harm no disk.
	PowerCuts uint8
	// Change lets a newcomer replace the first voter, through a joint configuration.
	Change bool
	// Copy starts a copy of the first voter's disk, of any age, while the original goes on.
	Copy bool
	// Move goes with Copy. The original is stopped first, and an operator truthfully confirms the
	// copy, which then counts with no name. After that the original may be started again.
	Move bool
	// Confirms is how many machines may reboot on an intact disk, which an operator then confirms.
	Confirms uint8
	// Supplies is how often a process may take entries from another that does not lead.
	Supplies uint8
	// OnlyLosses searches on past mismatched logs, until a committed entry is replaced.
	OnlyLosses bool
}

// A Model is one search.
type Model struct {
	Bounds
	Flaw     Flaw
	verdicts *verdicts
}

// New returns a model of the product's rules, with the given flaw.
func New(bounds Bounds, flaw Flaw) *Model {
	m := &Model{Bounds: bounds, Flaw: flaw}
	m.consultProduct()
	return m
}

// A step says what led to a state. In its text, A and B stand for processes and N for a number.
type step struct {
	text string
	a, b int
	n    uint8
}

type visitor func(world, step)

// spent is the vote of a process that will not repeat it.
const spent = oldVoters | newVoters

func (m *Model) next(w *world, visit visitor) {
	if w.entries == m.Entries && w.leadersAgree() || w.campaigns == m.Campaigns && w.unopposed() {
		return
	}
	settled := func(to world, s step) {
		if to != *w {
			m.settle(&to)
			visit(to, s)
		}
	}
	for i := range w.p {
		if !w.running.has(i) {
			continue
		}
		m.stand(w, i, settled)
		m.propose(w, i, settled)
		for j := range w.p {
			if w.running.has(j) && m.voter(i) != m.voter(j) && !w.refuses(i, j) && !w.refuses(j, i) {
				m.vote(w, i, j, settled)
				m.replicate(w, i, j, settled)
				m.supply(w, i, j, settled)
			}
		}
	}
	m.faults(w, settled)
	m.operate(w, settled)
}

// voter returns the replica that a process speaks for.
func (m *Model) voter(i int) set {
	if m.Copy && i == extra {
		return only(0)
	}
	return only(i)
}

func (m *Model) ballotFor(i int) set {
	if m.Flaw == RepeatVotes {
		return m.voter(i)
	}
	return spent
}

// stand may skip terms, as after campaigns that nobody heard.
func (m *Model) stand(from *world, i int, visit visitor) {
	for term := from.p[i].term + 1; term <= m.Terms && from.campaigns < m.Campaigns && from.entries < m.Entries; term++ {
		w := *from
		p := &w.p[i]
		p.follow(term)
		p.role, p.vote, p.applied = candidate, m.ballotFor(i), p.log.surelyApplied()
		p.votes.add(i, m.counts(&w, p, i) || m.Flaw == CountUnprovedVotes)
		w.campaigns++
		visit(w, step{"A stands in term N", i, 0, term})
	}
}

func (m *Model) vote(from *world, i, j int, visit visitor) {
	if c, v := &from.p[i], &from.p[j]; c.role != candidate || v.term > c.term || c.log.behind(v.log) ||
		v.term == c.term && v.vote != 0 && v.vote != m.voter(i) {
		return
	}
	w := *from
	c, v := &w.p[i], &w.p[j]
	v.follow(c.term)
	v.vote = m.ballotFor(i)
	c.votes.add(j, m.counts(&w, c, j) || m.Flaw == CountUnprovedVotes)
	visit(w, step{"A votes for B", j, i, 0})
}

func (m *Model) propose(from *world, i int, visit visitor) {
	l := &from.p[i]
	if l.role != leader || from.entries == m.Entries {
		return
	}
	logs := func(e entry, text string) {
		w := *from
		p := &w.p[i]
		p.acks[p.log.length].add(i, false) // settle weighs it.
		p.log.entries[p.log.length] = e
		p.log.length++
		w.entries++
		visit(w, step{text, i, 0, p.log.length})
	}
	e := entry{term: l.term, author: from.wins[l.term]}
	for j := range from.p {
		if (from.running & from.rebooted &^ l.log.names()).has(j) {
			e.names |= only(j)
		}
	}
	logs(e, "A logs entry N")
	if m.Copy && e.names.has(extra) {
		e.names &^= only(extra)
		logs(e, "A logs entry N, and has not heard of the copy")
	}
	if m.Change && l.applied == l.log.stage() && l.applied != after {
		e.enters = l.applied + 1
		logs(e, "A logs entry N, which changes the voters")
	}
}

func (m *Model) replicate(from *world, i, j int, visit visitor) {
	if from.p[i].role != leader || from.p[j].term > from.p[i].term {
		return
	}
	for n := uint8(1); n <= from.p[i].log.length; n++ {
		w := *from
		l, f := &w.p[i], &w.p[j]
		if f.follow(l.term); f.log.shared(l.log) < n {
			f.log = l.log.prefix(n)
		}
		for k := range n {
			if l.acks[k] != (tally{}) {
				l.acks[k].add(j, m.counts(&w, l, j) || m.Flaw == CountUnprovedAcks)
			}
		}
		visit(w, step{"A takes B's log up to entry N", j, i, n})
	}
}

// supply gives process j any part of a more recent log, which it acknowledges to nobody.
func (m *Model) supply(from *world, i, j int, visit visitor) {
	source := &from.p[i].log
	if from.supplies == m.Supplies || from.p[j].role == leader || !from.p[j].log.behind(*source) {
		return
	}
	for n := source.shared(from.p[j].log) + 1; n <= source.length; n++ {
		w := *from
		w.supplies++
		w.p[j].follow(source.lastTerm())
		w.p[j].log = source.prefix(n)
		visit(w, step{"A fetches B's log up to entry N", j, i, n})
	}
}

// settle does all that follows from a step with no further message.
func (m *Model) settle(w *world) {
	for i := range w.p {
		p := &w.p[i]
		if p.log.lastTerm() == p.term {
			p.vote = 0 // Any candidate of this term is behind it.
		}
		if p.role == candidate && w.entries == m.Entries {
			p.follow(p.term) // It could log nothing.
		}
		if p.role == candidate && m.quorum(p, p.votes) {
			p.role, p.votes = leader, tally{}
			w.wins[p.term]++
		}
		for p.role == leader && m.commit(w, i) {
			// The commit may have proved the leader itself.
		}
	}
}

// commit weighs the leader's own acknowledgements afresh, and reports whether any entry then commits.
func (m *Model) commit(w *world, i int) bool {
	p := &w.p[i]
	counts := m.counts(w, p, i) || m.Flaw == CountUnprovedAcks
	for n := p.log.length; n > 0 && p.acks[n-1] != (tally{}); n-- {
		if p.acks[n-1].add(i, counts); m.quorum(p, p.acks[n-1]) {
			clear(p.acks[:n])
			w.lost = w.lost || !w.committed.extend(p.log.prefix(n))
			return true
		}
	}
	return false
}

// boot erases the names of the process's last incarnation, which can prove nothing any more.
func (w *world) boot(i int, d disk) {
	w.p[i] = process{disk: d}
	w.running |= only(i)
	w.rebooted |= only(i)
	w.confirmed &^= only(i)
	w.eachName(func(names *set) { *names &^= only(i) })
}

// faults also has a candidate or a leader apply a committed change of voters, at any time.
func (m *Model) faults(from *world, visit visitor) {
	for i := range from.p {
		p := &from.p[i]
		if !from.running.has(i) {
			continue
		}
		if p.role != follower && p.applied < p.log.prefix(p.log.shared(from.committed)).stage() {
			w := *from
			w.p[i].applied++
			visit(w, step{"A applies a change of voters", i, 0, 0})
		}
		if m.Copy && m.voter(i) == only(0) {
			continue
		}
		if from.rollbacks < m.Rollbacks {
			p.eachPast(func(d disk) {
				w := *from
				w.rollbacks++
				w.boot(i, d)
				visit(w, step{"A reboots on a snapshot with N entries", i, 0, d.log.length})
			})
		}
	}
	if from.powerCuts < m.PowerCuts {
		w := *from
		w.powerCuts++
		for i := range w.p {
			if w.running.has(i) {
				w.boot(i, w.p[i].disk)
			}
		}
		visit(w, step{text: "every machine reboots"})
	}
	if m.Copy && !m.Move && !from.running.has(extra) {
		from.p[0].eachPast(func(d disk) {
			w := *from
			w.boot(extra, d)
			visit(w, step{"A starts on a copy of B's disk with N entries", extra, 0, d.log.length})
		})
	}
}

// eachPast visits every prefix of the log. Each has the lowest term that it can, and no vote,
// since a disk that remembers more can only do less.
func (d disk) eachPast(visit func(disk)) {
	for n := range d.log.length + 1 {
		l := d.log.prefix(n)
		visit(disk{term: l.lastTerm(), log: l})
	}
}
