package model

// state is the whole system at one instant. It has no terms, sequences or streak
// IDs, only how they compare, which is all that the protocol asks of them.
type state struct {
	core
	// peers are n2 to n6. Their order means nothing.
	peers [maxPeers]peer
}

const maxPeers = 5

var peerNames = [maxPeers]string{"n2", "n3", "n4", "n5", "n6"}

type core struct {
	clocks clocks
	holder holder
	rival  rival
	// lease and shape are what the committed entries come to.
	lease lease
	shape shape
}

// lease is n1's lease, as another replica has it. The zero lease is free to take.
type lease struct {
	held bool
	// yielded means that n1 has sent a Resign, or a message from a later term.
	yielded bool
	// ofEarlierProcess means that n1 has restarted since it acquired.
	ofEarlierProcess bool
}

// shape is the range's descriptor.
type shape struct {
	split  bool
	voters voters
}

type voters uint8

const (
	oldVoters voters = iota
	jointVoters
	newVoters
)

// role is a node's part in the membership change.
type role uint8

const (
	absent role = iota
	staying
	outgoing
	incoming
)

func (m *Model) start() (s state) {
	for i := range 4 {
		s.peers[i].role = staying
	}
	if m.Replace != Nobody {
		s.peers[4].role = incoming
	}
	if m.Replace == APeer {
		s.peers[3].role = outgoing
	}
	return s
}

// tally is by how many votes each half of the configuration is for something.
type tally struct {
	old, new int
}

func (m *Model) tally(s *state, holderCounts bool, counts func(*peer) bool) (t tally) {
	if m.Replace == TheHolder {
		t.add(outgoing, holderCounts)
	} else {
		t.add(staying, holderCounts)
	}
	for i := range s.peers {
		t.add(s.peers[i].role, counts(&s.peers[i]))
	}
	return t
}

func (t *tally) add(r role, counts bool) {
	vote := -1
	if counts {
		vote = 1
	}
	if r == staying || r == outgoing {
		t.old += vote
	}
	if r == staying || r == incoming {
		t.new += vote
	}
}

// carries reports whether t is a majority of v. Without strict, one vote fewer will do.
func (t tally) carries(v voters, strict bool) bool {
	least := 1
	if !strict {
		least = -1
	}
	return (v == newVoters || t.old >= least) && (v == oldVoters || t.new >= least)
}
