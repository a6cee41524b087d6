package store

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// claims is a node's part in telling its peers which incarnation it is.
type claims struct {
	own proof.Claim
	// sent means that every frame carries own. Release 0.2 cannot read such a frame, so this waits for
	// a sign that the upgrade is final. A peer's claim is one: that peer may need ours to count us.
	sent bool
	// naming means that the node's holders may log names.
	naming bool
}

// watchVersion runs on each beat.
func (s *Store) watchVersion() {
	if !s.claims.naming && s.cfg.Version.Allows(version.IncarnationProofs) {
		s.claims.naming, s.claims.sent = true, true
		s.pokeAll()
	}
}

// hearClaim takes the claim in a frame that has been heeded. It is zero if the frame had none.
func (s *Store) hearClaim(l *link, claim proof.Claim) {
	if claim == l.claim {
		return
	}
	s.claims.sent = true
	succeeded := l.claim.Incarnation != 0 && l.claim.Incarnation != claim.Incarnation
	l.claim = claim
	for _, e := range s.index.current {
		if member, shared := e.desc.On(l.node); shared {
			if succeeded {
				e.replica.takeover.inquiry.Forget(member.ID)
			}
			e.replica.reweigh()
		}
	}
}

// claimOf returns what a node, which may be this one, last said of itself.
func (s *Store) claimOf(node ranges.NodeID) proof.Claim {
	if node == s.cfg.Node {
		return s.claims.own
	}
	if l := s.links.find(node); l != nil {
		return l.claim
	}
	return proof.Claim{}
}

// Confirm gives the store an operator's word that its disk was not restored before this
// incarnation began. It needs no range to be serving, and may be called before Run.
func (s *Store) Confirm() {
	s.inbox.post(func() {
		s.claims.own.Confirmed = true
		s.pokeAll()
	}, nil)
}
