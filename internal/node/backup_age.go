package node

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/backup"
)

// backupAgeEvery is also the most by which the metric overstates the age that the backup last reported.
// In a large cluster that holds for the least of the nodes' figures.
const backupAgeEvery = 2 * time.Second

// watchBackupAge keeps the metric up to date. If the record cannot be read, the age goes on rising.
func (m *member) watchBackupAge(ctx context.Context) {
	system.Repeat(ctx, m.log, "reading the backup's age", backupAgeEvery, m.pace().Limit(func(ctx context.Context) error {
		reach, err := backup.ReadReach(ctx, m.router.Do)
		if err == nil {
			m.web.ShowBackupReach(reach)
		}
		return err
	}))
}
