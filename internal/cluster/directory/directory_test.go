package directory_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// cluster has 30 nodes, and user ranges that start at "", "k00", "k01" … "k39".
type cluster struct {
	*bootstraptest.Cluster
	t     *testing.T
	nodes map[ranges.NodeID]*node
	// cut stops nodes from asking one another.
	cut atomic.Bool

	mu sync.Mutex
	// truth is every range as its replicas have it. The first replica holds the lease.
	truth []*ranges.Descriptor
}

type node struct {
	*directory.Directory
	cfg     directory.Config
	cluster *cluster
}

func newCluster(t *testing.T) *cluster {
	layout := bootstrap.Layout{Policies: []placement.Policy{{Regions: []string{"west"}}}}
	for i := range 40 {
		layout.Splits = append(layout.Splits, fmt.Appendf(nil, "k%02d", i))
	}
	c := &cluster{Cluster: bootstraptest.New(t, 30, layout), t: t, nodes: map[ranges.NodeID]*node{}}
	c.truth = slices.Collect(c.Plan.Descriptors())
	for _, planned := range c.Plan.Nodes() {
		n := &node{cluster: c}
		n.cfg = directory.Config{Node: planned.ID, Store: n, Members: membership.NewTracker(c.Plan.View(), c.Do), Do: c.Do, Ask: c.ask, Clock: clock.System{}}
		n.cfg.Routes = mirror{table: routes.NewTable()}
		n.Directory, c.nodes[planned.ID] = directory.New(n.cfg), n
	}
	return c
}

func (c *cluster) ask(ctx context.Context, to ranges.NodeID, req *api.LocateRequest) (*api.LocateResponse, error) {
	if c.cut.Load() {
		return nil, errors.New("unreachable")
	}
	return c.nodes[to].Known(ctx, req)
}

func (n *node) Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID] {
	return func(yield func(*ranges.Descriptor, ranges.NodeID) bool) {
		n.cluster.mu.Lock()
		truth := slices.Clone(n.cluster.truth)
		n.cluster.mu.Unlock()
		for _, desc := range truth {
			if _, on := desc.On(n.cfg.Node); on && desc.Space == space && !yield(desc, desc.Replicas[0].Node) {
				return
			}
		}
	}
}

func (n *node) Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID) {
	for desc, holder := range n.Descriptors(space) {
		if before && desc.Span.ContainsBefore(key) || !before && desc.Span.Contains(key) {
			return desc, holder
		}
	}
	return nil, 0
}

func (n *node) Changed() <-chan struct{} { return nil }

// split cuts a range on its replicas, and tells nobody else.
func (c *cluster) split(space api.Space, key string, id ranges.ID) (parent, left, right *ranges.Descriptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.truth, func(d *ranges.Descriptor) bool { return d.Space == space && d.Span.Contains([]byte(key)) })
	parent = c.truth[i]
	left, right, err := parent.Split([]byte(key), id)
	if err != nil {
		c.t.Fatal(err)
	}
	c.truth = slices.Replace(c.truth, i, i+1, left, right)
	return parent, left, right
}

// stranger returns a node with no replica of desc.
func (c *cluster) stranger(desc *ranges.Descriptor) *node {
	for id := ranges.NodeID(1); ; id++ {
		if _, on := desc.On(id); !on {
			return c.nodes[id]
		}
	}
}

// locate returns the page's boundaries, having checked that a client could use it.
func (n *node) locate(req *api.LocateRequest) string {
	t := n.cluster.t
	t.Helper()
	resp, err := n.Locate(t.Context(), req)
	if err != nil {
		t.Fatal(err)
	}
	var spans []string
	for _, r := range resp.Ranges {
		desc := ranges.FromProto(r.Range)
		spans = append(spans, fmt.Sprintf("%s-%s", desc.Span.Start, desc.Span.End))
		if holder, on := desc.On(ranges.NodeID(r.Holder)); !on || !desc.System() && holder.Region != "west" {
			t.Errorf("range %d: holder %d is not a replica at home", desc.ID, r.Holder)
		}
		for _, replica := range desc.Replicas {
			if !slices.ContainsFunc(resp.Nodes, func(a *api.NodeAddress) bool { return a.Addr == fmt.Sprintf("host%d:7000", replica.Node) }) {
				t.Errorf("range %d: no address for node %d", desc.ID, replica.Node)
			}
		}
	}
	return strings.Join(spans, " ")
}

