package lifecycle

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// HighestEpoch returns the highest that is known for any key. Each epoch that the node starts must pass it.
func (s *Service) HighestEpoch() ranges.RecoveryEpoch { return s.Fences.highest }

// PassEpoch raises HighestEpoch, and fences nothing. It is safe from any goroutine.
func (s *Service) PassEpoch(epoch ranges.RecoveryEpoch) {
	s.loop.Post(func() { s.Fences.highest = max(s.Fences.highest, epoch) }, nil)
}

// TellHighestEpoch precedes the answer to a candidate, which may start an epoch as soon as it has won.
func (s *Service) TellHighestEpoch(request *consensus.Message, candidate *peer.Link) {
	if s.HighestEpoch() == 0 {
		return
	}
	// The system's queue is sent first, so the answer cannot overtake this.
	c := s.peers.Correspondent(candidate.Node, true, request.Notice(consensus.OutOfBand))
	c.Send(peer.HighestEpochTopic, 0, wire.Append(nil, s.HighestEpoch()))
}

// HearHighestEpoch takes what TellHighestEpoch has sent.
func (s *Service) HearHighestEpoch(a *peer.OutOfBand) {
	var epoch ranges.RecoveryEpoch
	if wire.Read(&a.Body, &epoch); !a.Malformed() {
		s.Fences.highest = max(s.Fences.highest, epoch)
	}
}
