package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// tendEvery is how often a follower looks for work other than the log's.
const tendEvery = time.Second

// FollowOptions say how a continuous backup is kept.
type FollowOptions struct {
	Options
	// BaseEvery is the time from one base to the next. Keep is how far back a restore must be able
	// to go: what only earlier times need is deleted, unless it is zero. Only shard 0 uses them.
	BaseEvery, Keep time.Duration
	// StopWait is how long a stop may take, to save the writes that were acknowledged before it.
	StopWait time.Duration
	Logger   *slog.Logger
}

// follower is one shard's part in a continuous backup.
type follower struct {
	*Continuous
	opts    FollowOptions
	cluster *cluster
	clocks  clockWatch
	// saved is the header of the shard's last segment, or is empty until one is known.
	saved atomic.Pointer[backuplog.Header]
	// spoiled is the number of a base that has lost a file, or some of the log after it.
	spoiled atomic.Int64
	// revoked is how many certificates are in the last list that was saved.
	revoked atomic.Int64
	// pruneDue asks for the backup to be pruned.
	pruneDue atomic.Bool
	// stopping makes every mark end a segment.
	stopping atomic.Bool
}

// Follow keeps a continuous backup at location until ctx ends, and then saves the last writes. If the location has
// one already, it goes on from where that stopped. It outlasts failures of the cluster and of the storage.
func Follow(ctx context.Context, location string, opts FollowOptions) (Stopped, error) {
	store, err := opts.open(location)
	if err != nil {
		return Stopped{}, err
	}
	f := &follower{opts: opts, cluster: newCluster(opts.Options)}
	f.saved.Store(new(backuplog.Header))
	defer f.cluster.conns.Close()
	about, err := f.cluster.describe(ctx, anyDescription())
	if err != nil {
		return Stopped{}, err
	} else if about.Restoring {
		return Stopped{}, errRestoring
	}
	f.cluster.learnAddrs(about.Members)
	if f.Continuous, err = openOrCreate(ctx, store, identity{rand.Text(), about.ClusterId, opts.Shard.count(), about.Final}); err != nil {
		return Stopped{}, err
	}
	opts.Logger.Info("following", "cluster", f.Cluster, "backup", store.Path(""), "shard", opts.Shard)

	var duties sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	// What hung storage still holds up when this ends is left behind.
	lingering, giveUp := outlast(ctx, opts.stopLimit())
	defer giveUp()
	defer func() { _ = await(lingering, func() error { duties.Wait(); return nil }) }()
	defer stop()
	revoked := &revokedSaver{follower: f}
	repeat := func(what string, work func(context.Context) error) {
		// The work does not take Repeat's own context, whose time limit is too short for a base.
		duties.Go(func() {
			system.Repeat(ctx, opts.Logger, what, tendEvery, func(context.Context) error { return work(ctx) })
		})
	}
	if opts.Shard.Index == 0 {
		repeat("taking a base", (&baseTaker{follower: f, waiting: rate.Sometimes{Interval: 10 * time.Second}}).tend)
		repeat("deleting what is no longer needed", f.pruneIfDue)
		repeat("looking for lost files", (&inventory{follower: f}).take)
		repeat("reporting the backup's age", (&ageReporter{follower: f}).report)
		repeat("saving the revoked certificates", revoked.save)
	} else {
		repeat("looking for a base to share in", (&baseHelper{follower: f, running: &duties}).tend)
	}
	return f.saveUntilStopped(ctx, lingering, revoked)
}

// openOrCreate lets whichever shard comes first name the backup.
func openOrCreate(ctx context.Context, store objects.Store, wanted identity) (*Continuous, error) {
	notNew := checkEmpty(ctx, store)
	if notNew == nil {
		if err := putDocumentOf(ctx, store, identityName, wanted, wanted.Final); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	c, err := openContinuous(ctx, store)
	switch {
	case errors.Is(err, fs.ErrNotExist) && notNew != nil:
		return nil, notNew
	case err != nil:
		return nil, err
	case c.Cluster != wanted.Cluster:
		return nil, fmt.Errorf("%s is a backup of cluster %s, and this is cluster %s: choose a new or empty directory", store.Path(""), c.Cluster, wanted.Cluster)
	case c.Shards != wanted.Shards:
		return nil, fmt.Errorf("%s is kept by %d shards: give --shard I/%d, or choose a new or empty directory", store.Path(""), c.Shards, c.Shards)
	}
	return c.guarded(), nil
}
