package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

const (
	// rivalsEvery is how long two histories can both serve once their nodes are in reach.
	// Each look costs the cluster about as much as one 'status'.
	rivalsEvery    = 10 * time.Second
	rivalsPatience = time.Minute
)

// reconcileRivals ends histories that have moved apart. A node that knows of no rollback never looks for them.
func (m *member) reconcileRivals(ctx context.Context, cluster *admin.Service) {
	// unlisted has the winners whose losers may still be in the directory.
	var unlisted []*ranges.Descriptor
	look := func() error {
		ctx, cancel := context.WithTimeout(ctx, rivalsPatience)
		defer cancel()
		winners, err := cluster.Reconcile(ctx)
		for _, winner := range winners {
			m.log.Error("a range had two histories with different replicas, and one has been told to give way", "range", winner.ID)
		}
		unlisted = slices.DeleteFunc(append(unlisted, winners...), func(winner *ranges.Descriptor) bool {
			if winner.System() {
				return true
			}
			failure := directory.Correct(ctx, m.router.Do, winner)
			err = errors.Join(err, failure)
			return failure == nil
		})
		return err
	}
	for system.Pause(ctx, rivalsEvery) {
		if !m.store.MayHaveForked() && len(unlisted) == 0 {
			continue
		}
		if err := look(); err != nil && ctx.Err() == nil {
			m.log.Warn("cannot reconcile two histories, and will retry", "error", err)
		}
	}
}
