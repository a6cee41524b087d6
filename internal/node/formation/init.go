package formation

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/peerpb"
)

const (
	// Init waits this long for addresses that do not answer, and longer if it is
	// told how many nodes to expect.
	gatherPatience  = 10 * time.Second
	countedPatience = 10 * time.Minute
	// answerTime is kept back from the caller's deadline, so that it learns why.
	answerTime = 500 * time.Millisecond
)

// Init makes a cluster of the waiting nodes, once there are at least expect of
// them, unless there is one already. layout is given the nodes in order of
// address. created is false if the cluster follows another call's plan.
func (n *Node) Init(ctx context.Context, expect int, layout func(cluster string, nodes []*peerpb.Candidate) ([]byte, error)) (cluster string, created bool, err error) {
	nodes, cluster, err := n.gatherPatiently(ctx, expect)
	if err != nil || cluster != "" {
		return cluster, false, err
	}
	plan := &peerpb.Plan{Cluster: rand.Text(), Nodes: nodes}
	if plan.Layout, err = layout(plan.Cluster, nodes); err != nil {
		return "", false, err
	}
	cluster, err = n.carry(ctx, plan)
	return cluster, cluster == plan.Cluster, err
}

// carry gets plan or a rival promised by all its nodes, and begins it. It ends,
// because a rival already holds every node of its own up to the one where it was
// met, and so can only be stopped further on.
func (n *Node) carry(ctx context.Context, plan *peerpb.Plan) (cluster string, err error) {
	inOrder := slices.SortedFunc(slices.Values(plan.Nodes), func(a, b *peerpb.Candidate) int { return cmp.Compare(a.Directory, b.Directory) })
	for _, c := range inOrder {
		resp, err := call(ctx, n, c.Addr, writeTimeout, peerpb.FormationClient.Offer, &peerpb.OfferRequest{Directory: c.Directory, Plan: plan})
		switch {
		case err != nil:
			return "", status.Errorf(status.Code(err), "init is unfinished, and safe to repeat: the node at %s: %s", c.Addr, status.Convert(err).Message())
		case resp.Cluster != "":
			return resp.Cluster, nil
		case resp.Rival != nil:
			return n.carry(ctx, resp.Rival)
		}
	}
	var begins sync.WaitGroup
	for _, c := range plan.Nodes {
		begins.Go(func() {
			// A node that misses this learns of the cluster from the others.
			_, _ = call(ctx, n, c.Addr, helloTimeout, peerpb.FormationClient.Begin, &peerpb.BeginRequest{Cluster: plan.Cluster})
		})
	}
	begins.Wait()
	return plan.Cluster, nil
}

// gatherPatiently returns the waiting nodes, or the cluster that one of them knows.
func (n *Node) gatherPatiently(ctx context.Context, expect int) (nodes []*peerpb.Candidate, cluster string, err error) {
	patience := gatherPatience
	if expect > 0 {
		patience = countedPatience
	}
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)-answerTime)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var obstacle error
	for {
		nodes, cluster, err := n.gather(ctx)
		if err == nil && cluster == "" && len(nodes) < expect {
			err = fmt.Errorf("only %d of %d nodes are waiting: start the rest with --join", len(nodes), expect)
		}
		if err == nil {
			return nodes, cluster, nil
		}
		// A round that was cut short has nothing to tell.
		if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		select {
		case <-ctx.Done():
			return nil, "", status.Errorf(codes.FailedPrecondition, "no cluster was created: %v", obstacle)
		case <-time.After(helloEvery):
		}
	}
}

// gather asks every node that a waiting node names or is named by. All must
// answer, since a silent one may be in a running cluster.
func (n *Node) gather(ctx context.Context) (nodes []*peerpb.Candidate, cluster string, obstacle error) {
	if cluster, _ := n.state(); cluster != "" {
		return nil, cluster, nil
	}
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		asked   = map[string]bool{}
		waiting = map[string]*peerpb.Candidate{}
		ask     func(addr string)
	)
	ask = func(addr string) {
		if asked[addr] {
			return
		}
		asked[addr] = true
		asking.Go(func() {
			resp, err := call(ctx, n, addr, helloTimeout, peerpb.FormationClient.Hello, &peerpb.HelloRequest{})
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				obstacle = fmt.Errorf("%s does not answer, and may be in a running cluster: start it, or take it out of every --join (%s)", addr, status.Convert(err).Message())
				return
			case resp.Cluster != "":
				cluster = resp.Cluster
				return
			case resp.Member != "":
				obstacle = fmt.Errorf("the node at %s is in a running cluster that had a node at %s: name it in --join to rejoin that cluster, or use another address", resp.Member, addr)
			case !resp.Settled:
				obstacle = cmp.Or(obstacle, fmt.Errorf("the node at %s has only just started", addr))
			}
			waiting[resp.Self.GetDirectory()] = resp.Self
			for _, next := range slices.Concat(resp.Join, resp.Callers) {
				ask(next)
			}
		})
	}
	mu.Lock()
	ask(n.cfg.Self.Addr)
	mu.Unlock()
	asking.Wait()
	if cluster != "" {
		return nil, cluster, nil
	}
	return slices.SortedFunc(maps.Values(waiting), func(a, b *peerpb.Candidate) int { return cmp.Compare(a.GetAddr(), b.GetAddr()) }), "", obstacle
}
