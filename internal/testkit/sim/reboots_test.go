package sim

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func (s *script) confirm(args []string) {
	for _, m := range s.some(args[0]) {
		m.confirm()
	}
}

// waiting gives the word of the first node that says that the group's range waits for proof.
func (s *script) waiting(args []string) {
	list := func(nodes []ranges.NodeID) string {
		var names []string
		for _, node := range nodes {
			names = append(names, s.nameOf(s.nodes[node-1]))
		}
		slices.Sort(names)
		return strings.Join(names, ",")
	}
	id := s.operator.rangeOf(groupNamed(args[0])).ID
	for _, p := range s.running() {
		for _, wait := range p.store.Monitor.Status().Waiting {
			if wait.Range == id {
				s.say("%s waits: %s silent, %s unproved", args[0], list(wait.Silent), list(wait.Unproved))
				return
			}
		}
	}
	s.say("%s does not wait for proof", args[0])
}

// epoch says whether the group's range has ever started a recovery epoch.
func (s *script) epoch(args []string) {
	for _, p := range s.running() {
		s.askReports(p)
	}
	if s.operator.rangeOf(groupNamed(args[0])).RecoveryEpoch() == 0 {
		s.say("%s is in its first epoch", args[0])
	} else {
		s.say("%s is in a new epoch", args[0])
	}
}

func (s *script) kept(args []string) {
	status := s.one(args[0]).process.store.Monitor.Status()
	s.say("%s: snapshots=%t kept=%d", args[0], status.SnapshotsInstalled > 0, status.Conflicts)
}

// A script that loses nothing under the rule shows nothing, unless it goes wrong without the rule. The
// first sign of a fork is that two processes serve under one lease, or that the old value is read.
func TestATrustedDiskThatGoesBackForksItsRanges(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/proof_rollback_unseen.txt")
	if err != nil {
		t.Fatal(err)
	}
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() { s.play(strings.Replace(string(text), "machines=5", "machines=5 trust-disks=yes", 1)) })
	if v == nil || !strings.Contains(v.what, "did under lease") && !strings.Contains(v.what, "put: 8\nget: 7") {
		t.Errorf("the run ended with %v", v)
	}
}

// M is down, and the holder dies as it names W, which has rebooted. Once the name has committed, E, N and W are a proved majority.
func TestANameThatHasCommittedCountsThoughItsHolderDiesAtOnce(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scriptSeeds; seed++ {
		s := &script{world: newWorld(seed), names: make(map[string]*machine)}
		v := attempt(func() {
			s.run("repeat 1: cluster machines=5; name H holder east/{00}; name N replica east/{00} north; name M replica east/{00} north; " +
				"name W replica east/{00} west; kill M; advance 3s; reboot W; advance 2s; lift")
			holder, id := s.one("H").process, s.operator.rangeOf(groupNamed("east/{00}")).ID
			before := holder.store.Replicas.Get(id).State.Roll
			if !s.await(scriptWait, 50*time.Microsecond, func() bool { return holder.store.Replicas.Get(id).Outlook().Final.Roll != before }) {
				violated(id, "W is not named")
			}
			// The holder's appends get out, and its followers' answers get in, but its notice of the commit does not.
			s.await(scriptWait, 50*time.Microsecond, func() bool { return s.one("N").process.store.Replicas.Get(id).Outlook().Final.Roll != before })
			s.run("cut H -> others")
			if !s.await(time.Second, time.Millisecond, func() bool { return holder.store.Replicas.Get(id).State.Roll != before }) {
				violated(id, "the name does not commit")
			}
			s.run("repeat 1: kill H; put east/{00} 7")
		})
		if said := strings.Join(s.said, "\n"); v != nil || said != "put: 7" {
			t.Errorf("seed %d: %v\n%s", seed, v, said)
		}
		s.close()
	}
}

// Two histories of the list of nodes can give one ID to two directories, each in its first incarnation.
func TestAnotherNewNodeWithTheSameIDDoesNotCount(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		s.run("repeat 1: cluster ranges=1; name H holder east/{00}; name E replica east/{00} east; name W replica east/{00} west; " +
			"name S spare east/{00} west; step east/{00} add S; advance 2s; step east/{00} swap S W; advance 1s; step east/{00} leave; " +
			"advance 6s; kill H,E,S; advance 2s")
		s.one("S").newMarker(true)
		s.run("repeat 1: start S; advance 10s; waiting east/{00}")
	})
	if said := strings.Join(s.said, "\n"); v != nil || said != "east/{00} waits: E,H silent, S unproved" {
		t.Errorf("%v\n%s", v, said)
	}
}
