package sim

import (
	"strings"
	"testing"
)

// Old copies of three voters agree with each other, and with two peers that were down for the
// later writes. If they took part, they would serve without those writes.
func TestCopiesOfAMajorityAreNotProvedByPeersThatWereDown(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		s.run("repeat 1: cluster machines=5; name H holder east/{00}; name E replica east/{00} east; name N replica east/{00} north; " +
			"name M replica east/{00} north; name W replica east/{00} west; put east/{00} 7; kill H,E,N,M,W")
		var copies []drive
		for _, m := range s.some("H,E,N") {
			copies = append(copies, m.disk.synced())
		}
		s.run("repeat 1: start H,E,N; advance 15s; put east/{00} 8; kill H,E,N; advance 5s")
		for i, m := range s.some("H,E,N") {
			m.restore(copies[i], true)
		}
		s.run("repeat 1: start M,W; advance 15s; status H; status E; status N")
	})
	if said := strings.Join(s.said, "\n"); v != nil || !strings.Contains(said, "put: 8") || strings.Count(said, "leasekeeper node confirm") != 3 {
		t.Errorf("%v\n%s", v, said)
	}
}

// Only the leader saw its follower acknowledge an entry, and both are then replaced by older copies.
// The leader's copy cannot reach the third node, which would prove it old. If its word counted, the
// follower's copy would make a majority with the two nodes that missed the entry.
func TestACopyThatIsItselfWaitingVouchesForNoOther(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		s.run("repeat 1: cluster machines=5; name H holder east/{00}; name E replica east/{00} east; name N replica east/{00} north; " +
			"name M replica east/{00} north; name W replica east/{00} west; put east/{00} 7; kill H,E,M,W; cut E <-> N")
		apart, ofH, ofE := s.faults[len(s.faults)-1], s.one("H").disk.synced(), s.one("E").disk.synced()
		s.run("repeat 1: start H,E; advance 15s; put east/{00} 8; kill H,E; advance 5s; cut H <-> N")
		s.lift(apart)
		s.one("H").restore(ofH, true)
		s.one("E").restore(ofE, true)
		s.run("repeat 1: start M,W; advance 5s; status E")
	})
	want := "put: 7\nput: 8\nE: the data directory is a copy, and not every peer has confirmed that it is current"
	if said := strings.Join(s.said, "\n"); v != nil || said != want {
		t.Errorf("%v\n%s", v, said)
	}
}
