package security

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// followEvery is how often a node reads the list, if its Pace allows. One that a revocation did not reach at once
	// has it after this and, if the placement range is down, two times askWithin.
	followEvery = time.Second
	// hurryEvery takes its place while the node keeps callers waiting for the list.
	hurryEvery = 50 * time.Millisecond
	// peersAsked is how many nodes are asked when the placement range has not answered.
	peersAsked = 4
)

// Informed reports whether the node may serve callers. One that has been away must first hear what was revoked meanwhile.
func (l *Local) Informed() bool {
	return l.informed.Load() || l.keyring == nil
}

// Follow keeps the node's list current until ctx ends.
func (s *Service) Follow(ctx context.Context) {
	if s.cfg.Local.keyring == nil {
		return
	}
	informed := &s.cfg.Local.informed
	defer informed.Store(false)
	defer s.cfg.Local.DiskProved.Store(false)
	read := s.cfg.Pace.Limit(s.readRange)
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		switch {
		case !informed.Load():
			informed.Store(s.catchUp(ctx))
		case read(ctx) != nil:
			s.askPeers(ctx)
		}
		if pause = hurryEvery; informed.Load() {
			pause = followEvery
			s.cfg.Local.Revocations.askToSave() // Even an empty file lets the node count after a restart.
			if list := s.cfg.Local.Revocations; list.saved(list.Known()) {
				s.cfg.OnCurrent()
			}
		}
	}
}

// catchUp reports whether the node has learned every revocation that was confirmed before the call.
//
// The placement range has them all. So do most of the nodes between them, since a revocation is confirmed
// only once most have saved it. A node counts if it is informed, or surely has the last list that it saved.
// Asking every node is costly, so that waits until the range has failed, and some peer is known to count.
func (s *Service) catchUp(ctx context.Context) bool {
	reading, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	for again := true; again; again = system.Pause(reading, hurryEvery) {
		if s.readRange(reading) == nil {
			return true
		}
	}
	if !s.askPeers(ctx) {
		return false
	}
	asking, enough := context.WithCancel(ctx)
	defer enough()
	nodes := s.members()
	heard := newMajority(nodes)
	s.exchange(asking, nodes, func(node membership.Node) {
		if heard.count(node); heard.reached() {
			enough()
		}
	})
	return heard.reached()
}

func (s *Service) readRange(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	return s.cfg.Local.Revocations.refresh(ctx, s.cfg.Do)
}

// askPeers exchanges lists with a few other nodes, and reports whether any of them counts.
// It wastes no question on decommissioned ones, which may have been switched off.
func (s *Service) askPeers(ctx context.Context) (counts bool) {
	peers := slices.DeleteFunc(neighbours(s.members(), s.cfg.Node), func(n membership.Node) bool { return n.Decommissioning })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	s.exchange(ctx, peers[:min(len(peers), peersAsked)], func(membership.Node) { counts = true })
	return counts
}

// exchange shares lists with the nodes, and passes on each that counts for catchUp, one at a time.
func (s *Service) exchange(ctx context.Context, nodes []membership.Node, counts func(membership.Node)) {
	shareRevoked.askAll(ctx, s, nodes, &api.RevokedKeys{Keys: s.Known()}, func(node membership.Node, resp *api.ShareRevokedResponse) {
		s.cfg.Local.Revocations.Learn(resp.GetRevoked().GetKeys())
		if resp.Informed || resp.Saved && !resp.DiskUnproved {
			counts(node)
		}
	})
}

// majority counts up to more than half of a cluster's nodes. It leaves out those that are
// decommissioned, which stay on the list after they have been switched off.
type majority struct{ of, counted int }

func newMajority(nodes []membership.Node) *majority {
	var all majority
	for _, node := range nodes {
		all.count(node)
	}
	return &majority{of: all.counted}
}

func (m *majority) count(node membership.Node) {
	if !node.Decommissioning {
		m.counted++
	}
}

func (m *majority) reached() bool { return m.counted > m.of/2 }
