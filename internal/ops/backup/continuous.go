package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// A continuous backup is a series of ordinary backups, its bases, and a log of every change:
//
//	continuous    its identity
//	base-N/       an ordinary backup
//	log-I/        the segments that shard I has saved, numbered from 1
//	events/       a small object for each event below
//
// A time can be restored from a base if it follows every copy in that base, and each shard's log
// runs unbroken from before the base's instant up to that time.
const (
	identityName = "continuous"
	eventsFolder = "events"

	// beganFormat asks the other shards to join in the numbered base.
	beganFormat = "began-%06d"
	// finishedFormat holds a base, and is written after that base's manifest.
	finishedFormat = "finished-%06d"
	// restartFormat names a shard and a segment before which its log has a gap. It is written before that segment.
	restartFormat = "restart-%d-%d"
	// revokedFormat holds the revoked certificates, and is written whenever they change. It is also written once the cluster's
	// upgrade becomes final, since it is the one document that release 0.4 reads whichever base it restores from.
	revokedFormat = "revoked-%06d"
)

// ErrContinuous means that a location has a continuous backup, which OpenContinuous reads.
var ErrContinuous = errors.New("it is a continuous backup: each of its folders base-N is an ordinary one")

// identity is what all the commands that write one continuous backup must agree on.
type identity struct {
	ID      string `json:"id"`
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	// Final is as in a Manifest, when the backup began.
	Final bool `json:"final,omitempty"`
}

// base describes a finished base.
type base struct {
	Number int `json:"number"`
	// Anchors has, for each shard, a segment that was saved before the base's instant. So the base has
	// every change in that segment and those before it. It has every change from before their feed began, too.
	Anchors []int64 `json:"anchors"`
	// Time is the latest timestamp of any of its copies.
	Time     clock.Timestamp `json:"timestamp"`
	Began    time.Time       `json:"began"`
	Finished time.Time       `json:"finished"`
}

// Continuous is a continuous backup, which may still be growing.
type Continuous struct {
	identity
	store objects.Store
}

// OpenContinuous reads only the backup's identity.
func OpenContinuous(ctx context.Context, location string, opts Options) (*Continuous, error) {
	store, err := opts.open(location)
	if err != nil {
		return nil, err
	}
	return openContinuous(ctx, store)
}

func openContinuous(ctx context.Context, store objects.Store) (*Continuous, error) {
	id, err := getDocument[identity](ctx, store, identityName)
	if err == nil && (id.Shards < 1 || id.Shards > MaxShards) {
		err = fmt.Errorf("%s names %d shards", store.Path(identityName), id.Shards)
	}
	return &Continuous{id, store}, err
}

func baseName(number int) string { return fmt.Sprintf("base-%06d", number) }

func (c *Continuous) events() objects.Store       { return c.store.Folder(eventsFolder) }
func (c *Continuous) log(shard int) objects.Store { return c.store.Folder(fmt.Sprint("log-", shard)) }

func (c *Continuous) place(shard int, number int64) backuplog.Place {
	return backuplog.Place{Backup: c.ID, Shard: shard, Number: number}
}

func (c *Continuous) header(ctx context.Context, shard int, number int64) (*backuplog.Header, error) {
	return backuplog.ReadHeader(ctx, c.log(shard), c.place(shard, number))
}

func (c *Continuous) base(ctx context.Context, number int) (base, error) {
	name := fmt.Sprintf(finishedFormat, number)
	b, err := getDocument[base](ctx, c.events(), name)
	if err == nil && (b.Number != number || len(b.Anchors) != c.Shards) {
		err = fmt.Errorf("%s is from another backup", c.events().Path(name))
	}
	return b, err
}

// catalog is a listing of the events. Each of its lists is in order.
type catalog struct {
	began, finished, revoked []int
	restarts                 map[int][]int64
}

func (c *Continuous) readCatalog(ctx context.Context) (catalog, error) {
	names, err := listNames(ctx, c.events())
	found := catalog{restarts: map[int][]int64{}}
	numbered := map[string]*[]int{beganFormat: &found.began, finishedFormat: &found.finished, revokedFormat: &found.revoked}
	for _, name := range names {
		var n int
		var segment int64
		if _, err := fmt.Sscanf(name, restartFormat, &n, &segment); err == nil {
			found.restarts[n] = append(found.restarts[n], segment)
			slices.Sort(found.restarts[n])
		}
		for format, list := range numbered {
			if _, err := fmt.Sscanf(name, format, &n); err == nil {
				*list = append(*list, n)
			}
		}
	}
	return found, err
}

// restartAfter returns the shard's first segment after the given one that follows a gap.
func (c catalog) restartAfter(shard int, number int64) (int64, bool) {
	i, _ := slices.BinarySearch(c.restarts[shard], number+1)
	if i == len(c.restarts[shard]) {
		return 0, false
	}
	return c.restarts[shard][i], true
}

// unbrokenSince reports whether no shard's log has had a gap since b.
func (c catalog) unbrokenSince(b base) bool {
	for shard, anchor := range b.Anchors {
		if _, found := c.restartAfter(shard, anchor); found {
			return false
		}
	}
	return true
}

// lastOf returns zero for an empty list.
func lastOf[T any](list []T) (last T) {
	if len(list) > 0 {
		last = list[len(list)-1]
	}
	return last
}
