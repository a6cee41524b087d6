package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// ageReporter tells the cluster how far the backup reaches, so that nodes report its age even after every follower has died.
type ageReporter struct {
	*follower
	// last has the last segment of each shard that is known, and is nil before the first report.
	last []*backuplog.Header
	base base
	// reported is in Unix milliseconds.
	reported int64
}

func (a *ageReporter) report(ctx context.Context) error {
	if a.last == nil {
		if _, err := call(ctx, a.cluster, a.cluster.anywhere, api.BackupClient.NoteBackup, &api.NoteBackupRequest{}); err != nil {
			return err
		}
		a.last = make([]*backuplog.Header, a.Shards)
	}
	err := spread(ctx, leastParallel, a.Shards, new(Progress), func(ctx context.Context, _, shard int) error { return a.advance(ctx, shard) })
	if err != nil {
		return err
	}
	least := slices.MinFunc(a.last, func(a, b *backuplog.Header) int { return cmp.Compare(a.Time, b.Time) })
	// This comes second, so that it has the gap before any segment that was read.
	events, err := a.refreshBase(ctx, &a.base)
	if err != nil || least.UnixMilli == a.reported || least.Time < a.base.Time || !a.leadsToPresent(a.base, events) {
		return err
	}
	if _, err := call(ctx, a.cluster, a.cluster.anywhere, api.BackupClient.NoteBackup, &api.NoteBackupRequest{UnixMilli: least.UnixMilli}); err != nil {
		return err
	}
	a.reported = least.UnixMilli
	return nil
}

// advance asks for the next segment by name. It searches only at first, and if a lost segment has left it behind a base.
func (a *ageReporter) advance(ctx context.Context, shard int) error {
	if a.last[shard] == nil || a.base.Number != 0 && a.last[shard].Number < a.base.Anchors[shard] {
		h, err := a.lastHeader(ctx, shard)
		if err == nil {
			a.last[shard] = h
		}
		return err
	}
	for {
		h, err := a.header(ctx, shard, a.last[shard].Number+1)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		a.last[shard] = h
	}
}

// Forget tells the cluster that it has no continuous backup any more, so that nodes stop reporting its age.
func Forget(ctx context.Context, opts Options) error {
	c := newCluster(opts)
	defer c.conns.Close()
	_, err := call(ctx, c, c.anywhere, api.BackupClient.ForgetBackup, &api.ForgetBackupRequest{})
	return err
}
