package admission

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

func from(caller uint32, req *api.Request) *api.Request {
	req = proto.CloneOf(req)
	req.Caller = caller
	return req
}

func TestCallersTakeTurnsWithinTheirClientsTurn(t *testing.T) {
	n := newNode(t, 0)
	relay := n.NewClient(nil)
	n.add(relay, "a", from(1, balance), 4)
	n.add(relay, "b", from(2, balance), 2)
	n.add(relay, "c", from(3, balance), 1)
	n.add(n.NewClient(nil), "x", balance, 3)
	for _, j := range n.expect("with one caller's backlog first", "axbxcxabaa") {
		j.Finish(0)
	}
	if left := len(relay.callers.others) + relay.callers.usual.tickets; left != 0 {
		t.Errorf("%d callers or tickets are still counted", left)
	}
}

func TestEachCallersRequestsAreRefusedByTheirOwnAge(t *testing.T) {
	n := newNode(t, 0)
	relay := n.NewClient(nil)
	n.add(relay, "a", from(1, balance), 2)
	n.add(relay, "b", from(2, balance), 2)
	n.advance(maxWait)
	n.add(relay, "B", from(2, balance), 1)
	n.add(relay, "C", from(3, balance), 1)
	n.advance(1)
	if expired := n.queues.expire(n.now()); len(expired) != 4 {
		t.Errorf("%d requests were refused", len(expired))
	}
	n.expect("after the old ones were refused", "BC")
}

func TestACallerThatFillsItsMemoryLeavesRoomForAnother(t *testing.T) {
	for name, newTaker := range map[string]func(node) func(CallerID) bool{
		"arriving": func(n node) func(CallerID) bool {
			return func(id CallerID) bool { return new(n.Arrive(id)).Claim(100) }
		},
		"being routed": func(n node) func(CallerID) bool {
			return func(id CallerID) bool { return n.Reserve(id, CallOverhead) == nil }
		},
		"at the holder": func(n node) func(CallerID) bool {
			relay := n.NewClient(nil)
			return func(id CallerID) bool { return n.add(relay, "", from(uint32(id), post), 1) == 1 }
		},
	} {
		take := newTaker(newNode(t, 1<<20))
		for take(1) {
		}
		if !take(2) {
			t.Errorf("%s, the second caller was refused", name)
		}
	}
}

func TestManyCallersThatFillTheirMemoryLeaveRoomForAnother(t *testing.T) {
	for _, c := range []struct {
		budget int64
		floods CallerID
		calls  int
	}{{1 << 20, 16, 1}, {minBudget, 8, 16}, {minBudget, 1000, 1}} {
		n := newNode(t, c.budget)
		call := func(id CallerID) bool { return new(n.Arrive(id)).Claim(100) && n.Reserve(id, CallOverhead) == nil }
		for id := range c.floods {
			for new(n.Arrive(id)).Claim(100) || n.Reserve(id, CallOverhead) == nil {
			}
		}
		for i := range c.calls {
			if !call(c.floods) {
				t.Fatalf("%+v: a caller with %d calls open was refused", c, i)
			}
		}
	}
}