func (n *node) expect(key string, limit uint32, want string) {
	n.cluster.t.Helper()
	if got := n.locate(&api.LocateRequest{Key: []byte(key), Limit: limit}); got != want {
		n.cluster.t.Errorf("at %.20q: got %q, want %q", key, got, want)
	}
}

func TestPages(t *testing.T) {
	c := newCluster(t)
	c.cut.Store(true)
	n := c.nodes[1]
	n.expect("", 2, "-k00 k00-k01")
	n.expect("k05", 0, "k05-k06")
	n.expect("k05{x}/y", 3, "k05-k06 k06-k07 k07-k08")
	n.expect("k38", 100, "k38-k39 k39-")
	n.expect("k20"+strings.Repeat("z", batch.MaxKeyBytes-3), 1, "k20-k21")
	for key, want := range map[string]string{
		"k05": "k04-k05 k03-k04 k02-k03", "k05\x00": "k05-k06 k06-k07 k07-k08", "": "k39- k38-k39 k37-k38", "k01": "k00-k01 -k00",
	} {
		if got := n.locate(&api.LocateRequest{Key: []byte(key), Before: true, Limit: 3}); got != want {
			t.Errorf("before %q: got %q, want %q", key, got, want)
		}
	}
}

func TestSplitIsFoundAtEveryStageOfPublishing(t *testing.T) {
	c := newCluster(t)
	publish := func(desc *ranges.Descriptor) {
		if err := directory.Publish(t.Context(), c.Do, desc); err != nil {
			t.Fatal(err)
		}
	}
	parent, left, right := c.split(api.Space_SPACE_USER, "k10m", 100)
	member, stranger := c.nodes[parent.Replicas[4].Node], c.stranger(parent)
	member.expect("k10", 3, "k10-k10m k10m-k11 k11-k12")
	stranger.expect("k10", 1, "k10-k11")

	publish(right)
	stranger.expect("k10", 1, "k10-k10m")
	publish(left)
	publish(parent) // from a holder that was paused
	c.cut.Store(true)
	stranger.expect("k10", 2, "k10-k10m k10m-k11")

	parent, left, _ = c.split(api.Space_SPACE_USER, "k20m", 101)
	publish(left)
	c.stranger(parent).expect("k20", 2, "k20-k20m")
}

func TestAMergeIsFoundWhateverIsPublishedLate(t *testing.T) {
	c := newCluster(t)
	_, left, right := c.split(api.Space_SPACE_USER, "k10m", 100)
	sealed, _ := right.Seal()
	merged, err := left.Merge(sealed)
	err = errors.Join(err, directory.Publish(t.Context(), c.Do, left), directory.Publish(t.Context(), c.Do, right), directory.Correct(t.Context(), c.Do, merged))
	c.cut.Store(true)
	c.stranger(merged).expect("k10", 2, "k10-k11 k11-k12")
	if err := errors.Join(err, directory.Publish(t.Context(), c.Do, left), directory.Publish(t.Context(), c.Do, right)); err != nil {
		t.Fatal(err)
	}
	c.stranger(merged).expect("k10", 1, "k10-k11")
	c.stranger(merged).expect("k09", 2, "k09-k10 k10-k11")
}

func TestOlderWriteInFlightLoses(t *testing.T) {
	c := newCluster(t)
	_, _, older := c.split(api.Space_SPACE_USER, "k10m", 100)
	_, _, newer := c.split(api.Space_SPACE_USER, "k10t", 101)
	var overtake sync.Once
	err := directory.Publish(t.Context(), func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.Do(ctx, req)
		overtake.Do(func() { err = errors.Join(err, directory.Publish(ctx, c.Do, newer)) })
		return resp, err
	}, older)
	if err != nil {
		t.Fatal(err)
	}
	c.stranger(newer).expect("k10z", 1, "k10t-k11")
}

