package peer

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Claims is a node's part in telling its peers which incarnation it is.
type Claims struct {
	Own proof.Claim
	// Sent means that every frame carries own. Release 0.2 cannot read such a frame, so this waits for
	// a sign that the upgrade is final. A peer's claim is one: that peer may need ours to count us.
	Sent bool
	// Naming means that the node's holders may log names.
	Naming bool
}

// WatchVersion runs on each tick.
func (s *Set) WatchVersion() {
	if !s.Claims.Naming && s.loop.Version.Allows(version.IncarnationProofs) {
		s.Claims.Naming, s.Claims.Sent = true, true
		s.Hooks.Replicas.PokeAll()
	}
}

// hearClaim takes the claim in a frame that has been heeded. It is zero if the frame had none.
func (s *Set) hearClaim(l *Link, claim proof.Claim) {
	if claim == l.Claim {
		return
	}
	s.Claims.Sent = true
	succeeded := l.Claim.Incarnation != 0 && l.Claim.Incarnation != claim.Incarnation
	l.Claim = claim
	s.Hooks.Replicas.ClaimChanged(l.Node, succeeded)
}

// ClaimOf returns what a node, which may be this one, last said of itself.
func (s *Set) ClaimOf(node ranges.NodeID) proof.Claim {
	if node == s.loop.Node {
		return s.Claims.Own
	}
	if l := s.Links.Find(node); l != nil {
		return l.Claim
	}
	return proof.Claim{}
}

// Confirm gives the store an operator's word that its disk was not restored before this
// incarnation began. It needs no range to be serving, and may be called before Run.
func (s *Set) Confirm() {
	s.loop.Post(func() {
		s.Claims.Own.Confirmed = true
		s.Hooks.Replicas.PokeAll()
	}, nil)
}

// Finalizing says that this incarnation has taken part in finalizing an upgrade, which has shut
// earlier releases out. It may be called before Run.
func (s *Set) Finalizing() {
	s.loop.Post(func() {
		s.Claims.Own.Finalizing, s.Claims.Sent = true, true
		// Each peer should know before it learns that the upgrade is final, or it would doubt this node for a moment.
		for _, l := range s.Links {
			l.Out.Prompt = true
		}
	}, nil)
}
