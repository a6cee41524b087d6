package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
)

const (
	// By default each node has a few ranges on their way, which hides the round trips.
	rangesPerNode, leastParallel = 2, 16
	// maxInstants is how often a backup may begin its copy, if it loses every pin of some range.
	maxInstants = 3
)

func defaultParallel(nodes int) int { return min(max(rangesPerNode*nodes, leastParallel), MaxParallel) }

// Take backs the cluster up into dir, which must be new or empty. The backup is
// durable when it returns. If it fails, it removes the files that it made. Its error
// is a *DownError if ranges were down for opts.Patience and opts.Partial is not set.
func Take(ctx context.Context, dir string, opts Options, progress *Progress) (m *Manifest, err error) {
	if err := prepareDir(dir); err != nil {
		return nil, err
	}
	c := &coordinator{cluster: newCluster(opts), progress: progress, members: map[string]bool{}}
	defer c.conns.Close()

	began := time.Now().UTC()
	about, err := c.describe(ctx, &api.DescribeRequest{AllowCached: true})
	switch {
	case err != nil:
		return nil, err
	case about.Restoring:
		return nil, errors.New("the cluster holds only part of another backup: finish that restore first")
	case len(about.Members) == 0:
		return nil, errors.New("the nodes run an earlier version, which cannot make a backup of one instant: upgrade them, or use that version's command")
	}
	c.learn(about.Members)
	layout := bootstrap.LayoutFromProto(about.Placement)
	m = &Manifest{ID: rand.Text(), Cluster: c.id, Began: began, Policies: layout.Policies, Nearness: layout.Nearness, PlacementCached: about.Cached}
	for _, k := range about.Revoked {
		m.Revoked = append(m.Revoked, Revoked{k.GetKey(), k.GetName(), k.GetUnixMilli()})
	}

	files, err := createFiles(dir, cmp.Or(opts.Parallel, defaultParallel(len(c.members))))
	defer func() {
		for _, f := range files {
			name, discard := f.Name(), err != nil
			failure := within(context.WithoutCancel(ctx), opts.Timeout, name, func() error {
				_ = f.Close() // It has been synced, or is being removed.
				if discard {
					return os.Remove(name)
				}
				return nil
			})
			if discard {
				err = errors.Join(err, failure)
			}
			if errors.Is(failure, errHung) {
				return
			}
		}
	}()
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
	for _, f := range files {
		if err := errors.Join(f.Truncate(f.end), f.Sync()); err != nil {
			return nil, err
		}
	}
	if err := disk.SyncDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	return m, m.save(dir)
}

// copyInstant chooses an instant, writes it over whatever the files have, and lists it in m.
func (c *coordinator) copyInstant(ctx context.Context, m *Manifest, files []*dataFile) error {
	in, err := c.choose(ctx)
	if err != nil {
		return err
	}
	defer in.release(ctx)
	for _, f := range files {
		f.end = 0
	}
	m.Instant, m.Missing = in.at, in.missing
	m.Pieces, err = in.copyAll(ctx, files, newMeter(c.opts.BytesPerSecond, c.progress))
	m.IDsBefore = in.idsBefore
	return err
}

// File is what a backup needs of an *os.File.
type File interface {
	io.WriterAt
	io.Closer
	Name() string
	Truncate(size int64) error
	Sync() error
}

// dataFile holds one worker's pieces, end to end.
type dataFile struct {
	File
	number int
	// end is that of the last whole piece. An attempt that broke is written over.
	end int64
}

func prepareDir(dir string) error {
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	names, err := os.ReadDir(dir)
	// The root of a new volume has this folder, which belongs to the file system.
	names = slices.DeleteFunc(names, func(e os.DirEntry) bool { return e.IsDir() && e.Name() == "lost+found" })
	if len(names) > 0 {
		return fmt.Errorf("%s already has %q, and nothing is ever written over: choose a new or empty directory", dir, names[0].Name())
	}
	return err
}

func createFiles(dir string, count int) (files []*dataFile, err error) {
	for number := range count {
		f, err := os.OpenFile(dataPath(dir, number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return files, err
		}
		files = append(files, &dataFile{File: f, number: number})
	}
	return files, nil
}
