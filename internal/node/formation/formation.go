// Package formation finds a cluster for a data directory that has no node ID:
// either a running one to join, or a new one that Init makes of the nodes that
// are waiting.
//
// A new cluster begins only once every node of its plan has promised itself to
// that plan, durably. A node promises once, so no node is in two clusters. Plans
// are offered in order of directory ID, and whoever meets a rival plan drops its
// own and finishes the rival. So concurrent calls of Init cannot block each
// other, and the next call finishes one that was cut short.
package formation

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/peerpb"
)

const (
	helloEvery = 200 * time.Millisecond
	// settleTime is long enough to be called by every waiting node that names this
	// one, and by every member that had a peer at this address.
	settleTime = 3 * helloEvery
	// forgetAfter drops a caller that has stopped calling.
	forgetAfter = 3 * time.Second
	// maxCallers is well above the largest cluster.
	maxCallers = 4096
	// A node holds each waiting caller's hello for holdEach times their number, up to
	// maxHold. A thousand then call it 700 times a second, and not 5,000.
	holdEach, maxHold = 2 * time.Millisecond, 1300 * time.Millisecond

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
	// Replaces is the node that the directory used to be, or zero.
	Replaces uint32
	// Promised is the last plan that Promise saved, or nil.
	Promised *peerpb.Plan
	Promise  func(*peerpb.Plan) error

	Dial   func(addr string) (grpc.ClientConnInterface, error)
	Clock  clock.Clock
	Logger *slog.Logger
}

// Node answers the Formation service, but for Join, which takes a member.
type Node struct {
	peerpb.UnimplementedFormationServer
	cfg     Config
	started clock.Mono
	// learned is closed when cluster is set.
	learned chan struct{}

	// deciding makes promising and learning of a cluster exclude each other. It
	// is held while Promise waits on the disk, and is taken before mu.
	deciding sync.Mutex

	mu       sync.Mutex
	cluster  string
	promised *peerpb.Plan
	// callers are waiting nodes, and members are nodes of any running cluster.
	callers, members recent
	// answering has the addresses that answered our last hello, and whether each owes another.
	answering map[string]bool
}

// New returns a node that is ready to answer.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, started: cfg.Clock.Now().Mono, learned: make(chan struct{}), callers: recent{}, members: recent{}, answering: map[string]bool{}}
	if cfg.Cluster != "" {
		n.learn(cfg.Cluster)
	} else if slices.ContainsFunc(cfg.Promised.GetNodes(), func(c *peerpb.Candidate) bool { return c.Directory == cfg.Self.Directory }) {
		n.promised = cfg.Promised
	}
	return n
}

// learn records the first cluster that is seen to have begun, and returns it.
func (n *Node) learn(cluster string) string {
	n.deciding.Lock()
	defer n.deciding.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cluster == "" {
		n.cluster = cluster
		close(n.learned)
	}
	return n.cluster
}

func (n *Node) state() (cluster string, promised *peerpb.Plan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cluster, n.promised
}

// Called notes that a member of some cluster has called this address.
func (n *Node) Called(member string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.members.add(member, n.cfg.Clock.Now().Mono)
}

// Hello says which cluster the node is in, or else who it is and whom it knows.
func (n *Node) Hello(ctx context.Context, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	now := n.cfg.Clock.Now().Mono
	if req.Addr != "" {
		return &peerpb.HelloResponse{Cluster: n.hold(ctx, req.Addr, now)}, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cluster != "" {
		return &peerpb.HelloResponse{Cluster: n.cluster}, nil
	}
	resp := &peerpb.HelloResponse{Self: n.cfg.Self, Join: n.cfg.Join, Callers: n.callers.list(now), Settled: now.Sub(n.started) >= settleTime}
	if members := n.members.list(now); len(members) > 0 {
		resp.Member = members[0]
	}
	return resp, nil
}

// hold answers a waiting node, which wants only the cluster.
func (n *Node) hold(ctx context.Context, caller string, now clock.Mono) (cluster string) {
	n.mu.Lock()
	n.callers.add(caller, now)
	wait := min(time.Duration(len(n.callers))*holdEach, maxHold)
	n.mu.Unlock()
	select {
	case <-n.learned:
	case <-ctx.Done():
	case <-time.After(wait):
	}
	cluster, _ = n.state()
	return cluster
}

// Offer promises the node to the plan, unless it is spoken for.
func (n *Node) Offer(_ context.Context, req *peerpb.OfferRequest) (*peerpb.OfferResponse, error) {
	n.deciding.Lock()
	defer n.deciding.Unlock()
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
	if _, promised := n.state(); promised != nil && promised.Cluster == req.Cluster {
		n.learn(req.Cluster)
	}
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

// recent has the time at which each address last called.
type recent map[string]clock.Mono

func (r recent) add(addr string, now clock.Mono) {
	if _, known := r[addr]; addr != "" && (known || len(r) < maxCallers) {
		r[addr] = now
	}
}

func (r recent) list(now clock.Mono) []string {
	maps.DeleteFunc(r, func(_ string, at clock.Mono) bool { return now.Sub(at) > forgetAfter })
	return slices.Sorted(maps.Keys(r))
}
