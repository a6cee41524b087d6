package formation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/peerpb"
)

const (
	// maxHellos bounds one round of hellos. A longer list is sampled.
	maxHellos = 16
	// neighbours is how many of its plan's nodes one asks whether it has begun. Each
	// costs a connection, and they pass the news on.
	neighbours = 4
)

// Outcome is how the directory enters its cluster: by Plan or by Joined.
type Outcome struct {
	Cluster string
	// Plan names the directory, and every node in it has promised.
	Plan   *peerpb.Plan
	Joined *peerpb.JoinResponse
}

// Wait returns once the directory has a place in a cluster, or ctx ends.
func (n *Node) Wait(ctx context.Context) (Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	var hellos sync.WaitGroup
	defer hellos.Wait()
	defer cancel()

	// Hellos overlap, so that a silent address delays no other.
	found := make(chan string, 1)
	tick := time.NewTicker(helloEvery)
	defer tick.Stop()
	complain := rate.Sometimes{Interval: 10 * time.Second}
	round := func() {
		for _, addr := range n.leads() {
			if n.mayGreet(addr) {
				hellos.Go(func() { n.greet(ctx, addr, found) })
			}
		}
	}
	round()
	for learned := n.learned; ; {
		var member string
		select {
		case <-ctx.Done():
			return Outcome{}, ctx.Err()
		case <-tick.C:
			round()
		case <-learned:
			learned = nil
		case member = <-found:
		}
		cluster, promised := n.state()
		if promised != nil && promised.Cluster == cluster {
			return Outcome{Cluster: cluster, Plan: promised}, nil
		}
		if member == "" {
			continue
		}
		joined, err := call(ctx, n, member, writeTimeout, peerpb.FormationClient.Join,
			&peerpb.JoinRequest{Self: n.cfg.Self, Cluster: cluster, Replaces: n.cfg.Replaces})
		if err == nil {
			return Outcome{Cluster: cluster, Joined: joined}, nil
		}
		complain.Do(func() { n.cfg.Logger.Warn("cannot join the cluster yet", "through", member, "error", err) })
	}
}

// mayGreet reports false while an address that answered the last hello has another
// to answer. That lets a crowded node slow its callers down.
func (n *Node) mayGreet(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	owing, answered := n.answering[addr]
	if answered {
		n.answering[addr] = true
	}
	return !owing
}

// greet offers addr to found if the node there knows of this node's cluster.
func (n *Node) greet(ctx context.Context, addr string, found chan<- string) {
	resp, err := call(ctx, n, addr, helloTimeout, peerpb.FormationClient.Hello, &peerpb.HelloRequest{Addr: n.cfg.Self.Addr})
	n.mu.Lock()
	if err == nil {
		n.answering[addr] = false
	} else {
		delete(n.answering, addr)
	}
	n.mu.Unlock()
	if err != nil || resp.Cluster == "" || n.learn(resp.Cluster) != resp.Cluster {
		return
	}
	select {
	case found <- addr:
	default:
	}
}

// leads returns some of the addresses at which a cluster may be found.
func (n *Node) leads() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	isSelf := func(addr string) bool { return addr == n.cfg.Self.Addr }
	leads := slices.DeleteFunc(slices.Clone(n.cfg.Join), isSelf)
	// The node that all the others name has nobody to ask once it is wiped, but
	// its old peers call it. A node that was told where to look does not follow
	// callers, since they may be of another cluster that once had this address.
	if len(leads) == 0 || n.cluster != "" {
		leads = append(leads, n.members.list(n.cfg.Clock.Now().Mono)...)
	}
	planned := n.promised.GetNodes()
	at := slices.IndexFunc(planned, func(c *peerpb.Candidate) bool { return c.Directory == n.cfg.Self.Directory })
	for i := range min(neighbours, len(planned)) {
		leads = append(leads, planned[(at+1+i)%len(planned)].Addr)
	}
	slices.Sort(leads)
	leads = slices.DeleteFunc(slices.Compact(leads), isSelf)
	rand.Shuffle(len(leads), func(i, j int) { leads[i], leads[j] = leads[j], leads[i] })
	return leads[:min(len(leads), maxHellos)]
}
