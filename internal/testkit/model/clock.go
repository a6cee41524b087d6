package model

// clocks is what has gone wrong with n1's clocks. Nobody reads another node's wall
// clock, and a slow monotonic clock only makes a peer or a rival wait longer.
//
// A clock that stands still is the worst of its kind. A shorter pause, a smaller
// step back or a step forward all end n1's serving sooner.
type clocks struct {
	wallStopped, monoStopped bool
	drifted                  bool
}

// deadline is how many ticks each of n1's clocks has to go. It is zero once passed.
type deadline struct {
	wall, mono uint8
}

func (d deadline) ahead() bool { return d != deadline{} }

func (d deadline) orLater(other deadline) deadline {
	return deadline{max(d.wall, other.wall), max(d.mono, other.mono)}
}

// promised returns the deadline of a promise whose heartbeat is sent now.
func (m *Model) promised() deadline {
	if m.keeps(Margin) {
		return deadline{period - margin, period - margin}
	}
	return deadline{period, period}
}

// age returns d one tick later.
func (m *Model) age(d deadline, c clocks) deadline {
	if !c.wallStopped && m.keeps(WallClock) {
		countDown(&d.wall)
	}
	if !c.monoStopped && m.keeps(MonotonicClock) {
		countDown(&d.mono)
	}
	if d.wall == 0 || d.mono == 0 {
		return deadline{}
	}
	return d
}

func countDown(ticks *uint8) { *ticks = max(*ticks, 1) - 1 }

func (m *Model) clockSteps(s state, visit visitor) {
	visit(step{"time", "passes"}, m.tick(s, s.clocks))
	if m.Drift && !s.clocks.drifted {
		next := m.tick(s, clocks{wallStopped: true, monoStopped: true})
		next.clocks.drifted = true
		visit(step{"time", "passes, and n1's clocks drift by that tick"}, next)
	}
	if m.StoppedClocks == 2 || m.StoppedClocks == 1 && !s.clocks.wallStopped && !s.clocks.monoStopped {
		paused, stepped := s, s
		paused.clocks.monoStopped, stepped.clocks.wallStopped = true, true
		visit(step{"n1", "is paused, and its monotonic clock misses every tick from here on"}, paused)
		visit(step{"n1", "has its wall clock stepped back, by every tick from here on"}, stepped)
	}
}

// tick lets one tick pass, which n1 sees through c.
func (m *Model) tick(s state, c clocks) state {
	for i := range s.peers {
		p := &s.peers[i]
		p.until, p.formerUntil = m.age(p.until, c), m.age(p.formerUntil, c)
		countDown(&p.supports)
		m.tidy(p)
	}
	return s
}
