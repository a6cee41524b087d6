package consensus

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// unevenLogs leaves only replicas 3 to 5 of five. Replica 1 led, and only replica 3 has its last
// entry, which it has relayed. The result is the relay to replica 5.
func unevenLogs(t *testing.T) (*cluster, *Message) {
	c, leader := ledByOne(t, 5)
	leader.write("a", Announced)
	c.nodes[3].host.SetTime(100)
	c.isolate(2, 4, 5)
	leader.write("b", Urgent)
	c.isolate(1, 2)
	if c.nodes[3].Relay(100); len(c.queue) > 0 {
		t.Fatal("an old entry was relayed")
	}
	c.nodes[3].Relay(99)
	if len(c.queue) != 2 {
		t.Fatalf("the other two followers are sent %+v", c.queue)
	}
	relay := &c.queue[1]
	c.queue = nil
	return c, relay
}

func anyCommand([]byte) bool { return true }

func TestRelayLetsAFollowerThatWasBehindWin(t *testing.T) {
	c, relay := unevenLogs(t)
	c.nodes[5].TakeRelay(relay, 1, anyCommand)
	c.nodes[5].TakeRelay(relay, 1, anyCommand)
	c.settle()
	c.wantApplied(5, "a") // A relay commits nothing.
	c.elect(5).write("c", Announced)
	c.wantApplied(4, "a", "b", "c")
}

func TestRelayIsIgnored(t *testing.T) {
	for name, spoil := range map[string]func(m *Message, leader *ranges.ReplicaID, genuine *func([]byte) bool){
		"from another term":         func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.Term++ },
		"with another term's entry": func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.entries[0].Term++ },
		"after a gap":               func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.index++ },
		"under another leader":      func(_ *Message, leader *ranges.ReplicaID, _ *func([]byte) bool) { *leader = 2 },
		"with an entry that is forged": func(_ *Message, _ *ranges.ReplicaID, genuine *func([]byte) bool) {
			*genuine = func([]byte) bool { return false }
		},
	} {
		c, relay := unevenLogs(t)
		leader, genuine := ranges.ReplicaID(1), anyCommand
		spoil(relay, &leader, &genuine)
		c.nodes[5].TakeRelay(relay, leader, genuine)
		if c.settle(); c.campaign(5) {
			t.Errorf("a relay %s was taken", name)
		}
	}
}
