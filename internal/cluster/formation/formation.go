// Package formation finds a cluster for a data directory that has no node ID:
// either a running one to join, or a new one that Init makes of the nodes that
// are waiting.
//
// A new cluster begins only once every node of its plan has promised itself to
// that plan, durably. A node promises once, so no node is in two clusters. The nodes
// that rival plans could contend for are asked in order of directory ID, and whoever
// meets a rival drops its own plan and finishes that. So concurrent calls of Init
// cannot block each other, and the next call finishes one that was cut short.
//
// Only a member says that a cluster exists. A waiting node repeats no rumour of one,
// so a cluster whose members are all gone is gone.
package formation

import (
	"context"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

const (
	helloEvery = 200 * time.Millisecond
	// settleTime is long enough to be called by every waiting node that names this
	// one, and by every member that had a peer at this address.
	settleTime = 3 * helloEvery
	// forgetAfter drops a caller that has stopped calling. It outlasts helloTimeout, so
	// that a silent address is not forgotten between two hellos.
	forgetAfter = 3 * time.Second
	// maxCallers is well above the largest cluster.
	maxCallers = 4096
	// A node holds each waiting caller's hello for up to holdEach times their number.
	// A thousand then call it about 200 times a second, and not 5,000.
	holdEach = 5 * time.Millisecond

	helloTimeout = 2 * time.Second
	// writeTimeout bounds a call that waits for a disk or for the system ranges.
	writeTimeout = 20 * time.Second
)

// Config is a directory's part in formation.
type Config struct {
	Self *peerpb.Candidate
	// Join lists addresses at which to look for a cluster.
	Join []string
	// Cluster is set if the directory is or was in one. It will enter no other.
	Cluster string
	// Replaces is the node that the directory can no longer be, or zero.
	Replaces uint32
	// FormerDirectory is the name that the directory had as that node, or empty if it is not known.
	FormerDirectory string
	// Promised is the last plan that Promise saved, or nil.
	Promised *peerpb.Plan
	Promise  func(*peerpb.Plan) error

	// Dial returns a connection that is kept, and Afresh one that lasts for one call.
	Dial   func(addr string) (grpc.ClientConnInterface, error)
	Afresh func(addr string) grpc.ClientConnInterface
	// MayJoin, if set, says why the cluster of the member at addr must not be joined yet.
	MayJoin func(ctx context.Context, addr string) error
	Clock   clock.Clock
	// Held is told, now and then, why Wait cannot enter a cluster that it has found.
	Held func(why error)
}

// Member is what a node says of itself once it is in a cluster.
type Member struct {
	Cluster string
	// Node is zero, and Lists nil, until the directory has taken its ID.
	Node uint32
	// Lists reports whether the cluster's list of nodes has an address.
	Lists func(addr string) bool
}

// Node answers the Formation service, but for Join, Gossip and Epochs, which take a member.
type Node struct {
	peerpb.UnimplementedFormationServer
	cfg      Config
	instance string
	started  clock.Mono
	// entered is closed when member is first set.
	entered chan struct{}

	// promising is held while Promise waits on the disk, and is taken before mu.
	promising sync.Mutex

	mu       sync.Mutex
	member   Member
	promised *peerpb.Plan
	// joined is the place that the directory has been given in a running cluster. It is set once.
	joined *peerpb.JoinResponse
	// callers are waiting nodes. members are nodes of any cluster, with its ID.
	callers, members recent[string]
	// answers has the latest from each address, which is nil if it gave none.
	answers recent[*peerpb.HelloResponse]
	// greeting has the addresses that have yet to answer a hello.
	greeting map[string]bool
	// held is how long each address kept the last hello that it answered, if it was a waiting node.
	held map[string]time.Duration
}

// New returns a node that is ready to answer.
func New(cfg Config) *Node {
	n := &Node{
		cfg: cfg, instance: rand.Text(), started: cfg.Clock.Now().Mono, entered: make(chan struct{}),
		callers: recent[string]{}, members: recent[string]{}, answers: recent[*peerpb.HelloResponse]{},
		greeting: map[string]bool{}, held: map[string]time.Duration{},
	}
	if slices.ContainsFunc(cfg.Promised.GetNodes(), func(c *peerpb.Candidate) bool { return c.Directory == cfg.Self.Directory }) {
		n.promised = cfg.Promised
	}
	return n
}

// Become makes the node answer as a member.
func (n *Node) Become(m Member) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.become(m)
}

func (n *Node) become(m Member) {
	if n.member.Cluster == "" {
		close(n.entered)
	}
	n.member = m
}

// begin notes that a cluster has begun, which matters if the node is in its plan.
func (n *Node) begin(cluster string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.member.Cluster == "" && n.promised != nil && n.promised.Cluster == cluster {
		n.become(Member{Cluster: cluster})
	}
}

