package placement

import (
	"context"
	"encoding/json"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/system"
)

const restoreKey = group + "restore"

// Restore says where a cluster's first data came from. It is kept with the rules
// because every node follows and caches those. It is zero for a cluster made by init.
type Restore struct {
	Backup string
	// Unfinished closes the cluster to clients. Once cleared it is never set again.
	Unfinished bool
}

// Finish records that all of the backup is in the cluster.
func (r Restore) Finish(ctx context.Context, do system.Do) error {
	finished, err := json.Marshal(Restore{Backup: r.Backup})
	if err != nil {
		return err
	}
	_, err = do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{
		system.Put([]byte(restoreKey), finished),
		{Op: &api.Op_Add{Add: &api.Add{Key: []byte(versionKey), Delta: 1}}},
	}})
	return err
}

func (r Restore) seed(seed system.Seed) error {
	if r.Backup == "" {
		return nil
	}
	value, err := json.Marshal(r)
	seed([]byte(restoreKey), value)
	return err
}
