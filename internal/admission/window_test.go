package admission

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

func TestCallersShareTheSpareWindow(t *testing.T) {
	n := newNode(t, 0)
	cl, relay := n.NewClient(nil), n.NewClient(nil)
	expect := func(when string, wantSpare, wantParked uint32) {
		t.Helper()
		if spare, parked := cl.Window(); spare != wantSpare || parked != wantParked {
			t.Errorf("%s: spare %d and parked %d, want %d and %d", when, spare, parked, wantSpare, wantParked)
		}
	}
	n.add(cl, "", internal, 100)
	n.add(cl, "", &api.Request{Urgent: true}, 100)
	expect("with only requests that need no room", SpareWindow, 0)
	for caller := range uint32(3) {
		n.add(relay, "", from(caller, balance), 4)
	}
	expect("with a few requests", SpareWindow-12, 0)
	n.add(cl, "", balance, SpareWindow)
	expect("once it is full", SpareWindow/4, 0)

	jobs := n.start()
	for _, j := range jobs {
		j.Park()
	}
	if !cl.WindowGrew() {
		t.Error("the client is not to be told of its parked requests")
	}
	expect("with all of them parked", SpareWindow, SpareWindow)
	for _, j := range jobs {
		j.Requeue()
	}
	expect("with all queued again", SpareWindow/4, 0)
	for _, j := range n.start() {
		j.Finish(0)
	}
	expect("with all answered", SpareWindow, 0)
}

func TestWindowsAreEnforcedOnceTheNodeHasStayedFull(t *testing.T) {
	n := newNode(t, 0)
	flooding, steady := n.NewClient(nil), n.NewClient(nil)
	n.add(flooding, "", balance, 10*SpareWindow)
	n.advance(WindowTime - 1)
	if _, enforced := flooding.Room(); enforced {
		t.Error("a burst is held to its window")
	}
	n.advance(1)
	if room, enforced := flooding.Room(); !enforced || room != 0 {
		t.Errorf("a flood has room for %d more", room)
	}
	if room, _ := steady.Room(); room < SpareWindow {
		t.Errorf("another client has room for only %d", room)
	}
	for _, j := range n.start()[SpareWindow:] {
		j.Finish(0)
	}
	if _, enforced := flooding.Room(); enforced {
		t.Error("a node that has caught up still enforces windows")
	}
}

func TestANodeThatAnswersPromptlyOffersAllOfTheSpareWindow(t *testing.T) {
	// Each of 20 clients has 50 posts in flight at all times.
	spareAt := func(replication time.Duration) (uint32, bool) {
		n := newNode(t, 0)
		clients := make([]*Client, 20)
		for i := range clients {
			clients[i] = n.NewClient(nil)
		}
		var replicating []*testJob
		for range 20 {
			for _, j := range replicating {
				j.Finish(0)
			}
			for _, cl := range clients {
				n.add(cl, "", post, 50)
			}
			replicating = n.start()
			n.pass(replication)
		}
		n.add(clients[0], "", post, 1)
		n.pass(WindowTime)
		spare, _ := clients[0].Window()
		_, enforced := clients[0].Room()
		return spare, enforced
	}
	if spare, enforced := spareAt(WindowTime / 2); spare != SpareWindow || enforced {
		t.Errorf("with prompt answers the spare window is %d, and enforced is %t", spare, enforced)
	}
	if spare, enforced := spareAt(2 * WindowTime); spare != SpareWindow/20 || !enforced {
		t.Errorf("with slow answers the spare window is %d, and enforced is %t", spare, enforced)
	}
}

func TestANodeThatHasJustHadALongQueueOffersOnlyEqualShares(t *testing.T) {
	n := newNode(t, 0)
	first, second := n.NewClient(nil), n.NewClient(nil)
	n.add(first, "", balance, 10*SpareWindow)
	n.pass(longQueue + 1)
	for _, j := range n.start() {
		j.Finish(0)
	}
	n.add(first, "", balance, SpareWindow)
	n.add(second, "", balance, 1)
	if spare, _ := second.Window(); spare != SpareWindow/2 {
		t.Errorf("the spare window is %d", spare)
	}
}

func TestALongQueueNarrowsTheSpareWindowOnlyForAWhile(t *testing.T) {
	n := newNode(t, 0)
	clients := []*Client{n.NewClient(nil), n.NewClient(nil)}
	n.add(clients[0], "", balance, 10*SpareWindow)
	n.pass(longQueue + 1)
	// From then on, each client has SpareWindow posts in flight at all times, which are answered promptly.
	const replication = WindowTime / 4
	spareAfter := func(d time.Duration) uint32 {
		for range d / replication {
			replicating := n.start()
			n.pass(replication)
			for _, j := range replicating {
				j.Finish(0)
			}
			for _, cl := range clients {
				n.add(cl, "", post, SpareWindow)
			}
		}
		spare, _ := clients[1].Window()
		return spare
	}
	if soon, later := spareAfter(waryFor-WindowTime), spareAfter(2*WindowTime); soon != SpareWindow/2 || later != SpareWindow {
		t.Errorf("the spare window is %d, and then %d", soon, later)
	}
}

func TestSlowWritesWidenTheirCallersWindow(t *testing.T) {
	const writes = 100
	for _, c := range []struct {
		name            string
		queued, running time.Duration
		extra           uint32
	}{
		{"the usual write", 0, WindowTime / 2, 0},
		{"one that waits for a slow follower", 0, 2 * WindowTime, 3 * writes},
		{"one that waits for as long as in a flood", 0, 10 * WindowTime, 5 * writes},
		{"at a node that has a long queue itself", WindowTime, 2 * WindowTime, 0},
	} {
		n := newNode(t, 0)
		cl, other := n.NewClient(nil), n.NewClient(nil)
		n.add(cl, "", post, writes)
		n.pass(c.queued)
		jobs := n.start()
		n.pass(c.running)
		for _, j := range jobs {
			j.Ran(0, 0)
			j.Finish(0)
		}
		spare, _ := cl.Window()
		if others, _ := other.Window(); spare != SpareWindow+c.extra || others != SpareWindow {
			t.Errorf("%s: spare windows of %d and %d, want %d more for the first", c.name, spare, others, c.extra)
		}
	}
}
