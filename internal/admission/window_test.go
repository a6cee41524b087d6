package admission

import (
	"testing"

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
