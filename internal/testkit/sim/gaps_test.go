package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// 150 ms is what a planned move of a lease may cost a request.
func TestASplitKeepsNoRequestWaitingForALease(t *testing.T) {
	t.Parallel()
	wait := func(during, limit string) error {
		said := words(t, "cluster ranges=1; probe east/{01} east; "+during+"advance 1s; probed within="+limit)
		if said[0] != "every probe is answered in time" {
			return errors.New(said[0])
		}
		return nil
	}
	if err := errors.Join(wait("", "150ms"), wait("split east/{01}; ", "150ms")); err != nil {
		t.Error(err)
	}
}

func TestAHolderThatIsSlowWithTimelyHeartbeatsGivesItsLeasesAway(t *testing.T) {
	t.Parallel()
	keeps := func(delay string) error {
		said := words(t, "cluster; name H holder east/{00}; traffic 30; advance 2s; slow-applies H "+delay+"; advance 20s; leases H")
		if said[0] != "H serves nothing" {
			return fmt.Errorf("after 20 s in which each write took %s to apply, %s", delay, said[0])
		}
		return nil
	}
	if err := errors.Join(keeps("300ms"), keeps("1500ms")); err != nil {
		t.Error(err)
	}
}

// The node is the only one in its region. Its link carries a follower's work, so requests queue on it only while the node holds leases.
func TestANodeWhoseLinkSuitsOnlyAFollowerGetsNoLeaseBack(t *testing.T) {
	t.Parallel()
	const step, watchFor, foundOutWithin = 100 * time.Millisecond, 40 * time.Second, 6 * time.Second
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	var spells []time.Duration
	if v := attempt(func() {
		s.run("repeat 1: cluster machines=5; name H holder west/{00}; traffic 20")
		held := false
		for range watchFor / step {
			if !s.leases.refresh(s.one("H").process) {
				held = false
				s.advance(step)
				continue
			}
			if !held {
				held, spells = true, append(spells, 0)
			}
			spells[len(spells)-1] += step
			s.run("queue-requests east,north H " + step.String())
		}
	}); v != nil {
		t.Fatal(v.what)
	}
	var bug error
	if len(spells) > 1 {
		bug = fmt.Errorf("it held leases for spells of %v", spells)
	}
	known.Failure(t, "unfit-node-gets-leases-back", bug)
	for _, spell := range spells {
		if spell > foundOutWithin {
			t.Errorf("it kept its leases for %v", spell)
		}
	}
}

func TestAFeedResumesAfterEveryNodeHasBeenReplaced(t *testing.T) {
	t.Parallel()
	commands := "cluster machines=5 ranges=1; name A holder east/{00}; name B replica east/{00} east; name C replica east/{00} north; " +
		"name D replica east/{00} north; name E replica east/{00} west; feed start; advance 3s; feed stop; put east/{00} 2; "
	for _, name := range strings.Fields("A B C D E") {
		commands += "wipe " + name + "; advance 15s; "
	}
	var bug error
	switch said := words(t, commands+"feed resume; feed catch-up")[1]; said {
	case "the feed has caught up":
	case "the feed has ended: the changes that follow the cursor are no longer kept":
		bug = errors.New(said)
	default:
		t.Error(said)
	}
	known.Failure(t, "history-stays-behind", bug)
}

// Of the three nodes that run, only the west reaches both others, and it has missed a write.
func TestABridgeThatIsBehindTakesALease(t *testing.T) {
	t.Parallel()
	said := words(t, "cluster machines=5 ranges=1; name E replica east/{00} east; name N replica east/{00} north; "+
		"kill west; put east/{00} 7; kill E,N; cut east <-> north; advance 10s; start west; advance 10s; holder east/{00}; heal; recover")
	if strings.Contains(said[1], "not served") {
		t.Errorf("10 s after a majority could talk, %s", said[1])
	}
	if said[2] != "every range is served in time" {
		t.Errorf("once the faults are over, %s", said[2])
	}
}

// Two nodes are dead, and the cut then leaves only the west with a majority.
func TestStarvedNodesFailOverInTime(t *testing.T) {
	t.Parallel()
	late := func(lag string) (err error) {
		for seed := uint64(1); seed <= 3; seed++ {
			s := &script{world: newWorld(seed), names: make(map[string]*machine)}
			if v := attempt(func() {
				s.run("repeat 1: cluster machines=5; name E replica east/{00} east; name N replica east/{00} north; crowd all; traffic 20; " +
					"starve all " + lag + "; advance 10s; kill E,N; advance 15s; cut east <-> north")
				var unserved [allGroups]time.Duration
				for range 2 * userLimit / gapStep {
					s.advance(gapStep)
					for g := range unserved {
						if unserved[g] += gapStep; s.leases.holder(group(g)) != nil {
							unserved[g] = 0
						} else if unserved[g] > userLimit {
							err = fmt.Errorf("with seed %d and turns up to %s late, %v had no lease for %v", seed, lag, group(g), userLimit)
						}
					}
				}
			}); v != nil {
				t.Errorf("seed %d: %s", seed, v.what)
			}
			s.close()
		}
		return err
	}
	known.Failure(t, "starved-failover-is-late", late("400ms"))
	if err := errors.Join(late("50ms"), late("200ms")); err != nil {
		t.Error(err)
	}
}
