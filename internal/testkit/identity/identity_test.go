package identity

import "testing"

var (
	oneCopy    = Directories{Nodes: 3, Copied: 1, Writes: 4, Restarts: 2}
	lateMount  = Directories{Nodes: 3, Copied: 1, Writes: 2, Restarts: 2, Newcomers: true}
	staging    = Directories{Nodes: 2, Copied: 2, Writes: 4, Restarts: 1, Staging: true}
	majority   = Directories{Nodes: 3, Copied: 2, Writes: 3, Restarts: 1, Brief: true}
	committing = Directories{Nodes: 4, Copied: 2, Writes: 4, Commits: true, Brief: true}
	balanced   = Forming{Inits: 3}
	anchored   = Forming{Anchored: true, Inits: 3}
	emptiedOut = Forming{Anchored: true, Inits: 3, Wipes: 2}
)

type model interface {
	Check() Result
	without(Rule) model
}

func (m Directories) without(r Rule) model {
	m.Without = r
	return m
}

func (m Forming) without(r Rule) model {
	m.Without = r
	return m
}

func TestEveryOrderOfEventsIsSafe(t *testing.T) {
	for name, m := range map[string]model{
		"one copy": oneCopy, "a late mount": lateMount, "staging": staging, "copies of a majority": majority, "copies of a leader and a follower": committing,
		"a balancer": balanced, "a balancer and a node": anchored, "nodes are emptied": emptiedOut,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := m.Check()
			if r.Wrong != "" {
				t.Fatalf("%s:\n%s", r.Wrong, r.Steps)
			}
			t.Logf("%d states", r.States)
		})
	}
}

// Each model is safe with all the rules, so the missing one is to blame. Run with -v to
// read how each goes wrong.
func TestEveryRuleIsNeeded(t *testing.T) {
	var tried Rule
	for _, c := range []struct {
		name string
		rule Rule
		in   model
	}{
		{"succession bars nothing", SuccessionBarsNothing, lateMount},
		{"call back", CallBack, lateMount},
		{"compare histories", CompareHistories, staging},
		{"trust the accuser", TrustTheAccuser, staging},
		{"witness only writers", WitnessOnlyWriters, oneCopy},
		{"write first", WriteFirst, oneCopy},
		{"hear every peer", HearEveryPeer, oneCopy},
		{"await every witness", AwaitEveryWitness, oneCopy},
		{"no majority of copies", NoMajorityOfCopies, Directories{Nodes: 3, Copied: 2, Writes: 3}},
		{"witness every peer", WitnessEveryPeer, majority},
		{"vouch once witnessed", VouchOnceWitnessed, committing},
		{"promise once", PromiseOnce, anchored},
		{"no plan through a balancer", NoPlanThroughBalancer, balanced},
		{"only members tell", OnlyMembersTell, emptiedOut},
	} {
		tried |= c.rule
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := c.in.without(c.rule).Check()
			if r.Wrong == "" {
				t.Fatalf("all %d states are safe", r.States)
			}
			t.Logf("%s:\n%s", r.Wrong, r.Steps)
		})
	}
	if tried != allRules {
		t.Errorf("rules %b are never left out", allRules&^tried)
	}
}
