package store

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	theRange ranges.ID = 7
	// step is how often a cluster turns its stores, and so how long a frame or a job takes.
	step = 10 * time.Millisecond
)

// cluster is a few stores that share one range, for tests that must look inside one
// or hold up one lane of its disk. Package sim tests all the rest.
type cluster struct {
	t testing.TB
	// clockMu guards now against the goroutines that call a store from outside its loop.
	clockMu sync.Mutex
	now     clock.Time
	nodes   []*node
	// isolated nodes hear only each other.
	isolated []*node
	// overhear, if set, is shown every frame.
	overhear func(from, to ranges.NodeID, frame []byte)
	// carry, if set, takes every frame that is not lost, and must deliver it.
	carry func(from, to *node, frame []byte, heartbeat bool)
}

// node is its store's workers and network.
type node struct {
	*Store
	cluster *cluster
	jobs    [loop.EvaluateLane + 1][]func()
	stalled [loop.EvaluateLane + 1]bool
	// muted loses all that the node sends, and deaf all that it is sent.
	muted, deaf bool
	disk        *vfs.MemFS
	// onRead, if set, is called before the next read of a file.
	onRead atomic.Pointer[func()]
	// busy is the CPU time that its loop has taken, while the goroutine is locked to its thread.
	busy time.Duration
}

// newCluster returns once the range has a holder, which it returns too. Node i has replica i.
func newCluster(t testing.TB, roles ...api.Role) (*cluster, *node) {
	return newClusterFrom(t, replica.State{Applied: replica.Origin}, func(*node) {}, roles...)
}

// newClusterFrom has each replica start at first. It calls fill before it opens each node's engine.
func newClusterFrom(t testing.TB, first replica.State, fill func(*node), roles ...api.Role) (*cluster, *node) {
	return newClusterAt(t, version.Latest, first, fill, roles...)
}

// newClusterAt is newClusterFrom at the cluster version v. Each node has a gate of its own.
func newClusterAt(t testing.TB, v version.Cluster, first replica.State, fill func(*node), roles ...api.Role) (*cluster, *node) {
	c := &cluster{t: t, now: clock.Time{Wall: 1e18, Mono: 1}}
	desc := &ranges.Descriptor{ID: theRange, NextReplica: ranges.ReplicaID(len(roles) + 1)}
	for i, role := range roles {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Role: role})
	}
	for _, member := range desc.Replicas {
		c.addNode(member.Node, v, first, fill, desc)
	}
	var holder int
	c.await("a holder", func() bool {
		holder = slices.IndexFunc(c.nodes, (*node).serving)
		return holder >= 0
	})
	return c, c.nodes[holder]
}

// addNode starts a store whose replicas of the given ranges are all at first. Its later processes keep its
// incarnation, so a disk that a test puts back counts as if the machine's memory had been restored with it.
func (c *cluster) addNode(id ranges.NodeID, v version.Cluster, first replica.State, fill func(*node), descs ...*ranges.Descriptor) {
	n := &node{cluster: c, disk: vfs.NewCrashableMem()}
	fill(n)
	fs := errorfs.Wrap(n.disk, errorfs.InjectorFunc(n.watchDisk))
	engine, err := state.Open(state.Options{FS: fs, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	c.must(err)
	w := engine.NewWriter()
	for _, desc := range descs {
		w.SaveDescriptor(desc)
		first.Desc, first.Roll.Strict = desc, true
		w.SaveProgress(&first)
	}
	c.must(w.Commit())
	_, isTest := c.t.(*testing.T)
	n.Store, err = New(loop.Config{
		Node: id, Process: 1, Incarnation: proof.NewIncarnation(uint64(id)<<8, true), FS: fs, LogDir: "log", Engine: engine,
		Clock: c, Network: n, Workers: n, Logger: slog.New(slog.DiscardHandler), Version: version.NewGate(v), Audit: isTest,
	})
	c.must(err)
	c.t.Cleanup(func() {
		c.must(n.Stop())
		c.must(engine.Close())
	})
	c.nodes = append(c.nodes, n)
}

func voters(n int) []api.Role { return slices.Repeat([]api.Role{api.Role_ROLE_VOTER}, n) }

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) Now() clock.Time {
	c.clockMu.Lock()
	defer c.clockMu.Unlock()
	return c.now
}

func (n *node) watchDisk(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileReadAt {
		if hook := n.onRead.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return nil
}

func (n *node) Go(lane loop.Lane, job func()) { n.jobs[lane] = append(n.jobs[lane], job) }

func (n *node) Send(to ranges.NodeID, frame []byte) { n.transmit(to, frame, false) }

func (n *node) SendHeartbeat(to ranges.NodeID, frame []byte) { n.transmit(to, frame, true) }

func (n *node) transmit(to ranges.NodeID, frame []byte, heartbeat bool) {
	c := n.cluster
	if c.overhear != nil {
		c.overhear(n.loop.Node, to, frame)
	}
	switch {
	case int(to) > len(c.nodes) || n.muted || c.nodes[to-1].deaf || slices.Contains(c.isolated, n) != slices.Contains(c.isolated, c.nodes[to-1]):
	case c.carry != nil:
		c.carry(n, c.nodes[to-1], frame, heartbeat)
	default:
		c.nodes[to-1].Deliver(n.loop.Node, frame)
	}
}

func (n *node) SendSnapshot(_ ranges.NodeID, _ *state.Snapshot, done func(error)) {
	done(loop.ErrStopped)
}

func (n *node) serving() bool { return len(n.Replicas.Leases()) > 0 }

// turn stops at the first store that fails.
func (c *cluster) turn() error {
	c.clockMu.Lock()
	c.now = c.now.Add(step)
	c.clockMu.Unlock()
	for _, n := range c.nodes {
		for lane, jobs := range n.jobs {
			if !n.stalled[lane] {
				n.jobs[lane] = nil
				for _, job := range jobs {
					job()
				}
			}
		}
		began := threadCPU()
		if _, err := n.Turn(); err != nil {
			return err
		}
		n.busy += threadCPU() - began
	}
	return nil
}

func threadCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // Only a bad argument makes it fail.
	return time.Duration(used.Nano())
}

func (c *cluster) advance(length time.Duration) {
	for range length / step {
		c.must(c.turn())
	}
}

func (c *cluster) await(what string, happened func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(10 * time.Second); !happened(); c.advance(step) {
		if !c.now.Before(deadline) {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// other returns some node but n.
func (c *cluster) other(n *node) *node { return c.nodes[int(n.loop.Node)%len(c.nodes)] }

// submit returns where the answer will be.
func (n *node) submit(id *api.RequestID, op *api.Op) **api.Response {
	answer := new(*api.Response)
	n.Server.Submit(&api.Request{Id: id, Batch: &api.Batch{ThenOps: []*api.Op{op}}}, func(resp *api.Response) { *answer = resp })
	return answer
}

func (n *node) get(key string) **api.Response {
	return n.submit(nil, &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}})
}

// add adds one to the key and returns the sum. A second call is a retry of the first.
func (n *node) add(key string) int64 {
	id := &api.RequestID{UnixMilli: clock.Wall(1e18).UnixMilli(), Nonce: make([]byte, 16)}
	return n.cluster.result(n.submit(id, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: 1}}})).Number
}

func (c *cluster) result(answer **api.Response) *api.OpResult {
	c.t.Helper()
	c.await("an answer", func() bool { return *answer != nil })
	if (*answer).Error != nil {
		c.t.Fatalf("refused: %v", (*answer).Error)
	}
	return (*answer).Result.Results[0]
}
