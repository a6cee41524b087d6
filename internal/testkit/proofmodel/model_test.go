package proofmodel

import (
	"flag"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "add the searches that take minutes")

func TestTheRuleIsSafe(t *testing.T) {
	for _, c := range []struct {
		name   string
		bounds Bounds
		large  bool
	}{
		{"two rollbacks", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Rollbacks: 2}, false},
		{"a rollback and a power cut", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Rollbacks: 1, PowerCuts: 1}, false},
		{"a copy", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Copy: true}, false},
		{"a move", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Copy: true, Move: true}, false},
		{"a confirmation and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 2, Confirms: 1, Rollbacks: 1}, false},
		{"a supply and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 2, Supplies: 1, Rollbacks: 1}, false},
		{"two supplies and two campaigns", Bounds{Terms: 3, Campaigns: 2, Entries: 3, Supplies: 2}, true},
		{"a supply, a rollback and two campaigns", Bounds{Terms: 3, Campaigns: 2, Entries: 3, Supplies: 1, Rollbacks: 1}, true},
		{"a move and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Copy: true, Move: true, Rollbacks: 1}, true},
		{"two confirmations and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Confirms: 2, Rollbacks: 1}, true},
		{"two rollbacks and a power cut", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Rollbacks: 2, PowerCuts: 1}, true},
		{"a change and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Rollbacks: 1, Change: true}, true},
		{"two rollbacks and two campaigns", Bounds{Terms: 3, Campaigns: 2, Entries: 3, Rollbacks: 2}, true},
		{"a copy and a rollback", Bounds{Terms: 2, Campaigns: 1, Entries: 3, Rollbacks: 1, Copy: true}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.large && !*large {
				t.Skip("needs -large")
			}
			r := New(c.bounds, NoFlaw).Search()
			if t.Logf("%d states", r.States); r.History != nil || !r.Commits {
				t.Errorf("commits: %v\n%s", r.Commits, strings.Join(r.History, "\n"))
			}
		})
	}
}

func TestEveryPartOfTheRuleIsNeeded(t *testing.T) {
	one := Bounds{Terms: 2, Campaigns: 1, Entries: 2, Rollbacks: 1, OnlyLosses: true}
	two, three, longer := one, one, one
	two.Rollbacks, three.Rollbacks, longer.Entries = 2, 3, 3
	for _, c := range []struct {
		name   string
		flaw   Flaw
		bounds Bounds
	}{
		{"every disk is trusted", TrustDisks, one},
		{"four unproved voters are a quorum", FourAreEnough, two},
		{"unproved votes count", CountUnprovedVotes, one},
		{"unproved acknowledgements count", CountUnprovedAcks, one},
		{"a name counts before it commits", CountUncommittedNames, longer},
		{"votes are repeated", RepeatVotes, Bounds{Terms: 2, Campaigns: 2, Entries: 2, Rollbacks: 1}},
		{"an incarnation counts beside its successor", CountPredecessors, Bounds{Terms: 2, Campaigns: 1, Entries: 3, Copy: true}},
		{"a confirmed copy needs no witnesses", ConfirmUnseenCopies, Bounds{Terms: 2, Campaigns: 1, Entries: 2, Copy: true, Move: true, OnlyLosses: true}},
		{"three disks go back, which no rule survives", NoFlaw, three},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := New(c.bounds, c.flaw).Search()
			if t.Log("\n" + strings.Join(r.History, "\n")); r.History == nil {
				t.Errorf("all %d states are safe", r.States)
			}
		})
	}
}

// afterWrite has the processes in had commit one entry. The others missed it.
func afterWrite(had set) world {
	w := healthy()
	w.committed = log{1, [maxLog]entry{{term: 1}}}
	for i := range w.p {
		if had.has(i) {
			w.p[i].log = w.committed
		}
	}
	return w
}

func (w world) reboot(which ...int) world {
	for _, i := range which {
		w.boot(i, w.p[i].disk)
	}
	return w
}

func (w world) rollBack(which ...int) world {
	for _, i := range which {
		w.boot(i, disk{term: 1})
	}
	return w
}

func (w world) without(down set) world {
	w.running &^= down
	return w
}

// outcome says what can follow with no further fault.
func outcome(flaw Flaw, w world) string {
	switch r := New(Bounds{Terms: 2, Campaigns: 1, Entries: 2}, flaw).searchFrom(w); {
	case r.History != nil:
		return "loses"
	case r.Commits:
		return "serves"
	default:
		return "waits"
	}
}

func TestWhereARangeWaits(t *testing.T) {
	const region = 0b00011
	all, three := afterWrite(oldVoters), afterWrite(0b00111)
	for _, c := range []struct {
		name               string
		world              world
		byDefault, trusted string
	}{
		{"a process restarts, a region is down", all.without(region), "serves", "serves"},
		{"a machine reboots, a node is down", all.reboot(2).without(1), "serves", "serves"},
		{"a machine reboots, a region is down", all.reboot(2).without(region), "waits", "serves"},
		{"a disk goes back, a region is down", three.rollBack(2).without(region), "waits", "loses"},
		{"a power cut, five return", all.reboot(0, 1, 2, 3, 4), "serves", "serves"},
		{"a power cut, four return", all.reboot(0, 1, 2, 3, 4).without(1), "waits", "serves"},
		{"two disks go back, a node is down", three.rollBack(1, 2).without(1), "waits", "loses"},
	} {
		if byDefault, trusted := outcome(NoFlaw, c.world), outcome(TrustDisks, c.world); byDefault != c.byDefault || trusted != c.trusted {
			t.Errorf("%s: the range %s by default, and %s with trusted disks", c.name, byDefault, trusted)
		}
	}
}
