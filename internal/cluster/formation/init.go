package formation

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

const (
	// Init waits this long for addresses that do not answer, and longer if it is
	// told how many nodes to expect.
	gatherTimeout  = 10 * time.Second
	countedTimeout = 10 * time.Minute
	// answerTime is kept back from the caller's deadline, so that it learns why.
	answerTime = 500 * time.Millisecond
	// hellosAtOnce keeps a node's own handshakes from using up their timeouts. A thousand nodes
	// that are 75 ms away are first reached in 2.5 s.
	hellosAtOnce = 128
)

// Init makes a cluster of the waiting nodes, once there are at least expect of
// them, unless there is one already. layout is given the nodes in order of
// address. created is false if the cluster follows another call's plan.
func (n *Node) Init(ctx context.Context, expect int, layout func(cluster string, nodes []*peerpb.Candidate) ([]byte, error)) (cluster string, created bool, err error) {
	found, err := n.gatherPatiently(ctx, expect)
	if err != nil || found.cluster != "" {
		return found.cluster, false, err
	}
	plan := &peerpb.Plan{Cluster: rand.Text(), Nodes: found.nodes, InTurn: found.inTurn}
	if plan.Layout, err = layout(plan.Cluster, found.nodes); err != nil {
		return "", false, err
	}
	cluster, err = n.carry(ctx, plan, found.promised)
	return cluster, cluster == plan.Cluster, err
}

// census is the waiting nodes, or else the cluster that one of them knows.
type census struct {
	cluster string
	nodes   []*peerpb.Candidate
	// inTurn is as in Plan.
	inTurn []string
	// promised is a node that has promised itself to an earlier plan, or nil.
	promised *peerpb.Candidate
}

// gatherPatiently repeats gather until nothing is in the way.
func (n *Node) gatherPatiently(ctx context.Context, expect int) (census, error) {
	timeout := gatherTimeout
	if expect > 0 {
		timeout = countedTimeout
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)-answerTime)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var obstacle error
	for {
		found, err := n.gather(ctx)
		if err == nil && found.cluster == "" && len(found.nodes) < expect {
			err = fmt.Errorf("only %d of %d nodes are waiting: start the rest with --join", len(found.nodes), expect)
		}
		if err == nil {
			return found, nil
		}
		// A round that was cut short has nothing to tell. A call can fail at the deadline
		// a moment before ctx ends.
		if deadline, _ := ctx.Deadline(); obstacle == nil || ctx.Err() == nil && time.Now().Before(deadline) {
			obstacle = err
		}
		select {
		case <-ctx.Done():
			return census{}, status.Errorf(codes.FailedPrecondition, "no cluster was created: %v", obstacle)
		case <-time.After(helloEvery):
		}
	}
}

// gather asks every node that a waiting node names or is named by. All must
// answer, since a silent one may be in a running cluster.
func (n *Node) gather(ctx context.Context) (found census, obstacle error) {
	if cluster, _ := n.state(); cluster != "" {
		return census{cluster: cluster}, nil
	}
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		replies = map[string]reply{}
		ask     func(addr string)
		places  = make(chan struct{}, hellosAtOnce)
	)
	ask = func(addr string) {
		if _, asked := replies[addr]; asked {
			return
		}
		replies[addr] = reply{}
		asking.Go(func() {
			places <- struct{}{}
			resp, err := call(ctx, n, addr, helloTimeout, peerpb.FormationClient.Hello, &peerpb.HelloRequest{})
			<-places
			r := reply{resp, err, err == nil && leadsOnlyTo(ctx, addr, resp)}
			mu.Lock()
			defer mu.Unlock()
			replies[addr] = r
			if err == nil && resp.Cluster == "" {
				for _, next := range slices.Concat(resp.Join, resp.Callers, []string{resp.Self.GetAddr()}) {
					ask(next)
				}
			}
		})
	}
	mu.Lock()
	ask(n.cfg.Self.Addr)
	mu.Unlock()
	asking.Wait()

	waiting := map[string]reply{}
	if r := replies[n.cfg.Self.Addr]; r.err == nil && r.Instance != n.instance {
		return census{}, takenError(n.cfg.Self.Addr, r.HelloResponse)
	}
	for _, addr := range slices.Sorted(maps.Keys(replies)) {
		r := replies[addr]
		if r.GetCluster() != "" {
			return census{cluster: r.Cluster}, nil
		}
		if obstacle = cmp.Or(obstacle, hindrance(addr, replies)); obstacle == nil {
			waiting[r.Instance] = r
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(waiting), func(a, b reply) int { return cmp.Compare(a.Self.GetAddr(), b.Self.GetAddr()) }) {
		found.nodes = append(found.nodes, r.Self)
		if !follows(r, replies) {
			found.inTurn = append(found.inTurn, r.Self.GetDirectory())
		}
		if r.Promised {
			found.promised = r.Self
		}
	}
	return found, obstacle
}

// reply is what came of one hello.
type reply struct {
	*peerpb.HelloResponse
	err error
	// direct means that every call to the address reaches the same node.
	direct bool
}

// hindrance returns why the waiting node at addr cannot found a cluster, or nil.
func hindrance(addr string, replies map[string]reply) error {
	r := replies[addr]
	if r.err != nil {
		return fmt.Errorf("%s does not answer, and may be in a running cluster: start it, or take it out of every --join (%s)", addr, status.Convert(r.err).Message())
	}
	switch advertised := replies[r.Self.GetAddr()]; {
	case r.Bound != "":
		return fmt.Errorf("the node at %s has data of cluster %s, and waits to be admitted to it: start it on an empty directory if that cluster is gone", addr, r.Bound)
	case r.Member != "":
		return fmt.Errorf("the node at %s is in a running cluster that had a node at %s: name it in --join to rejoin that cluster, or use another address", r.Member, addr)
	case advertised.err == nil && advertised.GetInstance() != r.Instance:
		return fmt.Errorf("the node at %s: %w", addr, takenError(r.Self.GetAddr(), advertised.HelloResponse))
	case len(r.Join) > 0 && !slices.ContainsFunc(r.Join, func(join string) bool { return replies[join].direct || replies[join].err != nil }):
		// A balancer shows each caller only some of the nodes, so each call of Init
		// could find a group that is complete in itself.
		return fmt.Errorf("the node at %s joins only through %s, which may lead to several nodes, and so to several clusters: add one node's own address, the same for all, to every --join", r.Self.GetAddr(), r.Join[0])
	case !r.Settled:
		return fmt.Errorf("the node at %s has only just started", addr)
	}
	return nil
}

// leadsOnlyTo reports whether addr is the answering node's own, under some name. That
// of a balancer is not, and nor is a name for several machines.
func leadsOnlyTo(ctx context.Context, addr string, resp *peerpb.HelloResponse) bool {
	if addr == resp.Self.GetAddr() {
		return true
	}
	host, port, _ := net.SplitHostPort(addr)
	reached, err := netip.ParseAddrPort(resp.Reached)
	if err != nil || port != fmt.Sprint(reached.Port()) {
		return false
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() != reached.Addr().Unmap().Is4() })
	return err == nil && len(ips) == 1 && ips[0].Unmap() == reached.Addr().Unmap()
}
