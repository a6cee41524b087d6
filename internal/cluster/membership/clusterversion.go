package membership

import (
	"context"
	"fmt"
	"strconv"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// clusterVersionKey is in the key group of the list of nodes, so that one batch can test the list and
// set the version. It is a key of its own because release 0.2 drops the fields that it does not know
// from a record that it rewrites. A cluster at version 2 does not have it.
const clusterVersionKey = system.Liveness + "{nodes}/cluster-version"

// SeedClusterVersion writes a new cluster's version.
func SeedClusterVersion(seed system.Seed, v version.Cluster) {
	if v > version.V2 {
		seed([]byte(clusterVersionKey), versionValue(uint64(v)))
	}
}

// ClusterVersion returns the stored version of the cluster. That can be lower than its nodes
// know it to be, if a recovery has rebuilt the liveness range from an old copy.
func (t *Tracker) ClusterVersion(ctx context.Context) (version.Cluster, error) {
	value, err := t.do.Get(ctx, []byte(clusterVersionKey))
	if err != nil {
		return 0, fmt.Errorf("reading the liveness range: %w", err)
	}
	if value == nil {
		return version.V2, nil
	}
	v, err := strconv.ParseUint(string(value), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the cluster's stored version: %w", err)
	}
	return version.Cluster(v), nil
}

// StoreClusterVersion stores v, provided that the list of nodes is still that of view. It reports
// false if the list has changed, since a node that has joined meanwhile may run an earlier program.
func (t *Tracker) StoreClusterVersion(ctx context.Context, view *View, v version.Cluster) (bool, error) {
	result, err := t.do.Batch(ctx, &api.Batch{
		Conditions: system.If([]byte(versionKey), api.Comparison_COMPARISON_EQUAL, versionValue(view.Version)),
		ThenOps:    []*api.Op{system.Put([]byte(clusterVersionKey), versionValue(uint64(v)))},
	})
	return result.GetSucceeded(), err
}
