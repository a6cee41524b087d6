package lifecycle

import (
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// presence is a time for which one process of a peer has been heard without a break.
type presence struct {
	process      ranges.ProcessID
	since, until clock.Mono
}

func heard(l *peer.Link) bool { return l != nil && l.LatestAt != 0 && l.Condition() != health.Silent }

func (s *Service) notePresences() {
	maps.DeleteFunc(s.present, func(node ranges.NodeID, _ presence) bool { return !heard(s.peers.Links.Find(node)) })
	for _, l := range s.peers.Links {
		if p, known := s.present[l.Node]; heard(l) {
			if !known || p.process != l.Latest.Process {
				p.since = l.LatestAt
			}
			s.present[l.Node] = presence{l.Latest.Process, p.since, l.LatestAt}
		}
	}
}

// runTogether reports whether all the nodes seem to run, and whether they have surely all run at once
// for long enough to meet. An old disk that stopped just before its witness started would pass the first test.
func (s *Service) runTogether(nodes []ranges.NodeID) (seem, met bool) {
	since, until := s.peers.Self.StartedAt, s.loop.Now.Mono
	for _, node := range nodes {
		switch p, known := s.present[node]; {
		case node == s.loop.Node:
		case !known || slices.Contains(s.forks.oldDisks, node):
			return false, false
		default:
			since, until = max(since, p.since), min(until, p.until)
		}
	}
	return true, until.Sub(since) >= peer.WitnessWait
}
