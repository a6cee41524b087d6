package allocator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

type change func(*world)

func silent(d time.Duration, ids ...ranges.NodeID) change {
	return func(w *world) { w.silence(d, ids...) }
}

func dead(ids ...ranges.NodeID) change { return silent(deadAfter+1, ids...) }

func leaving(ids ...ranges.NodeID) change {
	return func(w *world) {
		for _, id := range ids {
			w.node(id).Decommissioning = true
		}
	}
}

func joins(replicas int) change { return func(w *world) { w.join(replicas) } }

func has(id ranges.NodeID, replicas int) change {
	return func(w *world) { w.heartbeat(id, func(b *membership.Heartbeat) { b.Replicas = replicas }) }
}

func reports(id ranges.NodeID, edit func(*membership.Heartbeat)) change {
	return func(w *world) { w.heartbeat(id, edit) }
}

func room(id ranges.NodeID, bytes int64) change {
	return reports(id, func(b *membership.Heartbeat) { b.Room = &bytes })
}

func upFor(d time.Duration, ids ...ranges.NodeID) change {
	return func(w *world) {
		for _, id := range ids {
			w.heartbeat(id, func(b *membership.Heartbeat) { b.Since = w.live.Now - d })
		}
	}
}

func hears(id ranges.NodeID, healthy bool) change {
	return func(w *world) { w.peers = append(w.peers, stats.PeerStatus{Node: id, Healthy: healthy}) }
}

