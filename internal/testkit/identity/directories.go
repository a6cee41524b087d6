package identity

import (
	"fmt"
	"math/bits"
	"strconv"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const maxNodes, maxStarts = 4, 4

// Directories is a cluster some of whose data directories are copied. Any directory may
// start, write and meet any other, in any order, and newcomers may claim any address.
type Directories struct {
	Nodes int
	// Copied is how many nodes are copied, all at one instant. Only those write.
	Copied int
	// Writes and Restarts bound all directories together.
	Writes, Restarts uint8
	// Staging keeps copies and originals apart until each original has seen each other
	// write since the copy. From then on the copies must be strangers to them.
	Staging bool
	// Commits has originals write, and meet each other, only to commit an entry on a majority.
	// A follower's write is then seen by its leader alone.
	Commits bool
	// Brief makes a model small enough for a test: a copy writes once, only node 0 restarts,
	// and one entry is committed.
	Brief     bool
	Newcomers bool
	Without   Rule
}

// writeSet has a bit for each write that any directory makes.
type writeSet uint8

type point struct{ process, position uint8 }

type directory struct {
	exists, running, barred bool
	// unproved is set in a copy until it may take part. heard and witnessed have a bit
	// for each peer that has accepted this process, and that has seen it write.
	unproved         bool
	heard, witnessed uint8
	// reliable has those of heard that were not unproved copies themselves.
	reliable uint8

	history [maxStarts]point
	writes  writeSet
	saw     [maxNodes]point
}

// machines has node n's original directory at n, and its copy at maxNodes+n.
type machines struct {
	dirs                        [2 * maxNodes]directory
	processes, writes, restarts uint8
	// succeeded has the nodes whose place a newcomer has taken.
	succeeded [maxNodes]bool
	// counted has each node's writes that some original peer has relied on, and shared
	// those that were made before the copy.
	counted [maxNodes]writeSet
	shared  writeSet
}

func name(d int) string {
	return []string{"node ", "the copy of node "}[d/maxNodes] + strconv.Itoa(d%maxNodes)
}

func (d *directory) position() uint8 { return uint8(bits.OnesCount8(uint8(d.writes))) }

func (d *directory) starts() (h health.History) {
	for _, s := range d.history {
		if s.process != 0 {
			h = append(h, health.Start{Process: ranges.ProcessID(s.process), Position: ranges.LogPosition(s.position)})
		}
	}
	return h
}

func (d *directory) current() health.Start {
	starts := d.starts()
	return starts[len(starts)-1]
}

func (d *directory) party(peer int) health.Party {
	saw := d.saw[peer%maxNodes]
	return health.Party{History: d.starts(), Saw: ranges.HighWater{Process: ranges.ProcessID(saw.process), Position: ranges.LogPosition(saw.position)}}
}

func (s *machines) start(d *directory) {
	s.processes++
	for i, start := range d.starts().With(health.Start{Process: ranges.ProcessID(s.processes), Position: ranges.LogPosition(d.position())}) {
		d.history[i] = point{uint8(start.Process), uint8(start.Position)}
	}
	d.running, d.heard, d.witnessed, d.reliable = true, 0, 0, 0
}

func (m Directories) keeps(r Rule) bool { return m.Without&r == 0 }

// Check searches every order of events.
func (m Directories) Check() Result {
	var s machines
	for n := range m.Nodes {
		s.dirs[n].exists = true
		s.start(&s.dirs[n])
	}
	return search(s, m.moves)
}

func (m Directories) moves(s machines) (moves []move[machines]) {
	try := func(does string, step func(*machines) (wrong string)) {
		next := s
		if wrong := step(&next); wrong != "" || next != s {
			moves = append(moves, move[machines]{does, wrong, next})
		}
	}
	if !s.dirs[maxNodes].exists && m.Copied > 0 {
		try("the copy is made and started", m.copy)
	}
	for d, dir := range s.dirs {
		if !dir.exists || dir.barred {
			continue
		}
		if d%maxNodes < m.Copied && s.restarts < m.Restarts && (!m.Brief || d == 0) {
			try(name(d)+" restarts", func(s *machines) string {
				s.restarts++
				s.start(&s.dirs[d])
				return ""
			})
		}
		if m.Newcomers && d == 0 {
			m.newcomers(&s, try)
		}
		if !dir.running {
			continue
		}
		switch {
		case m.Commits && d < maxNodes:
			m.commits(&s, d, try)
		case m.Brief && d >= maxNodes && m.hasWritten(&s, d):
		case d%maxNodes < m.Copied && s.writes < m.Writes && (!dir.unproved || m.mayClaim(&dir, d)):
			try(name(d)+" writes", func(s *machines) string {
				s.write(d)
				return ""
			})
		}
		for other, peer := range s.dirs[:d] {
			apart := m.Staging && other/maxNodes != d/maxNodes && !m.wentOn(&s)
			apart = apart || m.Commits && d < maxNodes
			if peer.running && !peer.barred && other%maxNodes != d%maxNodes && !apart {
				try(name(d)+" meets "+name(other), func(s *machines) string { return m.meet(s, d, other) })
			}
		}
	}
	return moves
}

func (s *machines) write(d int) {
	s.dirs[d].writes |= 1 << s.writes
	s.writes++
}

// commits has an original lead each majority of originals that would heed it. Its append shows
// that it has written, and each follower writes before it acknowledges.
func (m Directories) commits(s *machines, leader int, try func(string, func(*machines) string)) {
	if m.Brief && s.counted != [maxNodes]writeSet{} {
		return
	}
	for set := range uint8(1 << m.Nodes) {
		writes := uint8(bits.OnesCount8(set & (1<<m.Copied - 1)))
		if set&(1<<leader) == 0 || bits.OnesCount8(set) != m.Nodes/2+1 || s.writes+writes > m.Writes {
			continue
		}
		var followers []int
		for n := range m.Nodes {
			p, q := s.dirs[leader].party(n), s.dirs[n].party(leader)
			if n != leader && set&(1<<n) != 0 && !s.dirs[n].barred && p.Trusts(q) && q.Trusts(p) {
				followers = append(followers, n)
			}
		}
		if len(followers) < m.Nodes/2 {
			continue
		}
		try(fmt.Sprint(name(leader), " commits an entry with nodes ", followers), func(s *machines) (wrong string) {
			for _, n := range append([]int{leader}, followers...) {
				if n < m.Copied {
					s.write(n)
					s.counted[n] |= s.dirs[n].writes
				}
				if n != leader {
					wrong += m.meet(s, leader, n)
				}
			}
			return wrong
		})
	}
}

// mayClaim reports whether an unproved copy may write, so that its peers witness it. Staging
// stands for copies that an operator has declared moved.
func (m Directories) mayClaim(dir *directory, d int) bool {
	outnumbered := 2*bits.OnesCount8(dir.reliable) >= m.Nodes
	return !m.keeps(HearEveryPeer) || dir.heard == m.peers(d) && (!m.keeps(NoMajorityOfCopies) || m.Staging || outnumbered)
}

func (m Directories) peers(d int) uint8 { return (1<<m.Nodes - 1) &^ (1 << (d % maxNodes)) }

func (m Directories) copy(s *machines) string {
	s.shared = 1<<s.writes - 1
	for n := range m.Copied {
		copied := &s.dirs[maxNodes+n]
		*copied = s.dirs[n]
		copied.unproved = true
		s.start(copied)
	}
	return ""
}

// wentOn reports whether every original has been seen to write since the copy.
func (m Directories) wentOn(s *machines) bool {
	for _, counted := range s.counted[:m.Nodes] {
		if counted&^s.shared == 0 {
			return false
		}
	}
	return true
}

// newcomers stops node 0, or has an empty directory ask for its address.
func (m Directories) newcomers(s *machines, try func(string, func(*machines) string)) {
	try("node 0 stops", func(s *machines) string {
		s.dirs[0].running = false
		return ""
	})
	if !s.dirs[0].running || !m.keeps(CallBack) {
		try("an empty directory is admitted at node 0's address", func(s *machines) string {
			if s.succeeded[0] = true; s.dirs[0].running {
				return "a node that answers at its address loses its place"
			}
			return ""
		})
	}
	if s.dirs[0].running && s.succeeded[0] {
		try("node 0 reads that it was succeeded", func(s *machines) string {
			if s.succeeded[0] = false; m.keeps(SuccessionBarsNothing) {
				return ""
			}
			return m.bar(s, 0)
		})
	}
}

// judge returns whether judge trusts other, and whether it proves other old.
func (m Directories) judge(s *machines, judge, other int) (trusts, provesOld bool) {
	p, q := s.dirs[judge].party(other), s.dirs[other].party(judge)
	switch start := s.dirs[other].current(); {
	case !m.keeps(CompareHistories):
		old := health.RolledBack(start.Process, start.Position, p.Saw)
		own := s.dirs[judge].current()
		return !old, old && !health.RolledBack(own.Process, own.Position, q.Saw)
	case !m.keeps(TrustTheAccuser):
		return p.Trusts(q), !p.Trusts(q)
	}
	return p.Trusts(q), p.ProvesOld(q)
}

func (m Directories) meet(s *machines, a, b int) (wrong string) {
	aTrusts, bOld := m.judge(s, a, b)
	bTrusts, aOld := m.judge(s, b, a)
	if aOld {
		wrong += m.bar(s, a)
	}
	if bOld {
		wrong += m.bar(s, b)
	}
	if !aTrusts || !bTrusts {
		return wrong
	}
	if m.Staging && a/maxNodes != b/maxNodes {
		return "a staging copy talks to production as its member"
	}
	return m.hear(s, a, b) + m.hear(s, b, a)
}

// bar has a directory give way, which is right only if its twin has written more.
func (m Directories) bar(s *machines, d int) (wrong string) {
	dir, twin := &s.dirs[d], &s.dirs[(d+maxNodes)%len(s.dirs)]
	*dir = directory{exists: true, barred: true, writes: dir.writes}
	switch {
	case m.Staging && d < maxNodes:
		return "staging evicts a node of production"
	case twin.writes&^dir.writes == 0:
		return "a directory gives way that has all that its node ever wrote"
	case d < maxNodes && twin.unproved && twin.heard != m.peers(d) && s.restarts == 0:
		return "an original gives way to a copy that some peer has not accepted"
	}
	return ""
}

// mayVouch reports whether a directory may witness an unproved copy.
func (m Directories) mayVouch(dir *directory, d int) bool {
	return !m.keeps(VouchOnceWitnessed) || !dir.unproved || m.mayClaim(dir, d) && dir.reliable&^dir.witnessed == 0
}

// hasWritten reports whether a directory's running process has. The writes of nodes that
// have no copy tell nothing apart, and are taken for granted.
func (m Directories) hasWritten(s *machines, d int) bool {
	return d%maxNodes >= m.Copied || ranges.LogPosition(s.dirs[d].position()) > s.dirs[d].current().Position
}

// hear has the directory at to take in a frame, and answer it.
func (m Directories) hear(s *machines, to, from int) (wrong string) {
	receiver, sender, node := &s.dirs[to], &s.dirs[from], from%maxNodes
	start := sender.current()
	header := health.Header{Process: start.Process, Started: start.Position, Synced: ranges.LogPosition(sender.position())}
	if !m.keeps(WitnessOnlyWriters) {
		header.Started = 0
	}
	if sender.unproved && !m.mayVouch(receiver, to) {
		header.Synced = header.Started
	}
	saw := health.NextHighWater(receiver.party(from).Saw, &header)
	receiver.saw[node] = point{uint8(saw.Process), uint8(saw.Position)}

	if sender.unproved {
		sender.heard |= 1 << (to % maxNodes)
		// The store goes by each peer's latest header, so both marks are of the same process.
		peer := uint8(1) << (to % maxNodes)
		sender.reliable, sender.witnessed = sender.reliable&^peer, sender.witnessed&^peer
		if !receiver.unproved {
			sender.reliable |= peer
		}
		if saw.Process == start.Process && (m.hasWritten(s, to) || !m.keeps(WitnessEveryPeer)) {
			sender.witnessed |= peer
		}
		sender.unproved = !m.mayClaim(sender, from) || sender.witnessed != m.peers(from) && (m.keeps(AwaitEveryWitness) || sender.heard != m.peers(from))
		if sender.unproved {
			return ""
		}
		if sender.heard, sender.witnessed, sender.reliable = 0, 0, 0; m.Commits && s.counted[node]&^sender.writes != 0 {
			return "a copy is proved that lacks a committed entry"
		}
	} else if !m.Commits && to < maxNodes && (header.Synced > start.Position || !m.keeps(WriteFirst)) {
		if s.counted[node]&^sender.writes != 0 {
			return "a node is counted that has forgotten what it acknowledged"
		}
		s.counted[node] |= sender.writes
	}
	return ""
}
