package consensus

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// cluster is one range, with replica i alone on node i and a real log under each.
type cluster struct {
	t     *testing.T
	desc  *ranges.Descriptor
	nodes map[ranges.ReplicaID]*node
	// lose, if set, picks the messages that never arrive.
	lose func(*Message) bool
	// queue is on its way, and sent has every message so far, lost or not.
	queue, sent []Message
	// doubts is what every replica thinks of the others' disks.
	doubts proof.Doubts
}

// node is an Owner.
type node struct {
	lacking []ranges.ReplicaID
	*cluster
	*Group
	id    ranges.ReplicaID
	fs    *vfs.MemFS
	state replica.State
	// stalled keeps its log from syncing, and refusing makes Send fail.
	stalled, refusing bool
	// unreachable makes Send fail for one replica.
	unreachable ranges.ReplicaID
	// paced keeps it from reading entries back for followers.
	paced bool
	// applied has the data of each entry that had any, and latest the last such entry.
	applied []string
	latest  Entry
	// applying, if set, is called from inside Apply.
	applying func(Entry)
}

func newCluster(t *testing.T, voters ranges.ReplicaID) *cluster {
	c := &cluster{t: t, desc: &ranges.Descriptor{ID: 7, NextReplica: voters + 1}, nodes: make(map[ranges.ReplicaID]*node)}
	for id := range voters {
		c.desc.Replicas = append(c.desc.Replicas, ranges.Replica{ID: id + 1, Node: ranges.NodeID(id + 1)})
	}
	for _, member := range c.desc.Replicas {
		c.start(member.ID, vfs.NewCrashableMem(), c.origin())
	}
	return c
}

// ledByOne is newCluster once replica 1 has been elected, in term 2.
func ledByOne(t *testing.T, voters ranges.ReplicaID) (*cluster, *node) {
	c := newCluster(t, voters)
	leader := c.elect(1)
	c.sent = nil
	return c, leader
}

func (c *cluster) origin() replica.State { return replica.State{Desc: c.desc, Applied: replica.Origin} }

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// start replaces the replica's node by one with the given disk and state.
func (c *cluster) start(id ranges.ReplicaID, fs *vfs.MemFS, state replica.State) *node {
	log, err := raftlog.Open(fs, "log", func(raftlog.Key) uint64 { return state.Applied.Index }, raftlog.Options{})
	c.must(err)
	n := &node{cluster: c, id: id, fs: fs, state: state}
	n.Group = new(Group)
	err = n.Open(NewHost(log), &n.state, id, n)
	c.must(err)
	c.nodes[id] = n
	return n
}

// cutPower restarts the node with what it had synced, and nothing applied.
func (n *node) cutPower() *node {
	return n.start(n.id, n.fs.CrashClone(vfs.CrashCloneCfg{}), n.origin())
}

func (n *node) Send(m *Message) bool {
	if n.refusing || m.To == n.unreachable {
		return false
	}
	var copied Message
	r := wire.NewReader(m.Encode(nil))
	n.must(copied.Decode(&r))
	n.sent = append(n.sent, copied)
	if n.lose == nil || !n.lose(&copied) {
		n.queue = append(n.queue, copied)
	}
	return true
}

func (n *node) Apply(e Entry) {
	command, err := replica.DecodeCommand(e.Data)
	n.must(err)
	if n.state.Applied = e.Position; n.applying != nil {
		n.applying(e)
	}
	switch command.Kind {
	case replica.Write:
		n.applied, n.latest = append(n.applied, string(command.Data)), e
	case replica.Reconfigure:
		n.state.Desc, err = n.state.Desc.After(command.Step)
		n.must(err)
		if n.state.Desc.Removed(n.id) {
			n.Close()
			delete(n.nodes, n.id)
		} else {
			n.SetMembership(n.state.Desc)
		}
	default:
	}
}

func (n *node) LeaderChanged(Standing) {}

func (n *node) Claim() proof.Claim { return proof.Claim{} }

func (n *node) Weigh(id ranges.ReplicaID, _ proof.Claim) proof.Weight { return n.doubts.Of(id) }

func (n *node) PrefetchSteady(depth prefetch.Depth) { n.Prefetch(depth) }

func (n *node) Lacks(follower ranges.ReplicaID) { n.lacking = append(n.lacking, follower) }

func (n *node) pingAll() {
	for _, f := range n.Followers(nil) {
		n.Ping(f.Replica)
	}
}

// work does all that the node can by itself.
func (n *node) work() {
	for {
		n.host.Process()
		switch {
		case len(n.lacking) > 0 && !n.paced:
			if load := n.StartLoad(n.lacking[0]); load != nil {
				n.must(RunLoads([]*Load{load}))
				load.Finish()
			}
			n.lacking = n.lacking[1:]
		case !n.stalled && n.host.log.Buffered() > 0:
			w := n.host.StartSync()
			n.must(w.Run())
			n.host.FinishSync(w)
		default:
			return
		}
	}
}

// settle delivers messages until there are none.
func (c *cluster) settle() {
	c.t.Helper()
	for range 100 {
		for id := range ranges.ReplicaID(9) {
			if n := c.nodes[id]; n != nil {
				n.work()
			}
		}
		queue := c.queue
		c.queue = nil
		if len(queue) == 0 {
			return
		}
		for i := range queue {
			if n := c.nodes[queue[i].To]; n != nil {
				c.must(n.Receive(&queue[i]))
			}
		}
	}
	c.t.Fatal("the replicas never stop talking")
}

func (c *cluster) campaign(id ranges.ReplicaID) (won bool) {
	c.nodes[id].Campaign()
	c.settle()
	return c.nodes[id].Leading()
}

func (c *cluster) elect(id ranges.ReplicaID) *node {
	c.t.Helper()
	if !c.campaign(id) {
		c.t.Fatalf("replica %d was not elected", id)
	}
	return c.nodes[id]
}

func (n *node) write(data string, priority Priority) replica.Position {
	defer n.settle()
	return n.Propose((&replica.Command{Kind: replica.Write, Data: []byte(data)}).Encode(), priority)
}

func (n *node) change(step ranges.Step) {
	next, err := n.state.Desc.After(step)
	n.must(err)
	n.ProposeMembership((&replica.Command{Kind: replica.Reconfigure, Step: step}).Encode(), next)
	n.settle()
}

func (n *node) ping() {
	n.pingAll()
	n.settle()
}

func (c *cluster) isolate(ids ...ranges.ReplicaID) {
	c.lose = func(m *Message) bool { return slices.Contains(ids, m.From) || slices.Contains(ids, m.To) }
}

func (c *cluster) heal() { c.lose = nil }

func (c *cluster) count(kind Kind) (n int) {
	for i := range c.sent {
		if c.sent[i].Kind == kind {
			n++
		}
	}
	return n
}

func (c *cluster) wantApplied(id ranges.ReplicaID, want ...string) {
	c.t.Helper()
	if !slices.Equal(c.nodes[id].applied, want) {
		c.t.Fatalf("replica %d has applied %q, want %q", id, c.nodes[id].applied, want)
	}
}