func TestPlanMove(t *testing.T) {
	const settled = "1 4 2 5 3"
	replaced := func(w *world) { w.join(0); w.node(4).ReplacedBy = 10 }
	toWest := func(w *world) { w.place(placement.Policy{Regions: []string{"west"}}) }
	full, tight := func(b *membership.Heartbeat) { b.Full = true }, func(b *membership.Heartbeat) { b.Tight = true }
	busy := func(b *membership.Heartbeat) { b.Load = 25_000 }
	toFifteen := func(w *world) {
		for range 6 {
			w.join(100)
		}
	}
	for _, c := range []struct {
		name, replicas string
		changes        []change
		waited         waited
		want           string
	}{
		{"in place", settled, nil, waited{}, "rest"},

		{"silent for just the delay", "1 4? 2 5 3", []change{silent(deadAfter, 4)}, waited{}, "rest"},
		{"dead", "1 4? 2 5 3", []change{dead(4)}, waited{}, "add 7 for 4"},
		{"dead by its heartbeats, but heard here", settled, []change{dead(4), hears(4, true)}, waited{}, "rest"},
		{"dead, and so is the only other in its region", "1 4? 2 5 3", []change{dead(4, 7)}, waited{}, "rest"},
		{"a lost region", "1 4 2 5 3?", []change{dead(3, 6, 9)}, waited{}, "rest"},
		{"a lost region does not hold up another's repair", "1 4? 2 5 3?", []change{dead(3, 6, 9, 4)}, waited{}, "add 7 for 4"},
		{"a wiped disk", "1 4? 2 5 3", []change{replaced}, waited{}, "add 10 for 4"},
		{"whose heir is fuller than its neighbour", "1 4? 2 5 3", []change{replaced, has(10, 101)}, waited{}, "add 10 for 4"},
		{"whose heir has gone silent", "1 4? 2 5 3", []change{replaced, silent(restAfter+1, 10)}, waited{}, "add 7 for 4"},
		{"a node that this one has not yet heard of", "1 10 2 5 3", nil, waited{}, "postpone"},
		{"four voters", "1 2 5 3", []change{has(7, 99)}, waited{}, "add 7 for 0"},
		{"six voters", "1 4 7 2 5 3", []change{has(7, 101)}, waited{}, "swap 0 for 7"},

		{"a region whose first node is just back", "1 4 2 5 3?", []change{dead(3, 6), upFor(deadAfter, 9)}, waited{}, "rest"},
		{"which is heard before its first heartbeat", "1 4 2 5 3?", []change{dead(3, 6, 9), hears(9, true)}, waited{}, "rest"},
		{"whose other nodes have had time to boot", "1 4 2 5 3?", []change{dead(3, 6), upFor(deadAfter+1, 9)}, waited{}, "add 9 for 3"},
		{"one node's restart is not a region's return", "1 4 2 5 3?", []change{dead(3), upFor(0, 9), has(9, 99)}, waited{}, "add 9 for 3"},
		{"a region that is mostly dead", "1 4 2 5 3?", []change{toFifteen, dead(3, 6, 12)}, waited{}, "rest"},
		{"a repair spares a node that is short of room", "1 4 2 5 3?", []change{dead(3), has(9, 99), reports(9, tight)}, waited{}, "add 6 for 3"},
		{"or that holds a hot range", "1 4 2 5 3?", []change{dead(3), has(9, 99), reports(9, busy)}, waited{}, "add 6 for 3"},
		{"unless there is no other", "1 4? 2 5 3", []change{dead(4), reports(7, tight)}, waited{}, "add 7 for 4"},

		{"a repair goes where the replica fits", "1 4 2 5 3?", []change{dead(3), has(9, 99), room(9, heldBytes-1)}, waited{}, "add 6 for 3"},
		{"if only just", "1 4? 2 5 3", []change{dead(4), room(7, heldBytes)}, waited{}, "add 7 for 4"},
		{"and waits if it fits nowhere", "1 4? 2 5 3", []change{dead(4), room(7, heldBytes-1)}, waited{}, "rest [7]"},
		{"as does a decommission", settled, []change{leaving(4), room(7, 0)}, waited{}, "rest [7]"},
		{"and an heir needs room too", "1 4? 2 5 3", []change{replaced, room(10, 0)}, waited{}, "add 7 for 4"},
		{"a learner has taken its room", "1 4? 2 5 3 7L", []change{dead(4), room(7, 0)}, waited{}, "swap 7 for 4"},
		{"a disk that is not needed is not in the way", settled, []change{has(7, 50), room(7, 0)}, waited{}, "rest"},

		{"a full disk", settled, []change{reports(4, full)}, waited{}, "add 7 for 4"},
		{"whose neighbour is short of room too", settled, []change{reports(4, full), reports(7, tight)}, waited{}, "rest"},
		{"a node that has shed just enough is not filled again", settled, []change{has(7, 50), reports(7, tight)}, waited{}, "rest"},

		{"decommissioning", settled, []change{leaving(4)}, waited{}, "add 7 for 4"},
		{"decommissioning waits for a node that is restarting", settled, []change{leaving(4), hears(7, false)}, waited{}, "rest"},
		{"and for one that is drained", settled, []change{leaving(4), func(w *world) { w.node(7).Draining = true }}, waited{}, "rest"},
		{"and for one that is full", settled, []change{leaving(4), func(w *world) { w.heartbeat(7, func(b *membership.Heartbeat) { b.Full = true }) }}, waited{}, "rest [7]"},
		{"but not for one that is dead", settled, []change{leaving(4), dead(7), has(6, 99)}, waited{}, "add 6 for 4"},
		{"decommissioning in a region just lost", "1 4 2 5 3?", []change{silent(time.Minute, 3, 6, 9), leaving(3)}, waited{}, "add 8 for 3"},
		{"too few nodes would stay", settled, []change{leaving(4, 6, 7, 8, 9)}, waited{}, "rest"},

		{"a new home", settled, []change{toWest, has(4, 101), has(9, 99)}, waited{}, "add 9 for 4"},
		{"a new home that is lost", "1 4 2 5 3?", []change{toWest, dead(3, 6, 9)}, waited{}, "rest"},

		{"a new node", settled, []change{joins(0), has(4, 101)}, waited{}, "add 10 for 4"},
		{"a gap of 4%", settled, []change{has(7, 96)}, waited{}, "rest"},
		{"a gap of 5%", settled, []change{has(7, 96), has(4, 101)}, waited{}, "add 7 for 4"},
		{"a new node, and a voter that is behind", "1 4 2 5? 3", []change{joins(0)}, waited{}, "rest"},
		{"a node that has not reported", settled, []change{func(w *world) { delete(w.live.Heartbeats, 7); w.node(7).Joined = w.live.Now }}, waited{}, "postpone"},
		{"others' repairs are filling the new node", "1 7 2 5 3", []change{replaced, func(w *world) {
			w.heartbeat(8, func(b *membership.Heartbeat) { b.Peers = []ranges.NodeID{4} })
		}}, waited{}, "postpone"},

		{"a learner that is behind", settled + " 7L?", []change{leaving(4)}, waited{inAll: learnerTimeout - 1, unfit: unfitTimeout - 1}, "watch"},
		{"whose node stays unfit", settled + " 7L?", []change{leaving(4)}, waited{unfit: unfitTimeout}, "drop 7"},
		{"that never catches up", settled + " 7L?", []change{leaving(4)}, waited{inAll: learnerTimeout}, "drop 7"},
		{"that has caught up", settled + " 7L", []change{leaving(4)}, waited{}, "swap 7 for 4"},
		{"that this holder would not have chosen", settled + " 7L", []change{leaving(4), joins(0)}, waited{}, "swap 7 for 4"},
		{"in a region that does not need it", settled + " 8L", []change{leaving(4)}, waited{}, "drop 8"},
		{"on a node that is leaving", settled + " 7L", []change{leaving(7)}, waited{}, "drop 7"},
		{"for a node that has come back", settled + " 7L", []change{has(7, 150)}, waited{}, "drop 7"},
		{"for the holder's own replica", settled + " 7L", []change{leaving(1)}, waited{}, "swap 7 for 1"},

		{"joint", "1 4- 2 5 3 7+", nil, waited{}, "leave"},
		{"joint, with the holder outgoing", "1- 4 2 5 3 7+", nil, waited{}, "rest"},
	} {
		w, r := newWorld(9), held(1, c.replicas)
		for _, change := range c.changes {
			change(w)
		}
		if got := planMove(&r, w.cluster(), &flow{}, c.waited).String(); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestMovesForLoadAndBytes(t *testing.T) {
	limits := placement.Weight{Bytes: 8 * heldBytes, Load: 1000}
	serves := func(id ranges.NodeID, load float64) change {
		return reports(id, func(b *membership.Heartbeat) { b.Load = load })
	}
	stores := func(id ranges.NodeID, bytes int64) change {
		return reports(id, func(b *membership.Heartbeat) { b.Bytes = bytes })
	}
	busy := []change{serves(1, 4000), serves(4, 4000)}
	for _, c := range []struct {
		name    string
		load    int
		lasting bool
		changes []change
		want    string
	}{
		{"a busy holder", 500, true, busy, "add 7 for 1"},
		{"in a burst", 500, false, busy, "rest"},
		{"whose range is no part of that", 124, true, busy, "rest"},
		{"or is most of it", 2001, true, busy, "rest"},
		{"whose lease has a cool replica to go to", 500, true, []change{serves(1, 4000), serves(4, 2000)}, "rest"},
		{"whose neighbour is nearly as busy", 500, true, append(busy, serves(7, 2200)), "rest"},
		{"counts bring no busy range to a busy node", 500, false, []change{serves(1, 3000), serves(4, 3000), serves(7, 3000), has(7, 50)}, "rest"},
		{"but an idle one", 0, false, []change{serves(1, 3000), serves(4, 3000), serves(7, 3000), has(7, 50), has(4, 110)}, "add 7 for 4"},
		{"a heavy node", 0, false, []change{stores(5, 4*limits.Bytes+1)}, "add 8 for 5"},
		{"a gap of four ranges", 0, false, []change{stores(5, 4*limits.Bytes)}, "rest"},
		{"a gap of a twentieth of the room", 0, false, []change{stores(5, 1e6), room(5, 20e6)}, "rest"},
		{"a gap of a tenth", 0, false, []change{stores(5, 1e6), stores(8, 9e5)}, "rest"},
		{"beside a node that does not say what it has", 0, false, []change{stores(5, 1e6), reports(8, func(b *membership.Heartbeat) { b.Room = nil })}, "rest"},
		{"counts bring no large range to a heavy node", 0, false, []change{stores(8, 1e6), has(8, 50)}, "rest"},
	} {
		w, r := newWorld(9), held(1, "1 4 2 5 3")
		for id := range w.live.Heartbeats {
			room(id, 4*limits.Bytes)(w)
		}
		for _, change := range c.changes {
			change(w)
		}
		var f flow
		f.recount(1, nil, 0)
		f.margin, r.Load, r.Preferred = 0, c.load, true
		cluster := w.cluster()
		cluster.limits, cluster.hot = limits, c.lasting
		p := planMove(&r, cluster, &f, waited{})
		if p.String() != c.want {
			t.Errorf("%s: got %s, want %s", c.name, p, c.want)
		} else if p.action == takeStep {
			f.expect(&r, p.move)
			r = held(1, fmt.Sprintf("1 4 2 5 3 %dL", p.step.Node))
			if got, want := planMove(&r, cluster, &f, waited{}).String(), strings.Replace(c.want, "add", "swap", 1); got != want {
				t.Errorf("%s: the move goes on with %s, want %s", c.name, got, want)
			}
		}
	}
}

func TestOnlyANodeThatIsShortOfCPUMovesReplicasForLoad(t *testing.T) {
	const load = 20_000
	for capacity, want := range map[int]bool{2 * load: false, 2*load - 1: true} {
		d := driver{cluster: &cluster{limits: placement.Weight{Load: DefaultSplitLoad}}}
		d.noteLoad(load, capacity, 1)
		if d.noteLoad(load, capacity, clock.Mono(1).Add(2*hotFor)); d.cluster.hot != want {
			t.Errorf("with a capacity of %d, hot is %v", capacity, d.cluster.hot)
		}
	}
}

func TestALearnerThatItsNodeRefusesIsDroppedAtOnce(t *testing.T) {
	w, r := newWorld(9), held(1, "1 4 2 5 3 7L?")
	leaving(4)(w)
	r.Followers[len(r.Followers)-1].Refused = true
	if got := planMove(&r, w.cluster(), &flow{}, waited{}).String(); got != "drop 7" {
		t.Errorf("got %s", got)
	}
}

func TestWeights(t *testing.T) {
	// Every node has 100 replicas.
	var reports []stats.Report
	for id := range ranges.ID(20) {
		reports = append(reports, held(id, []string{"1 4 2 5 3", "1 4 2 5 6"}[id%2]))
	}
	f := flow{holders: 7}
	f.weigh(reports, newWorld(9).cluster())
	for region, want := range map[string]int{"east": 5, "west": 10, "elsewhere": 7} {
		if got := f.weight(placement.Move{Add: placement.Node{Region: region}}); got != want {
			t.Errorf("%s: got %d, want %d", region, got, want)
		}
	}
}

func TestHolderStopsShortOfItsPartOfAGap(t *testing.T) {
	const holders, second = 10, clock.Mono(time.Second)
	w := newWorld(9)
	for id := range ranges.NodeID(9) {
		has(id+1, 1000)(w)
	}
	w.join(0)
	var f flow
	countedAt := second
	// run makes every move that the counts allow.
	run := func(now clock.Mono) (moves int) {
		f.recount(holders, func(ranges.NodeID) clock.Mono { return countedAt }, now)
		f.margin = 0
		for id := range ranges.ID(1000) {
			r := held(id+1, []string{"1 4 2 5 3", "1 7 2 5 3"}[id%2])
			if p := planMove(&r, w.cluster(), &f, waited{}); p.action == takeStep {
				if p.step.Node != 10 {
					t.Fatalf("%v is not towards the new node", p)
				}
				moves++
				f.expect(&r, p.move)
				f.end(r.Desc.ID, now)
			}
		}
		return moves
	}
	// The new node's share is 750, and this holder's part of that is 75.
	if moves := run(2 * second); moves < 30 || moves > 40 {
		t.Errorf("%d moves, want about half of 75", moves)
	}
	if moves := run(3 * second); moves != 0 {
		t.Errorf("%d more moves on the same counts", moves)
	}
	has(10, 375)(w)
	countedAt = 4 * second
	if run(5*second) == 0 {
		t.Error("no moves on newer counts")
	}
}

func TestAHolderReadsAndUsesOnlyItsNeighbourhood(t *testing.T) {
	for _, nodes := range []int{9, 300, 999} {
		w := newWorld(nodes)
		topology, _ := w.view.Topology()
		desc := &ranges.Descriptor{ID: 1, Replicas: topology.NewDealer().Deal([]string{"east"})}
		for _, member := range desc.Replicas[1:] {
			hears(member.Node, member.Node != desc.Replicas[1].Node)(w)
		}
		near, far := neighbourhood(w.view, 1, w.peers)
		if len(near) > 3*17 || len(near)+len(far) != nodes || nodes == 9 && len(far) > 0 {
			t.Errorf("of %d nodes, %d are near and %d far", nodes, len(near), len(far))
		}
		for id := range far {
			delete(w.live.Heartbeats, id)
		}
		w.live.Unread = far
		r := heldAs(desc, func(ranges.NodeID) bool { return true })
		if p := planMove(&r, w.cluster(), &flow{}, waited{}); p.action != rest {
			t.Errorf("with %d nodes and nothing wrong, the plan is %v", nodes, p)
		}
		dead(desc.Replicas[1].Node)(w)
		if p := planMove(&r, w.cluster(), &flow{}, waited{}); p.move.Remove != desc.Replicas[1].Node || far[p.move.Add.ID] {
			t.Errorf("with %d nodes, the plan for a dead one is %v", nodes, p)
		}
	}
}

// readNeighbourhood leaves node 1 with only the heartbeats that it would have read.
func (w *world) readNeighbourhood() {
	_, w.live.Unread = neighbourhood(w.view, 1, w.peers)
	for id := range w.live.Unread {
		delete(w.live.Heartbeats, id)
	}
}

func TestARangeLeavesNodesWhosePeersAreAllLeavingToo(t *testing.T) {
	w, r := newWorld(12), held(1, "1 4 2 5 3")
	leaving(1, 2, 3, 4, 5)(w)
	for _, f := range r.Followers {
		hears(f.Replica.Node, true)(w)
	}
	w.readNeighbourhood()
	if p := planMove(&r, w.cluster(), &flow{}, waited{}); p.action != takeStep {
		t.Errorf("the plan is %v", p)
	}
}

func TestANodeOfALostRegionIsDecommissionedHoweverLargeThatIs(t *testing.T) {
	for _, nodes := range []int{9, 90, 999} {
		w := newWorld(nodes)
		topology, _ := w.view.Topology()
		desc := &ranges.Descriptor{ID: 1, Replicas: topology.NewDealer().Deal([]string{"east"})}
		for id := ranges.NodeID(3); int(id) <= nodes; id += 3 {
			dead(id)(w)
		}
		for _, member := range desc.Replicas[1:] {
			if hears(member.Node, member.Region != "west")(w); member.Region == "west" {
				leaving(member.Node)(w)
			}
		}
		w.readNeighbourhood()
		r := heldAs(desc, func(id ranges.NodeID) bool { return regionOf(id) != "west" })
		if p := planMove(&r, w.cluster(), &flow{}, waited{}); p.action != takeStep {
			t.Errorf("with %d nodes, the plan is %v", nodes, p)
		}
	}
}
