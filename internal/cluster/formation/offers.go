package formation

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// offersAtOnce bounds the copies of a plan that are in memory, each of some megabytes in the largest cluster.
const offersAtOnce = 32

// anchors reports whether a waiting node names nobody, or is itself the least direct address that it names.
// If all nodes have the same --join, one of them does.
func anchors(r reply, replies map[string]reply) bool {
	direct := slices.DeleteFunc(slices.Clone(r.Join), func(addr string) bool { return !replies[addr].direct })
	return len(direct) == 0 || replies[slices.Min(direct)].Instance == r.Instance
}

// follows reports whether a waiting node names an anchor, and is none itself. Every plan that has the node has that
// anchor too, and gets its promise first. So only one plan is ever offered to a follower, and it needs no turn.
// That depends only on the --join of the two, so calls of Init that have found different nodes agree on it.
func follows(r reply, replies map[string]reply) bool {
	return !anchors(r, replies) && slices.ContainsFunc(r.Join, func(addr string) bool { return replies[addr].direct && anchors(replies[addr], replies) })
}

// carry gets plan or a rival promised by all its nodes, and begins it. It ends,
// because a rival already holds every node of its own up to the one where it was
// met, and so can only be stopped further on.
//
// A node that is known to have promised is asked first, since any --join may have changed since its plan was ordered.
func (n *Node) carry(ctx context.Context, plan *peerpb.Plan, promised *peerpb.Candidate) (cluster string, err error) {
	for dropped := map[string]bool{}; !dropped[plan.Cluster]; promised = nil {
		steps := stepsOf(plan)
		if promised != nil {
			steps = slices.Insert(steps, 0, []*peerpb.Candidate{promised})
		}
		refusal, err := n.offer(ctx, plan, steps)
		switch {
		case err != nil:
			return "", err
		case refusal == nil:
			n.announce(ctx, plan)
			return plan.Cluster, nil
		case refusal.Cluster != "":
			return refusal.Cluster, nil
		}
		dropped[plan.Cluster], plan = true, refusal.Rival
	}
	return "", status.Error(codes.FailedPrecondition, "no cluster was created, since a --join changed while two inits ran at once: empty every node's directory, and run init again")
}

// stepsOf returns a plan's nodes in the groups that are offered it together.
func stepsOf(plan *peerpb.Plan) (steps [][]*peerpb.Candidate) {
	var followers []*peerpb.Candidate
	for _, c := range slices.SortedFunc(slices.Values(plan.Nodes), func(a, b *peerpb.Candidate) int { return cmp.Compare(a.Directory, b.Directory) }) {
		if len(plan.InTurn) == 0 || slices.Contains(plan.InTurn, c.Directory) {
			steps = append(steps, []*peerpb.Candidate{c})
		} else {
			followers = append(followers, c)
		}
	}
	return append(steps, followers)
}

// offer returns the answer of a node that is spoken for, or nil if all have promised.
func (n *Node) offer(ctx context.Context, plan *peerpb.Plan, steps [][]*peerpb.Candidate) (refusal *peerpb.OfferResponse, err error) {
	for _, step := range steps {
		answers := make([]*peerpb.OfferResponse, len(step))
		offers, ctx := errgroup.WithContext(ctx)
		offers.SetLimit(offersAtOnce)
		for i, c := range step {
			offers.Go(func() (err error) {
				if answers[i], err = call(ctx, n, c.Addr, writeTimeout, peerpb.FormationClient.Offer, &peerpb.OfferRequest{Directory: c.Directory, Plan: plan}); err != nil {
					return status.Errorf(status.Code(err), "init is unfinished, and safe to repeat: the node at %s: %s", c.Addr, status.Convert(err).Message())
				}
				return nil
			})
		}
		if err := offers.Wait(); err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(answers, func(a *peerpb.OfferResponse) bool { return a.Cluster != "" || a.Rival != nil }); i >= 0 {
			return answers[i], nil
		}
	}
	return nil, nil
}

// announce tells a plan's nodes that all have promised.
func (n *Node) announce(ctx context.Context, plan *peerpb.Plan) {
	var begins sync.WaitGroup
	for _, c := range plan.Nodes {
		begins.Go(func() {
			// A node that misses this learns of the cluster from the others.
			_, _ = call(ctx, n, c.Addr, helloTimeout, peerpb.FormationClient.Begin, &peerpb.BeginRequest{Cluster: plan.Cluster})
		})
	}
	begins.Wait()
	// After a stall every call can have timed out, and no node would have anybody to learn from.
	n.begin(plan.Cluster)
}
