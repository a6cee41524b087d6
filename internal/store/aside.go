package store

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// topic is the first field of a consensus.Aside, by which replicas talk about their
// stored data. Any aside may be lost or repeated, so whoever needs an answer asks again.
// The numbers are the wire format.
type topic uint8

const (
	// removedTopic proves to the receiver that its range has removed it.
	removedTopic topic = iota + 1
	// damagedTopic asks the leader for a refill.
	damagedTopic
	// askSumTopic asks for the receiver's checksum at an entry, and sumTopic answers.
	askSumTopic
	sumTopic
	// oddTopic says that three voters agree on another checksum than the receiver's.
	oddTopic
	// askPieceTopic asks for the records from some key on, and pieceTopic answers.
	askPieceTopic
	pieceTopic
	// holdTopic asks the receiver to keep its log after an entry, for a snapshot's sake.
	holdTopic
	// agreedTopic says that another replica has the same checksum as the receiver.
	agreedTopic
	// epochTopic tells the receiver's node that some keys are in a higher recovery epoch than its replica's.
	epochTopic topic = 16
)

// askLoanTopic asks for records that an entry of format 1 needs, and loanTopic answers. Release 0.2 counts
// them as bad frames, and does nothing else.
const askLoanTopic, loanTopic topic = 12, 13

// correspondent is another replica, with what it takes to address an aside to it.
type correspondent struct {
	store  *Store
	node   ranges.NodeID
	system bool
	// envelope has every field of the message but its content.
	envelope consensus.Message
}

func (r *localReplica) correspondent(to ranges.Replica) correspondent {
	desc := r.state.Desc
	return correspondent{r.store, to.Node, desc.System(), consensus.Message{
		Range: desc.ID, Kind: consensus.Aside, From: r.self, To: to.ID, Term: r.group.Standing().Term,
	}}
}

// send queues an aside behind the range's earlier messages. index is the entry that it is about.
func (c correspondent) send(about topic, index uint64, body []byte) {
	if l := c.store.links.find(c.node); l != nil {
		m := c.envelope
		m.Haste = consensus.Urgent
		m.SetAside(index, append(wire.Append(nil, about), body...))
		l.enqueue(&m, c.system)
	}
}

// aside is one that has arrived. Its body shares the frame's memory.
type aside struct {
	sender correspondent
	// replica is the one that it is for, or nil if that is not on this node.
	replica *localReplica
	index   uint64
	body    wire.Reader
}

func (a *aside) from() ranges.ReplicaID { return a.sender.envelope.To }

// malformed reports, and counts, a body that could not be read.
func (a *aside) malformed() bool {
	if a.body.Err() != nil {
		a.sender.store.counters.BadFrames++
	}
	return a.body.Err() != nil
}

func (s *Store) receiveAside(m *consensus.Message, from *link) {
	// The entry that it is about may have come earlier in this very frame.
	s.host.Process()
	index, data := m.Aside()
	a := &aside{sender: correspondent{store: s, node: from.node, envelope: m.Notice(consensus.Aside)}, index: index, body: wire.NewReader(data)}
	if r := s.replicas[m.Range]; r != nil && r.self == m.To {
		a.replica, a.sender.system = r, r.state.Desc.System()
	}
	var about topic
	wire.Read(&a.body, &about)
	switch r := a.replica; {
	case about == removedTopic:
		s.hearRemoved(a)
	case about == epochTopic:
		s.hearEpoch(a)
	case about == askSumTopic:
		s.hearAskSum(a)
	case about == askPieceTopic:
		s.hearAskPiece(a)
	case r == nil:
	case about == sumTopic:
		r.hearSum(a)
	case about == pieceTopic:
		r.hearPiece(a)
	case r.state.Desc.Removed(m.From):
		// It may have been removed since it was asked, so only its answers count.
	case about == damagedTopic:
		r.hearDamaged(m.From)
	case about == askLoanTopic:
		r.hearAskLoan(a)
	case about == loanTopic:
		s.applier.borrowers.hearLoan(r, a)
	case about == holdTopic:
		r.hearHold(a)
	case about == agreedTopic:
		r.noteAgreed(index)
	case about == oddTopic:
		r.condemn(index)
	default:
		s.counters.BadFrames++
	}
}
