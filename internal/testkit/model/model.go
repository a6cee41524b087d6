// Package model checks the lease protocol by visiting every state of a small copy
// of it. No history may let two nodes serve one key, or let one serve without an
// acknowledged write. The package shares no code with the store, and nothing
// imports it: its rules can be switched off, and the store's cannot.
//
// It follows one range from one node's side. That node, n1, acquires, renews and
// loses the lease any number of times. Its peers support it, and any of them may
// be the rival that is elected and takes over. A rival that has taken over counts as
// serving for ever, so whatever follows is this same model with the names changed.
//
// Raft is its contract. Entries commit in order. An election keeps those that a
// majority has, and nothing that the old leader proposes afterwards commits. Any
// majority may vote or acknowledge at any time, so who did is not recorded.
//
// Time passes in ticks and every timer counts down, so the states are finite though
// histories are not. Every step is optional, which covers lost messages and stalled
// nodes. News that lets a node do more (a promise, an answer, the holder's word) arrives
// at once, since a node need not act on it. Leases never expire here: expiry only stops a
// holder, so nothing may rest on it.
//
// Model has five voters, and a holder with at least one clock that runs. Frozen is a
// second, smaller model of a holder with none, and of promises of different lengths.
package model

// Lengths of time, in ticks. They are the least that keep the real order: a promise is
// longer than its margin.
const (
	margin = 1
	period = 2
)

// Bounds says what may happen besides acquisitions, renewals, heartbeats, elections,
// resignations and takeovers.
type Bounds struct {
	// InFlight is how many unapplied entries the holder may have: 1 or 2.
	InFlight uint8
	// Questions lets the rival ask while it is a candidate, and lose, and lets a voter answer
	// in the middle of a streak. Without it, the rival wins as it stands.
	Questions bool
	// Drift lets both of the holder's clocks lose one tick, once.
	Drift bool
	// StoppedClocks is how many of the holder's two clocks may stop for good.
	StoppedClocks int
	// Restarts are of any node, any number of times.
	Restarts bool
	// Split allows one split. Moves and Writes are not counted.
	Split, Moves, Writes bool
	// Replace names a voter that a sixth node replaces, through a joint configuration.
	Replace Replaced
}

// Replaced says which voter leaves the range.
type Replaced uint8

const (
	Nobody Replaced = iota
	APeer
	// TheHolder gets as far as the joint configuration, which it may not leave.
	TheHolder
)

// Model is the protocol within some bounds.
type Model struct {
	Bounds
	// Without is the rules that are removed.
	Without Rule
}

// Check searches every history, and returns a shortest one that breaks a promise.
func (m *Model) Check() Result {
	return m.search(m.start(), func(_ step, s *state) string {
		switch left, right := m.holderServes(s); {
		case left && s.rival.holds:
			return "n1 and the rival can both serve the range"
		case right && s.rival.holdsRight:
			return "n1 and the rival can both serve the right half"
		case m.rivalServes(s) && s.rival.lacks == acknowledgedWrite:
			return "the rival can answer a read without an acknowledged write"
		}
		return ""
	})
}

// step is one line of a history.
type step struct {
	node, does string
}

// visitor is given each step that can be taken from a state, and where it leads.
type visitor func(step, state)

func (m *Model) steps(s state, visit visitor) {
	if s.rival.holds && s.holder.phase == following && s.rival.lacks == noWrite {
		return // The rival's tenure is the next copy of the model.
	}
	m.clockSteps(s, visit)
	m.holderSteps(s, visit)
	m.rivalSteps(s, visit)
	for i, p := range s.peers {
		if p.role != absent && (i == 0 || p != s.peers[i-1]) {
			m.peerSteps(s, i, visit)
		}
	}
}
