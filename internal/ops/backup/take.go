package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

const (
	// By default each node has a few ranges on their way, which hides the round trips.
	rangesPerNode, leastParallel = 2, 16
	// maxInstants is how often a backup may begin its copy, if it loses every pin of some range.
	maxInstants = 3
)

// parallel returns how many ranges this command works on at once, in a cluster of so many nodes.
func (o Options) parallel(nodes int) int {
	return cmp.Or(o.Parallel, min(max(rangesPerNode*nodes/o.Shard.count(), leastParallel), MaxParallel))
}

// Take backs the cluster up into location, which must be new or empty. The backup is
// durable when it returns. If it fails, it removes the files that it made. Its error
// is a *DownError if ranges were down for opts.Patience and opts.Partial is not set.
//
// With opts.Shard it copies only its share, and returns once every shard has.
func Take(ctx context.Context, location string, opts Options, progress *Progress) (*Manifest, error) {
	store, err := opts.open(location)
	if err != nil {
		return nil, err
	}
	return take(ctx, store, opts, progress)
}

func take(ctx context.Context, store objects.Store, opts Options, progress *Progress) (m *Manifest, err error) {
	c := &coordinator{cluster: newCluster(opts), progress: progress, members: map[string]bool{}}
	defer c.conns.Close()
	files := &fileSet{ctx: ctx, store: store, shard: opts.Shard}
	if opts.Shard.count() > 1 {
		m, err = c.takeShared(ctx, files)
	} else {
		m, err = c.takeAlone(ctx, files)
	}
	if err != nil && !errors.Is(err, errShareKept) {
		return nil, errors.Join(err, files.discard())
	}
	return m, err
}

func (c *coordinator) takeAlone(ctx context.Context, files *fileSet) (*Manifest, error) {
	if err := checkEmpty(ctx, files.store); err != nil {
		return nil, err
	}
	release, err := claim(ctx, files.store, c.opts)
	if err != nil {
		return nil, err
	}
	defer release()
	m, err := c.newManifest(ctx)
	if err != nil {
		return nil, err
	}
	for range maxInstants {
		if err = c.copyInstant(ctx, m, files); !errors.Is(err, errPinsLost) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return m, m.save(ctx, files.store)
}

// newManifest checks that the cluster can be backed up, and learns of its nodes.
func (c *coordinator) newManifest(ctx context.Context) (*Manifest, error) {
	began := time.Now().UTC()
	about, err := c.describe(ctx, anyDescription())
	switch {
	case err != nil:
		return nil, err
	case about.Restoring:
		return nil, errRestoring
	}
	c.learn(about.Members)
	c.learnAddrs(about.Members)
	return &Manifest{ID: rand.Text(), Cluster: c.id, Began: began}, nil
}

// addSettings gives m all that a backup keeps besides its ranges. It follows the choice of the instant, which can take minutes.
func (c *coordinator) addSettings(ctx context.Context, m *Manifest) error {
	about, err := c.describeForBackup(ctx)
	if err != nil {
		return err
	}
	layout := bootstrap.LayoutFromProto(about.Placement)
	m.Policies, m.Nearness, m.PlacementCached, m.Revoked = layout.Policies, layout.Nearness, about.Cached, revokedFromProto(about.Revoked)
	m.Final = about.Final
	// A restore of one region's keys must not need the nodes of another.
	wanted := keysUnder(c.opts.Prefixes)
	m.Prefixes, m.Policies = c.opts.Prefixes, slices.DeleteFunc(m.Policies, func(p placement.Policy) bool { return wanted.Within(keys.Prefix(p.Prefix)) == nil })
	return nil
}

var errRestoring = errors.New("the cluster holds only part of another backup: finish that restore first")

// copyInstant chooses an instant, writes it in place of whatever the files have, and lists it in m.
func (c *coordinator) copyInstant(ctx context.Context, m *Manifest, files *fileSet) error {
	if err := files.discard(); err != nil {
		return err
	}
	in, err := c.choose(ctx)
	if err != nil {
		return err
	}
	defer in.release(ctx)
	if err := c.addSettings(ctx, m); err != nil {
		return err
	}
	m.Instant, m.Missing = in.at, in.missing
	if m.Pieces, err = in.copyAll(ctx, files, newMeter(c.opts.BytesPerSecond, c.progress)); err != nil {
		return err
	}
	m.Poll, err = in.poll(ctx)
	m.IDsBefore = in.idsBefore
	return err
}
