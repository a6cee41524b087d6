package peer

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Topic is the first field of a consensus.OutOfBand message, by which replicas talk about their
// stored data. Any such message may be lost or repeated, so whoever needs an answer asks again.
// The numbers are the wire format.
type Topic uint8

const (
	// RemovedTopic proves to the receiver that its range has removed it.
	RemovedTopic Topic = iota + 1
	// DamagedTopic asks the leader for a refill.
	DamagedTopic
	// AskSumTopic asks for the receiver's checksum at an entry, and SumTopic answers.
	AskSumTopic
	SumTopic
	// OddTopic says that three voters agree on another checksum than the receiver's.
	OddTopic
	// AskPieceTopic asks for the records from some key on, and PieceTopic answers.
	AskPieceTopic
	PieceTopic
	// HoldTopic asks the receiver to keep its log after an entry, for a snapshot's sake.
	HoldTopic
	// AgreedTopic says that another replica has the same checksum as the receiver.
	AgreedTopic
	// EpochTopic tells the receiver's node that some keys are in a higher recovery epoch than its replica's.
	EpochTopic Topic = 16
	// HighestEpochTopic gives a candidate the highest recovery epoch that a voter knows of, for any key.
	HighestEpochTopic Topic = 17
)

// AskLoanTopic asks for records that an entry of format 1 needs, and LoanTopic answers. Release 0.2 counts
// them as bad frames, and does nothing else.
const AskLoanTopic, LoanTopic Topic = 12, 13

// Correspondent is another replica, with what it takes to address an out-of-band message to it.
type Correspondent struct {
	peers  *Set
	Node   ranges.NodeID
	system bool
	// Envelope has every field of the message but its content.
	Envelope consensus.Message
}

// Send queues an out-of-band message behind the range's earlier messages. index is the entry that it is about.
func (c Correspondent) Send(about Topic, index uint64, body []byte) {
	if l := c.peers.Links.Find(c.Node); l != nil {
		m := c.Envelope
		m.Priority = consensus.Urgent
		m.SetOutOfBand(index, append(wire.Append(nil, about), body...))
		l.Enqueue(&m, c.system)
	}
}

// OutOfBand is an out-of-band message that has arrived. Its body shares the frame's memory.
type OutOfBand struct {
	Sender Correspondent
	Index  uint64
	Body   wire.Reader
}

// From returns the replica that sent it.
func (a *OutOfBand) From() ranges.ReplicaID { return a.Sender.Envelope.To }

// Malformed reports, and counts, a body that could not be read.
func (a *OutOfBand) Malformed() bool {
	if a.Body.Err() != nil {
		a.Sender.peers.loop.Counters.BadFrames++
	}
	return a.Body.Err() != nil
}

// Correspondent returns the replica on node to which envelope is addressed.
func (s *Set) Correspondent(node ranges.NodeID, system bool, envelope consensus.Message) Correspondent {
	return Correspondent{s, node, system, envelope}
}