func TestPublisherWritesOnlyWhatIsMissing(t *testing.T) {
	c := newCluster(t)
	expect := func(story string, round func(context.Context) (int, error), reads, writes int64) {
		t.Helper()
		c.Reads.Store(0)
		c.Writes.Store(0)
		if _, err := round(t.Context()); (err != nil) != c.Down.Load() || c.Reads.Load() != reads || c.Writes.Load() != writes {
			t.Fatalf("%s: %d reads, %d writes, error %v; want %d and %d", story, c.Reads.Load(), c.Writes.Load(), err, reads, writes)
		}
	}
	for _, n := range c.nodes {
		expect("a new cluster", directory.NewPublisher(n.cfg), 0, 0)
	}
	parent, _, _ := c.split(api.Space_SPACE_USER, "k10a", 100)
	holder := c.nodes[parent.Replicas[0].Node].cfg
	expect("a follower", directory.NewPublisher(c.nodes[parent.Replicas[1].Node].cfg), 0, 0)

	round := directory.NewPublisher(holder)
	c.Down.Store(true)
	expect("the directory is down", round, 0, 0)
	c.Down.Store(false)
	expect("a holder that did not see the split", round, 2, 2)
	expect("nothing new", round, 0, 0)
	expect("the next holder only checks", directory.NewPublisher(holder), 2, 0)

	for i := range 13 {
		c.split(api.Space_SPACE_USER, fmt.Sprintf("k10b%02d", i), ranges.ID(101+i))
	}
	expect("a burst is paced", round, 10, 10)
	expect("and finished", round, 4, 4)

	expect("a new holder checks them as fast", directory.NewPublisher(holder), 10, 0)
	large := *c.Plan.View()
	large.Nodes = slices.Clone(large.Nodes)
	for len(large.Nodes) < 1000 {
		large.Nodes = append(large.Nodes, membership.Node{ID: ranges.NodeID(len(large.Nodes) + 1)})
	}
	holder.Members = membership.NewTracker(&large, c.Do)
	round = directory.NewPublisher(holder)
	expect("but more slowly among 1,000 nodes", round, 1, 0)
	c.split(api.Space_SPACE_USER, "k10c", 200)
	expect("where a split still does not wait", round, 3, 2)
}

func TestRangesAreFoundWhileTheDirectoryIsDown(t *testing.T) {
	c := newCluster(t)
	c.Down.Store(true)
	n, user := c.nodes[1], c.truth[3:]
	findAll := func() {
		for _, desc := range user {
			n.expect(string(desc.Span.Start), 1, fmt.Sprintf("%s-%s", desc.Span.Start, desc.Span.End))
		}
	}
	findAll()
	c.cut.Store(true)
	findAll() // from its cache

	other := c.nodes[2]
	unknown := user[slices.IndexFunc(user, func(d *ranges.Descriptor) bool { _, on := d.On(2); return !on })]
	if _, err := other.Locate(t.Context(), &api.LocateRequest{Key: unknown.Span.Start}); !errors.Is(err, directory.ErrUnavailable) {
		t.Errorf("with nobody to ask: %v", err)
	}

	// A stale entry in the cache does not hide what the replicas know.
	c.cut.Store(false)
	remote := user[slices.IndexFunc(user, func(d *ranges.Descriptor) bool { _, on := d.On(1); return !on })]
	key := string(remote.Span.Start) + "!"
	c.split(api.Space_SPACE_USER, key, 100)
	n.expect(key, 1, fmt.Sprintf("%s-%s", key, remote.Span.End))
}

func TestSystemRangesAreLearntFromOtherNodes(t *testing.T) {
	c := newCluster(t)
	c.Down.Store(true)
	parent, _, _ := c.split(api.Space_SPACE_SYSTEM, "ranges/m", 100)
	n, all := c.stranger(parent), &api.LocateRequest{Space: api.Space_SPACE_SYSTEM, Limit: 10}
	if got := n.locate(all); got != "-placement/ placement/-ranges/ ranges/-" {
		t.Errorf("before asking: %s", got)
	}
	// Five of at most 15 nodes that it may ask know, so 100 rounds all miss once in 10^17 runs.
	for range 100 {
		if err := directory.Gossip(t.Context(), n.cfg); err != nil {
			t.Fatal(err)
		}
	}
	if got := n.locate(all); got != "-placement/ placement/-ranges/ ranges/-ranges/m ranges/m-" {
		t.Errorf("after asking: %s", got)
	}
}

func TestANodeWithNoReplicaGuessesTheHolderThatCampaignsFirst(t *testing.T) {
	c := newCluster(t)
	c.cut.Store(true)
	for _, desc := range c.truth {
		if desc.System() {
			continue
		}
		resp, err := c.stranger(desc).Locate(t.Context(), &api.LocateRequest{Key: desc.Span.Start, Limit: 1})
		if err != nil {
			t.Fatal(err)
		}
		first := slices.MinFunc(desc.Replicas, func(a, b ranges.Replica) int { return keeper.CompareByPolicy(desc.ID, []string{"west"}, a, b) })
		if guess := ranges.NodeID(resp.Ranges[0].Holder); guess != first.Node {
			t.Errorf("range %d: the guess is node %d, and node %d campaigns first", desc.ID, guess, first.Node)
		}
	}
}
