package formation

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// evidence is what a waiting node knows of the clusters around it.
type evidence struct {
	// bound is the cluster whose data the directory has, if any.
	bound string
	// members are the answers of the addresses that are in some cluster.
	members []*peerpb.HelloResponse
	// silent are the addresses that gave no answer.
	silent []string
	// callers are the members that had a peer at this node's address.
	callers []caller
}

type caller struct{ addr, cluster string }

// eligible returns the members of the one cluster that all the evidence points to, or
// why there is doubt. Addresses change hands, and a node that joined the wrong cluster
// would serve that cluster's data to the clients of its own.
func (e evidence) eligible() ([]*peerpb.HelloResponse, error) {
	if len(e.members) == 0 {
		return nil, nil
	}
	expected := func(cluster string) bool {
		if e.bound != "" {
			return cluster == e.bound
		}
		return len(e.callers) == 0 || slices.ContainsFunc(e.callers, func(c caller) bool { return c.cluster == cluster })
	}
	members := slices.DeleteFunc(slices.Clone(e.members), func(m *peerpb.HelloResponse) bool { return !expected(m.Cluster) })
	if stranger := e.members[0]; len(members) == 0 && e.bound != "" {
		return nil, fmt.Errorf("%s is in another cluster, %s, and this directory has data of %s: correct --join", stranger.Self.GetAddr(), stranger.Cluster, e.bound)
	} else if len(members) == 0 {
		return nil, fmt.Errorf("%s is in cluster %s, but %s of another cluster, %s, had a node at this address and still calls it: correct --join, or use another address",
			stranger.Self.GetAddr(), stranger.Cluster, e.callers[0].addr, e.callers[0].cluster)
	}
	first, borneOut := members[0], e.bound != "" || len(e.callers) > 0 || len(e.silent) == 0
	for _, m := range members {
		if m.Cluster != first.Cluster {
			return nil, fmt.Errorf("%s is in cluster %s, and %s in another cluster, %s: correct --join", first.Self.GetAddr(), first.Cluster, m.Self.GetAddr(), m.Cluster)
		}
		borneOut = borneOut || m.Listed || m.Instance != first.Instance
	}
	if !borneOut {
		return nil, fmt.Errorf("only %s answers, and its cluster %s has never heard of %s, which may be in another cluster: start that, or take it out of --join",
			first.Self.GetAddr(), first.Cluster, e.silent[0])
	}
	return members, nil
}
