package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// Kind names a way to fail, or an operation that faults are made to interrupt.
type Kind string

// The operations. They run through the admin API around a round's faults.
const (
	split    Kind = "split"
	merge    Kind = "merge"
	transfer Kind = "transfer"
	move     Kind = "move"
)

var operations = []Kind{split, transfer, move, merge}

// mostClocksWrong is the one kind of fault that moves the cluster's own time.
const mostClocksWrong Kind = "wrong-clocks"

// maxSkew is the most by which the promises let two clocks differ.
const maxSkew = 250 * time.Millisecond

// spare is how many of a range's five replicas may fail, and leave a proved majority.
// One that has rebooted counts as failed for the whole round, since it may not be proved again.
const spare = 2

// harm is what a fault does to its victims' disks, once they are dead.
type harm int

const (
	unharmed harm = iota
	emptied
	restored
	rolledBack
	corrupted
)

// clash is a sort of fault of which a round has at most one.
type clash int

const (
	// Two that touch disks could take a majority's data between them.
	ofDisks clash = iota + 1
	// Nothing can tell that a holder and its clock peer were both frozen, and a node whose
	// monotonic clock stops lists leases by its wall clock.
	ofClocks
	// A range with two rebooted replicas and a lost one rightly waits for an operator.
	ofReboots
)

// hazard is one kind of fault.
type hazard struct {
	kind Kind
	// draw returns the lab's faults, and how many replicas of one range they can put
	// out of use. The first fault's nodes are the victims, unless it is inbound.
	draw func(aim) (faults []lab.Fault, cost int)
	// choose picks the victims of a kind that has no draw, and sets no fault of the lab's.
	choose func(aim) []lab.NodeID
	script script
	// disables means that the victims cannot serve, whatever leases they still list.
	disables bool
	inbound  bool
	// stops sends the victim SIGTERM first. restarts starts the victims again at once.
	stops, restarts bool
	harm            harm
	// exits means that a victim is right to stop by itself.
	exits bool
	// alone keeps other faults out of the round.
	alone bool
	// needsTraffic keeps the kind out of quiet rounds.
	needsTraffic bool
	// clash need not be set for a kind that does harm.
	clash clash
}

// clashes reports whether two kinds must be kept out of one round.
func (h hazard) clashes(with hazard) bool {
	sort := func(h hazard) clash {
		if h.harm != unharmed {
			return ofDisks
		}
		return h.clash
	}
	return h.alone || with.alone || sort(h) != 0 && sort(h) == sort(with)
}

// aim is what a fault is drawn from.
type aim struct {
	*rand.Rand
	cluster *lab.Cluster
	node    lab.Node
	// bystanders are the nodes at which no fault of the round is aimed, in random order.
	bystanders []lab.NodeID
}

// some returns the victim and other nodes, from least to most in all.
func (a aim) some(least, most int) []lab.NodeID {
	rest := slices.DeleteFunc(a.cluster.IDs(a.node.ID), func(id lab.NodeID) bool { return slices.Contains(a.bystanders, id) })
	return slices.Concat(a.victim(), a.bystanders, rest)[:least+a.IntN(most-least+1)]
}

func (a aim) victim() []lab.NodeID { return []lab.NodeID{a.node.ID} }

func (a aim) region(name string) []lab.NodeID {
	ids, _ := a.cluster.InRegion(name) // The name is one of the lab's.
	return ids
}

func (a aim) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(a.Int64N(int64(most-least)))).Round(time.Millisecond)
}

func pick[T Kind | lab.Fault | lab.NodeID | time.Duration | string](r *rand.Rand, choices ...T) T {
	return choices[r.IntN(len(choices))]
}

func cut(from, to []lab.NodeID) lab.Fault { return lab.Fault{Kind: lab.Cut, Nodes: from, To: to} }

func plain(kind lab.Kind) func(aim) ([]lab.Fault, int) {
	return func(a aim) ([]lab.Fault, int) { return []lab.Fault{{Kind: kind, Nodes: a.victim()}}, 1 }
}

