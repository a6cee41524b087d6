package admin

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// regionsToLoseOne is the fewest regions among which five replicas can be spread so that
// a majority outlives any one.
const regionsToLoseOne = 3

const spreadAdvice = "To lose a region, a cluster needs two nodes in each of two regions, and one in a third."

// crowdedRegion returns a region that would be given a majority of some range's
// replicas, or nothing.
func crowdedRegion(t *placement.Topology) string {
	for _, share := range t.Shares(t.Regions()) {
		if 2*share.Replicas > placement.Replicas {
			return share.Region
		}
	}
	return ""
}

func crowdedWarning(region string) string {
	return fmt.Sprintf("Ranges will keep a majority in one region, and would not outlive the loss of %s. %s", region, spreadAdvice)
}

// InitWarning says why a new cluster of these nodes could not lose one of its regions. It
// returns nothing if it could, or if it has too few regions to try.
func InitWarning(founders []bootstrap.Node) string {
	nodes := make([]placement.Node, len(founders))
	for i, n := range founders {
		nodes[i] = placement.Node{ID: n.ID, Region: n.Region}
	}
	t, err := placement.NewTopology(nodes, nil)
	if err != nil || len(t.Regions()) < regionsToLoseOne || crowdedRegion(t) == "" {
		return ""
	}
	return crowdedWarning(crowdedRegion(t))
}
