package formation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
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

// Wait returns once the directory has a place in a cluster, the cluster refuses it for
// good, or ctx ends.
func (n *Node) Wait(ctx context.Context) (Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	var hellos sync.WaitGroup
	defer hellos.Wait()
	defer cancel()
	// A member with no majority holds a Join for seconds, and a recovery's admission must not wait for that.
	joining, entered := context.WithCancel(ctx)
	hellos.Go(func() {
		defer entered()
		select {
		case <-n.entered:
		case <-ctx.Done():
		}
	})

	complain := rate.Sometimes{Interval: 10 * time.Second}
	for {
		// Hellos overlap, so that a silent address delays no other.
		leads := n.leads()
		for _, addr := range leads {
			if n.mayGreet(addr) {
				hellos.Go(func() { n.greet(ctx, addr) })
			}
		}
		select {
		case <-ctx.Done():
			return Outcome{}, ctx.Err()
		case <-n.entered:
			return n.outcome(), nil
		case <-time.After(helloEvery):
		}
		member, err := n.choose(len(leads))
		if member != nil {
			err = n.mayJoin(joining, member.Self.GetAddr())
		}
		if member != nil && err == nil {
			var joined *peerpb.JoinResponse
			joined, err = call(joining, n, member.Self.GetAddr(), writeTimeout, peerpb.FormationClient.Join,
				&peerpb.JoinRequest{
					Self: n.cfg.Self, Cluster: member.Cluster, Replaces: n.cfg.Replaces, FormerDirectory: n.cfg.FormerDirectory,
					Summoned: n.cfg.Cluster == "" && len(n.named()) == 0,
				})
			switch status.Code(err) {
			case codes.OK:
				n.enter(member.Cluster, joined)
				return n.outcome(), nil
			case codes.AlreadyExists:
				return Outcome{}, fmt.Errorf("cluster %s refused this node: %s", member.Cluster, status.Convert(err).Message())
			}
			err = fmt.Errorf("through %s: %s", member.Self.GetAddr(), status.Convert(err).Message())
		}
		if err != nil && joining.Err() == nil {
			complain.Do(func() { n.cfg.Held(err) })
		}
	}
}

func (n *Node) mayJoin(ctx context.Context, member string) error {
	if n.cfg.MayJoin == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return n.cfg.MayJoin(ctx, member)
}

// Candidate returns the name and address under which the directory asks for a place.
func (n *Node) Candidate() *peerpb.Candidate { return n.cfg.Self }

// Admit ends Wait as a member's answer to Join would. It is for the recovery of a
// cluster that has no majority left to admit anyone, and reports false if the
// directory was never in a cluster, or has been admitted already.
func (n *Node) Admit(joined *peerpb.JoinResponse) bool {
	return n.cfg.Cluster != "" && n.enter(n.cfg.Cluster, joined)
}

// enter takes a place in a running cluster, unless the directory has one already.
func (n *Node) enter(cluster string, joined *peerpb.JoinResponse) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.member.Cluster != "" {
		return false
	}
	n.joined = joined
	n.become(Member{Cluster: cluster})
	return true
}

func (n *Node) outcome() Outcome {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.joined != nil {
		return Outcome{Cluster: n.member.Cluster, Joined: n.joined}
	}
	return Outcome{Cluster: n.member.Cluster, Plan: n.promised}
}

// mayGreet reports false while an address has a hello to answer. So a crowded node
// can slow its callers down, and one that is late is not called the more for it.
func (n *Node) mayGreet(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	owing := n.greeting[addr]
	n.greeting[addr] = true
	return !owing
}

// greet records what the node at addr says.
func (n *Node) greet(ctx context.Context, addr string) {
	n.mu.Lock()
	last, req := n.answers[addr].what, &peerpb.HelloRequest{Addr: n.cfg.Self.Addr, Replaces: n.cfg.Replaces, Cluster: n.cfg.Cluster}
	if last.GetCluster() != "" {
		silent := n.evidence().silent
		req.Doubted = slices.Concat(silent[:min(len(silent), maxHellos)], []string{n.cfg.Self.Addr})
	}
	// A node holds a hello for at most half of its timeout. Allowing for the last hold lets the next be longer.
	began, allowance := n.cfg.Clock.Now().Mono, 2*n.held[addr]
	if _, known := n.answers[addr]; known {
		n.answers.add(addr, last, began.Add(allowance))
	}
	n.mu.Unlock()

	var resp *peerpb.HelloResponse
	if last != nil && last.Self.GetAddr() != addr {
		resp, _ = n.probe(ctx, addr, helloTimeout+allowance, req) // It may be a balancer, with a member behind it.
	} else {
		resp, _ = call(ctx, n, addr, helloTimeout+allowance, peerpb.FormationClient.Hello, req)
	}
	n.begin(resp.GetCluster())
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.cfg.Clock.Now().Mono
	delete(n.greeting, addr)
	n.answers.add(addr, resp, now)
	if resp.GetCluster() != "" {
		delete(n.held, addr)
	} else if resp != nil {
		n.held[addr] = now.Sub(began)
	}
}

// evidence sums up what the node has lately heard. The caller holds mu.
func (n *Node) evidence() evidence {
	now := n.cfg.Clock.Now().Mono
	e := evidence{bound: n.cfg.Cluster}
	for _, addr := range n.answers.list(now) {
		if resp := n.answers[addr].what; resp == nil {
			e.silent = append(e.silent, addr)
		} else if resp.Cluster != "" {
			e.members = append(e.members, resp)
		}
	}
	for _, addr := range n.members.list(now) {
		e.callers = append(e.callers, caller{addr, n.members[addr].what})
	}
	return e
}

// choose returns a member to join through, or why not, or neither if there is no
// cluster in sight. A node that may enter any cluster first hears from all its leads,
// so that the quickest to answer does not decide.
func (n *Node) choose(leads int) (*peerpb.HelloResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	e := n.evidence()
	if e.bound == "" && (len(n.answers) < leads || !n.settled(n.cfg.Clock.Now().Mono)) {
		return nil, nil
	}
	members, err := e.eligible()
	if len(members) == 0 {
		return nil, err
	}
	return members[rand.N(len(members))], nil
}

func (n *Node) isSelf(addr string) bool { return addr == n.cfg.Self.Addr }

// named returns the other addresses at which the node was told to look.
func (n *Node) named() []string { return slices.DeleteFunc(slices.Clone(n.cfg.Join), n.isSelf) }

// leads returns some of the addresses at which a cluster may be found.
func (n *Node) leads() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	leads := n.named()
	// The node that all the others name has nobody to ask once it is wiped, but
	// its old peers call it. A node that was told where to look does not follow
	// callers, since they may be of another cluster that once had this address.
	if len(leads) == 0 || n.cfg.Cluster != "" {
		leads = append(leads, n.members.list(n.cfg.Clock.Now().Mono)...)
	}
	planned := n.promised.GetNodes()
	at := slices.IndexFunc(planned, func(c *peerpb.Candidate) bool { return c.Directory == n.cfg.Self.Directory })
	for i := range min(neighbours, len(planned)) {
		leads = append(leads, planned[(at+1+i)%len(planned)].Addr)
	}
	slices.Sort(leads)
	leads = slices.DeleteFunc(slices.Compact(leads), n.isSelf)
	rand.Shuffle(len(leads), func(i, j int) { leads[i], leads[j] = leads[j], leads[i] })
	return leads[:min(len(leads), maxHellos)]
}
