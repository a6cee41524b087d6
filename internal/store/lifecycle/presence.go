package lifecycle

import (
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// presence is a time for which one process of a peer has been heard without a break.
type presence struct {
	process      ranges.ProcessID
	since, until clock.Mono
}

func heard(l *peer.Link) bool { return l != nil && l.LatestAt != 0 && l.Condition() != health.Silent }

func (s *Service) notePresences() {
	before := len(s.present)
	maps.DeleteFunc(s.present, func(node ranges.NodeID, _ presence) bool { return !heard(s.peers.Links.Find(node)) })
	changed := len(s.present) != before
	for _, l := range s.peers.Links {
		if p, known := s.present[l.Node]; heard(l) {
			if !known || p.process != l.Latest.Process {
				p.since, changed = l.LatestAt, true
			}
			s.present[l.Node] = presence{l.Latest.Process, p.since, l.LatestAt}
		}
	}
	if s.MayFork() {
		s.noteCleared(changed)
	}
}

// noteCleared keeps trust.cleared up to date. changed says whether any peer has come or gone.
func (s *Service) noteCleared(changed bool) {
	var all []ranges.NodeID
	for _, l := range s.peers.Links {
		if l.Shared > 0 {
			all = append(all, l.Node)
		}
	}
	if _, met := s.runTogether(all); met {
		slices.Sort(all)
		s.trust.cleared = all
		return
	}
	// A change of voters can also leave a bare majority.
	if !changed && s.loop.Now.Mono < s.trust.lookAt {
		return
	}
	s.trust.lookAt = s.loop.Now.Mono.Add(retryEvery)
	s.trust.cleared = slices.DeleteFunc(s.trust.cleared, func(node ranges.NodeID) bool {
		without := func(member ranges.Replica) bool { return member.Node != node && s.isPresent(member) }
		return slices.ContainsFunc(s.replicas.All(), func(e replicas.Entry) bool { return !e.Desc.Majority(without) && e.Desc.Majority(s.isPresent) })
	})
}

func (s *Service) isPresent(member ranges.Replica) bool {
	_, known := s.present[member.Node]
	return known || member.Node == s.loop.Node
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