// Founds reports whether the node has promised itself to that cluster's plan.
func (n *Node) Founds(cluster string) bool {
	_, promised := n.state()
	return promised != nil && promised.Cluster == cluster
}

func (n *Node) state() (cluster string, promised *peerpb.Plan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member.Cluster, n.promised
}

// Called notes that a member of some cluster has called this address.
func (n *Node) Called(cluster, member string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.members.add(member, cluster, n.cfg.Clock.Now().Mono)
}

// Hello says who the node is, and which cluster it is in or else whom it knows.
func (n *Node) Hello(ctx context.Context, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	if req.Addr != "" {
		n.hold(ctx, req.Addr)
	}
	now := n.cfg.Clock.Now().Mono
	n.mu.Lock()
	defer n.mu.Unlock()
	resp := &peerpb.HelloResponse{Self: n.cfg.Self, Instance: n.instance, Cluster: n.member.Cluster, Node: n.member.Node}
	if caller, ok := peer.FromContext(ctx); ok && caller.LocalAddr != nil {
		resp.Reached = caller.LocalAddr.String()
	}
	resp.Listed = n.member.Lists != nil && slices.ContainsFunc(req.Doubted, n.member.Lists)
	if resp.Cluster != "" || req.Addr != "" {
		return resp, nil
	}
	resp.Join, resp.Callers, resp.Settled, resp.Bound = n.cfg.Join, n.callers.list(now), n.settled(now), n.cfg.Cluster
	resp.Promised = n.promised != nil
	if members := n.members.list(now); len(members) > 0 {
		resp.Member = members[0]
	}
	return resp, nil
}

func (n *Node) settled(now clock.Mono) bool { return now.Sub(n.started) >= settleTime }

// hold delays the answer to a waiting node, unless there is a cluster to tell it of. That is the callers'
// backoff. If they rested instead, a node that restarted would be settled before it had heard from them.
func (n *Node) hold(ctx context.Context, caller string) {
	patience := helloTimeout
	if deadline, set := ctx.Deadline(); set {
		patience = max(time.Until(deadline), 0)
	}
	n.mu.Lock()
	wait := min(time.Duration(len(n.callers)+1)*holdEach, patience/2)
	wait -= mathrand.N(wait/4 + 1) // Callers that started together drift apart.
	n.callers.add(caller, "", n.cfg.Clock.Now().Mono.Add(wait))
	n.mu.Unlock()
	select {
	case <-n.entered:
	case <-ctx.Done():
	case <-time.After(wait):
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.callers.add(caller, "", n.cfg.Clock.Now().Mono)
}

// Offer promises the node to the plan, unless it is spoken for.
func (n *Node) Offer(_ context.Context, req *peerpb.OfferRequest) (*peerpb.OfferResponse, error) {
	n.promising.Lock()
	defer n.promising.Unlock()
	switch cluster, promised := n.state(); {
	case cluster != "":
		return &peerpb.OfferResponse{Cluster: cluster}, nil
	case req.Directory != n.cfg.Self.Directory:
		return nil, status.Error(codes.FailedPrecondition, "its data directory was replaced during an unfinished init: empty every node's directory, and run init again")
	case promised.GetCluster() == req.Plan.GetCluster():
		return &peerpb.OfferResponse{}, nil
	case promised != nil:
		return &peerpb.OfferResponse{Rival: promised}, nil
	}
	if err := n.cfg.Promise(req.Plan); err != nil {
		return nil, status.Errorf(codes.Internal, "saving the plan: %v", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.promised = req.Plan
	return &peerpb.OfferResponse{}, nil
}

// Begin spares the node from learning of the cluster at its next hello.
func (n *Node) Begin(_ context.Context, req *peerpb.BeginRequest) (*peerpb.Done, error) {
	n.begin(req.Cluster)
	return &peerpb.Done{}, nil
}

// call runs one call at addr.
func call[Req, Resp any](ctx context.Context, n *Node, addr string, timeout time.Duration,
	method func(peerpb.FormationClient, context.Context, *Req, ...grpc.CallOption) (*Resp, error), req *Req,
) (*Resp, error) {
	conn, err := n.cfg.Dial(addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method(peerpb.NewFormationClient(conn), ctx, req)
}

// recent has what was last heard from each address, and when. While a hello is held, that is when it will end.
type recent[T any] map[string]heard[T]

type heard[T any] struct {
	what T
	at   clock.Mono
}

func (r recent[T]) add(addr string, what T, now clock.Mono) {
	if _, known := r[addr]; addr != "" && (known || len(r) < maxCallers) {
		r[addr] = heard[T]{what, now}
	}
}

// list forgets the addresses that have not been heard from lately, and returns the rest.
func (r recent[T]) list(now clock.Mono) []string {
	maps.DeleteFunc(r, func(_ string, h heard[T]) bool { return now.Sub(h.at) > forgetAfter })
	return slices.Sorted(maps.Keys(r))
}
