package peer

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Claims is a node's part in telling its peers which incarnation it is.
type Claims struct {
	Own proof.Claim
}

// hearClaim takes the claim in a frame that has been heeded.
func (s *Set) hearClaim(l *Link, claim proof.Claim) {
	if claim == l.Claim {
		return
	}
	succeeded := l.Claim.Incarnation != 0 && l.Claim.Incarnation != claim.Incarnation
	l.Claim = claim
	s.Hooks.Replicas.ClaimChanged(l.Node, succeeded)
}

// ClaimOf returns what a node, which may be this one, last said of itself.
func (s *Set) ClaimOf(node ranges.NodeID) proof.Claim {
	if node == s.loop.Node {
		return s.Claims.Own
	}
	if l := s.Link(node); l != nil {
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
