package store

import (
	"io"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// Deliver takes a frame from another node.
func (s *Store) Deliver(from ranges.NodeID, frame []byte) {
	switch {
	case len(frame) == 0 || from == s.loop.Node:
	case frame[0] == peer.TimeRequestFrame || frame[0] == peer.TimeReplyFrame:
		s.loop.Driver.Hurry()
		s.Server.DeliverTime(from, frame[0], frame[1:])
	default:
		s.Peers.Deliver(from, frame)
	}
}

// HangUp says that another node has no connection left for its heartbeats.
func (s *Store) HangUp(from ranges.NodeID) {
	s.Peers.Heartbeats.HangUp(from)
	s.loop.Wake()
}

func (s *Store) dispatch(m *consensus.Message, from *peer.Link) {
	if m.Kind == consensus.OutOfBand {
		s.receiveOutOfBand(m, from)
		return
	}
	if m.Kind == consensus.PreVote || m.Kind == consensus.Vote {
		s.Lifecycle.TellHighestEpoch(m, from)
	}
	r := s.Replicas.Get(m.Range)
	if r == nil {
		// The split that makes it may have committed earlier in this very frame.
		s.loop.Host.Process()
		r = s.Replicas.Get(m.Range)
	}
	if r != nil && m.RecoveryEpoch != r.State.Desc.RecoveryEpoch() {
		if !s.Lifecycle.MeetEpoch(r, m, from) {
			return
		}
		r = s.Replicas.Get(m.Range)
	}
	switch {
	case m.To <= s.Lifecycle.Tombstones[m.Range]:
		from.Answer(m, consensus.Gone)
	case r == nil || m.To > r.Self:
		if !s.Lifecycle.Installing(m.Range) {
			from.Answer(m, consensus.Absent)
		}
	case m.To < r.Self:
	case m.Kind == consensus.Append && !r.State.Desc.System() && !s.Monitor.Backlog().TakesAppends():
		r.Group.NoteCommit(m)
	default:
		r.Receive(m, from)
	}
}

func (s *Store) receiveOutOfBand(m *consensus.Message, from *peer.Link) {
	// The entry that it is about may have come earlier in this very frame.
	s.loop.Host.Process()
	r := s.Replicas.Get(m.Range)
	if r != nil && r.Self != m.To {
		r = nil
	}
	index, data := m.OutOfBand()
	sender := s.Peers.Correspondent(from.Node, r != nil && r.State.Desc.System(), m.Notice(consensus.OutOfBand))
	a := &peer.OutOfBand{Sender: sender, Index: index, Body: wire.NewReader(data)}
	var about peer.Topic
	wire.Read(&a.Body, &about)
	switch about {
	case peer.RemovedTopic:
		s.Lifecycle.HearRemoved(a)
	case peer.EpochTopic:
		s.Lifecycle.HearEpoch(a)
	case peer.HighestEpochTopic:
		s.Lifecycle.HearHighestEpoch(a)
	default:
		s.Repairer.HearOutOfBand(about, a, r)
	}
}

// ReceiveSnapshot takes a snapshot from another node.
func (s *Store) ReceiveSnapshot(r io.Reader, done func(error)) { s.Lifecycle.ReceiveSnapshot(r, done) }