// slowed is a hiccup that should move nothing, or a delay that must, or one in
// between, where a node may be too slow to serve and not slow enough to be replaced.
func slowed(kind lab.Kind) func(aim) ([]lab.Fault, int) {
	return func(a aim) ([]lab.Fault, int) {
		const ms = time.Millisecond
		by := pick(a.Rand, a.between(100*ms, 400*ms), a.between(400*ms, 1200*ms), a.between(1200*ms, 5000*ms))
		return []lab.Fault{{Kind: kind, Nodes: a.victim(), By: by}}, 1
	}
}

// powerLoss slows the syncs first, so that there is much to lose.
func powerLoss(nodes []lab.NodeID) []lab.Fault {
	return []lab.Fault{{Kind: lab.SlowDisk, Nodes: nodes, By: 100 * time.Millisecond}, {Kind: lab.PowerLoss, Nodes: nodes}}
}

var hazards = []hazard{
	{kind: "kill", draw: plain(lab.Kill)},
	{kind: "restart", draw: plain(lab.Kill), restarts: true},
	{kind: "stop", draw: plain(lab.Kill), stops: true},
	{kind: "pause", draw: plain(lab.Pause), disables: true},
	// Only the wall clock can tell its victim that time has passed. That clock is never
	// also far wrong, since each fault of a round has a victim of its own.
	{kind: "freeze", draw: plain(lab.Freeze), disables: true, clash: ofClocks},
	{kind: "freeze-machine", script: frozenMachine, disables: true, clash: ofClocks, draw: func(a aim) ([]lab.Fault, int) {
		faults := []lab.Fault{{Kind: lab.Isolate, Nodes: a.victim()}, {Kind: lab.FreezeMachine, Nodes: a.victim()}}
		return faults[a.IntN(2):], 1
	}},
	{kind: "isolate", draw: plain(lab.Isolate), disables: true},
	{kind: "mute", disables: true, draw: func(a aim) ([]lab.Fault, int) {
		return []lab.Fault{cut(a.victim(), a.cluster.IDs(a.node.ID))}, 1
	}},
	{kind: "deaf", disables: true, inbound: true, draw: func(a aim) ([]lab.Fault, int) {
		return []lab.Fault{cut(a.cluster.IDs(a.node.ID), a.victim())}, 1
	}},
	{kind: "partial", draw: func(a aim) ([]lab.Fault, int) {
		x, y, cost := a.victim(), []lab.NodeID{pick(a.Rand, a.cluster.IDs(a.node.ID)...)}, 1
		if other := pick(a.Rand, lab.Regions[:]...); other != a.node.Region {
			x, y, cost = a.region(a.node.Region), a.region(other), spare
		}
		return []lab.Fault{cut(x, y), cut(y, x)}, cost
	}},
	{kind: "delay", draw: slowed(lab.Delay)},
	{kind: "slow-link", draw: func(a aim) ([]lab.Fault, int) {
		return []lab.Fault{{Kind: lab.SlowLink, Nodes: a.victim(), Rate: 20_000 + a.Int64N(200_000)}}, 1
	}},
	{kind: "stall-disk", draw: plain(lab.StallDisk), disables: true},
	{kind: "slow-disk", draw: slowed(lab.SlowDisk)},
	{kind: "full-disk", draw: plain(lab.FullDisk), exits: true},
	{kind: "power-loss", restarts: true, clash: ofReboots, draw: func(a aim) ([]lab.Fault, int) { return powerLoss(a.victim()), 1 }},
	{kind: "corrupt", draw: plain(lab.Kill), script: wrongByte, harm: corrupted, restarts: true},
	{kind: "bad-tables", script: badTables, clash: ofDisks, choose: func(a aim) []lab.NodeID { return a.some(1, len(a.cluster.Nodes)) }},
	{kind: "late-mount", script: lateMount, clash: ofDisks, draw: func(a aim) ([]lab.Fault, int) {
		victims := a.some(1, spare+1)
		return []lab.Fault{{Kind: lab.Kill, Nodes: victims}}, len(victims)
	}},
	{kind: "twin", script: twins, choose: func(a aim) []lab.NodeID { return a.some(1, spare+1) }},
	{kind: "old-machine", script: oldMachines, clash: ofDisks, choose: func(a aim) []lab.NodeID { return a.some(1, spare+1) }},
	{kind: "staging", script: staging, choose: func(a aim) []lab.NodeID { return a.cluster.IDs() }},
	{kind: "neighbour", script: neighbour, harm: emptied, restarts: true, exits: true, draw: func(a aim) ([]lab.Fault, int) {
		two := a.some(2, 2)
		return []lab.Fault{{Kind: lab.Kill, Nodes: two[:1]}, {Kind: lab.Kill, Nodes: two[1:]}}, 2
	}},
	{kind: "backup", script: backupEpisode, needsTraffic: true, choose: func(a aim) []lab.NodeID { return a.cluster.IDs() }},
	{kind: "recover", script: recoverEpisode, alone: true, choose: func(a aim) []lab.NodeID { return a.cluster.IDs() }},
	{kind: "split-crash", script: splitCrash, clash: ofReboots, draw: func(a aim) ([]lab.Fault, int) {
		// Slow syncs widen the moments at which only some of a split is on the disk.
		return []lab.Fault{{Kind: lab.SlowDisk, Nodes: a.victim(), By: a.between(0, 50*time.Millisecond)}}, 1
	}},
	{kind: "empty-disk", draw: plain(lab.Kill), harm: emptied, restarts: true},
	{kind: "old-disk", draw: plain(lab.Kill), harm: restored, restarts: true},
	{kind: "rollback", draw: plain(lab.Kill), harm: rolledBack, restarts: true},
	{kind: "skew", draw: func(a aim) ([]lab.Fault, int) {
		by := pick(a.Rand, -maxSkew/2, maxSkew/2)
		return []lab.Fault{{Kind: lab.Skew, Nodes: a.victim(), By: by}, {Kind: lab.Skew, Nodes: a.cluster.IDs(a.node.ID), By: -by}}, 0
	}},
	// No time limit is promised under such a clock, until it is put right.
	{kind: "wrong-clock", script: wrongClocks, draw: func(a aim) ([]lab.Fault, int) {
		by := pick(a.Rand, -3*time.Hour, -5*time.Second, 5*time.Second, 3*time.Hour)
		return []lab.Fault{{Kind: lab.Skew, Nodes: a.victim(), By: by}}, spare + 1
	}},
	{kind: mostClocksWrong, script: wrongClocks, clash: ofClocks, draw: func(a aim) ([]lab.Fault, int) {
		const year = 365 * 24 * time.Hour
		nodes, by := len(a.cluster.Nodes), pick(a.Rand, -year, -time.Hour, 15*time.Minute, time.Hour, year)
		return []lab.Fault{{Kind: lab.Skew, Nodes: a.some(nodes/2+1, nodes), By: by}}, spare + 1
	}},
	{kind: "region", disables: true, draw: func(a aim) ([]lab.Fault, int) {
		lost := a.region(a.node.Region)
		fault := pick(a.Rand, lab.Fault{Kind: lab.Kill, Nodes: lost}, lab.Fault{Kind: lab.Isolate, Nodes: lost}, cut(lost, a.cluster.IDs(lost...)))
		return []lab.Fault{fault}, spare
	}},
	// These two are timed from when the nodes are back.
	{kind: "kill-all", restarts: true, alone: true, draw: func(a aim) ([]lab.Fault, int) {
		return []lab.Fault{{Kind: lab.Kill, Nodes: a.cluster.IDs()}}, 0
	}},
	{kind: "blackout", restarts: true, alone: true, draw: func(a aim) ([]lab.Fault, int) { return powerLoss(a.cluster.IDs()), 0 }},
}

// Kinds lists every kind of fault, and then every operation.
func Kinds() []string {
	var names []string
	for _, h := range hazards {
		names = append(names, string(h.kind))
	}
	for _, op := range operations {
		names = append(names, string(op))
	}
	return names
}

// menu is what a run may choose from.
type menu struct {
	hazards    []hazard
	operations []Kind
}

// newMenu takes no names to mean all.
func newMenu(names []string) (menu, error) {
	for _, name := range names {
		if !slices.Contains(Kinds(), name) {
			return menu{}, fmt.Errorf("no fault is called %q: there are %s", name, strings.Join(Kinds(), ", "))
		}
	}
	left := func(k Kind) bool { return len(names) > 0 && !slices.Contains(names, string(k)) }
	return menu{
		hazards:    slices.DeleteFunc(slices.Clone(hazards), func(h hazard) bool { return left(h.kind) }),
		operations: slices.DeleteFunc(slices.Clone(operations), left),
	}, nil
}
