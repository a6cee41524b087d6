package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// adminTimeout bounds one call. Under faults many are expected to fail.
	adminTimeout = 3 * time.Second
	// repairTimeout is how long the cluster has to be whole again after a round.
	repairTimeout = 3 * time.Minute
)

// operate runs the round's operations on its groups' ranges until ctx ends. Splits,
// merges and moves are few, since they last, and are timed to meet the first fault.
func (r *round) operate(ctx context.Context) (wait func()) {
	var all sync.WaitGroup
	for _, kind := range r.operations {
		first, every, times, do := time.Duration(0), 100*time.Millisecond, 1000, r.transfer
		switch kind {
		case split:
			first, every, times, do = lead-300*time.Millisecond, 200*time.Millisecond, 8, r.split
		case merge:
			first, every, times, do = lead-400*time.Millisecond, 350*time.Millisecond, 6, r.merge
		case move:
			first, every, times, do = lead/2, 500*time.Millisecond, 2, r.move
		}
		dice := r.fork()
		all.Go(func() {
			sleep(ctx, first)
			for i := 0; i < times && sleep(ctx, every); i++ {
				r.attempt(ctx, kind, do, dice, r.groups[dice.IntN(len(r.groups))])
			}
		})
	}
	return all.Wait
}

// operation does something to a group's range, and says what.
type operation func(context.Context, *rand.Rand, *group) (did string, err error)

// attempt counts an operation if it succeeds.
func (r *run) attempt(ctx context.Context, kind Kind, do operation, dice *rand.Rand, g *group) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	if did, err := do(ctx, dice, g); err == nil {
		r.tally.count(kind)
		r.log.note("%s %s: %s", kind, g.name, did)
	}
}

// anyConn leaves out an address that has passed to another cluster, since an operator's
// call does not name the cluster that it is for.
func (r *run) anyConn(dice *rand.Rand) *grpc.ClientConn {
	i := dice.IntN(len(r.conns))
	if r.lent.Load() == int64(i+1) {
		i = (i + 1) % len(r.conns)
	}
	return r.conns[i]
}

func (r *run) anyAdmin(dice *rand.Rand) api.AdminClient { return api.NewAdminClient(r.anyConn(dice)) }

func locate(ctx context.Context, conn *grpc.ClientConn, key string) (*api.Range, error) {
	page, err := api.NewKVClient(conn).Locate(ctx, &api.LocateRequest{Key: []byte(key), Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(page.Ranges) == 0 {
		return nil, errors.New("no range has the key")
	}
	return page.Ranges[0].Range, nil
}

func (r *run) split(ctx context.Context, dice *rand.Rand, g *group) (string, error) {
	resp, err := r.anyAdmin(dice).Split(ctx, &api.SplitRequest{Key: []byte(g.name)})
	switch {
	case err != nil:
		return "", err
	case resp.Existed:
		return "", errors.New("split already")
	}
	r.watch.born(ranges.ID(resp.RangeId), g.name)
	return fmt.Sprint("made range ", resp.RangeId), nil
}

// merge joins the group's range to the one before it.
func (r *run) merge(ctx context.Context, dice *rand.Rand, g *group) (string, error) {
	located, err := locate(ctx, r.anyConn(dice), g.name)
	if err != nil {
		return "", err
	}
	resp, err := r.anyAdmin(dice).Merge(ctx, &api.MergeRequest{Key: located.Start})
	if err == nil && resp.MergedId == 0 {
		return "", errors.New("merged already")
	}
	return fmt.Sprintf("range %d into range %d", resp.GetMergedId(), resp.GetRangeId()), err
}

func (r *run) transfer(ctx context.Context, dice *rand.Rand, g *group) (string, error) {
	located, err := locate(ctx, r.anyConn(dice), g.name)
	if err != nil {
		return "", err
	}
	replicas := located.Replicas
	to := replicas[dice.IntN(len(replicas))].NodeId
	resp, err := r.anyAdmin(dice).Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Key: []byte(g.name)}, To: to})
	if err == nil && resp.From == to {
		return "", errors.New("the lease is there already")
	}
	return fmt.Sprintf("range %d from node %d to %d", resp.GetRangeId(), resp.GetFrom(), to), err
}

// move gives a group a new home. The cluster then splits it off, sends snapshots
// and changes its range's members.
func (r *run) move(ctx context.Context, dice *rand.Rand, g *group) (string, error) {
	regions := slices.Clone(lab.Regions[:])
	dice.Shuffle(len(regions), func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	_, err := r.anyAdmin(dice).SetPlacement(ctx, &api.SetPlacementRequest{Policy: &api.PlacementPolicy{Prefix: []byte(g.name), Regions: regions}})
	return fmt.Sprint("to ", regions), err
}

// awaitWhole returns once every node serves, and every range has a lease and five
// caught-up replicas. It returns each node's ID in the cluster, by address.
func (r *run) awaitWhole(ctx context.Context) (map[string]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	var lacking error
	for i := 0; ; i++ {
		status, err := api.NewAdminClient(r.conns[i%len(r.conns)]).Status(ctx, &api.StatusRequest{})
		if err == nil {
			var ids map[string]uint32
			if ids, lacking = whole(status, r.cluster.Addrs()); lacking == nil {
				return ids, nil
			}
		}
		if !sleep(ctx, noteEvery) {
			return nil, fmt.Errorf("the cluster was not whole within %v: %w", repairTimeout, errors.Join(lacking, err))
		}
	}
}

func whole(status *api.StatusResponse, addrs []string) (map[string]uint32, error) {
	ids := map[string]uint32{}
	for _, n := range status.Nodes {
		switch {
		case n.Mark == api.NodeMark_NODE_MARK_REPLACED:
			return nil, fmt.Errorf("ranges still name node %d, which lost its disk", n.Node.GetId())
		case n.Vitals != nil && n.Vitals.NotReady == "":
			ids[n.Node.GetAddr()] = n.Node.GetId()
		}
	}
	for _, addr := range addrs {
		if ids[addr] == 0 {
			return nil, fmt.Errorf("the node at %s does not serve", addr)
		}
	}
	if status.MissingCount > 0 || len(status.Findings) > 0 {
		return nil, fmt.Errorf("the keys %v have no range, and the findings are %v", status.Missing, status.Findings)
	}
	for _, c := range []*api.RangeCounts{status.System, status.User} {
		if c.GetLeased() < c.GetTotal() || c.GetUnderReplicated() > 0 || c.GetAtRisk() > 0 {
			return nil, fmt.Errorf("of %d ranges, %d have a lease, %d lack a replica and %d are at risk", c.Total, c.Leased, c.UnderReplicated, c.AtRisk)
		}
	}
	return ids, nil
}
