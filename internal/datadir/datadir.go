// Package datadir owns a node's data directory: its lock, its identity, and the
// evidence that it is not a copy.
//
// Every change of identity is durable when its method returns, and a crash
// leaves the old identity or the new one. A directory without a node ID has an
// empty log and state, whatever a crash left behind.
package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/ranges"
)

const (
	lockName     = "leasekeeper.lock"
	logName      = "log"
	stateName    = "state"
	setAsideName = "set-aside"
)

// ErrLostFiles means that the directory names a node whose log or state is gone.
var ErrLostFiles = errors.New("part of the data directory is missing")

// Options say which directory to open, and for whom.
type Options struct {
	FS     vfs.FS
	Path   string
	Region string
	// Now puts the process ID above those of an older copy's later starts.
	Now clock.Wall
	// Moved is an operator's word that a copy is the node's latest state.
	Moved bool
}

// Dir is a locked data directory. It is safe for concurrent use.
type Dir struct {
	fs   vfs.FS
	path string
	lock io.Closer

	// mu orders changes of identity, and is held while they wait on the disk.
	mu       sync.Mutex
	identity atomic.Pointer[Identity]
}

// Open locks the directory, creating it if need be, and records a new process.
func Open(opts Options) (*Dir, error) {
	d := &Dir{fs: opts.FS, path: opts.Path}
	if err := d.create(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	var err error
	if d.lock, err = d.fs.Lock(d.join(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s (is another node running on it?): %w", d.path, err)
	}
	if err := d.start(opts); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", d.path, err), d.lock.Close())
	}
	return d, nil
}

// create makes the directory, and refuses one that holds somebody else's files.
func (d *Dir) create() error {
	if err := disk.MakeDir(d.fs, d.path); err != nil {
		return err
	}
	names, err := d.fs.List(d.path)
	if err != nil || slices.Contains(names, string(identityFile)) {
		return err
	}
	harmless := []string{"lost+found", lockName, markName, pulseName, string(identityFile)}
	slices.Sort(names)
	for _, name := range names {
		if !slices.Contains(harmless, strings.TrimSuffix(name, ".tmp")) {
			return fmt.Errorf("it has %q and no %s file, so it is not a node's: choose an empty directory", name, identityFile)
		}
	}
	return nil
}

func (d *Dir) start(opts Options) error {
	id, err := d.readIdentity()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		id = Identity{Region: opts.Region, Copied: true}
	case err != nil:
		return err
	case id.Region != opts.Region:
		return fmt.Errorf("it belongs to region %q, not %q: start with --region %s, or use an empty directory", id.Region, opts.Region, id.Region)
	}
	original, err := d.carries(id.Mark)
	if err != nil {
		return err
	}
	id.Copied = id.Copied || !original
	id.Process = max(id.Process+1, ranges.ProcessID(opts.Now))

	// A copy made before the cluster was formed may be named in the plan, as a
	// node that has since voted. It has nothing to lose by starting afresh.
	afresh := id.Directory == "" || id.Copied && id.Node == 0 && !opts.Moved
	if afresh {
		id.Directory = rand.Text()
	}
	if id.Copied && (afresh || opts.Moved) {
		if err := d.remark(&id); err != nil {
			return err
		}
	}
	if err := d.writeIdentity(id); err != nil {
		return err
	}
	return d.clearLeftovers()
}

// Identity returns what was last saved. It never waits on the disk.
func (d *Dir) Identity() Identity { return *d.identity.Load() }

// LogPath is where the Raft log belongs.
func (d *Dir) LogPath() string { return d.join(logName) }

// StatePath is where the state engine belongs.
func (d *Dir) StatePath() string { return d.join(stateName) }

// Check returns ErrLostFiles if the log or the state has been removed. Either
// would open as empty, and the node would vote having forgotten its promises.
func (d *Dir) Check() error {
	for _, path := range []string{d.LogPath(), d.StatePath()} {
		if _, err := d.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", ErrLostFiles, path)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Assign makes the directory a node of a cluster. Whatever the node starts with
// must already be durable.
func (d *Dir) Assign(cluster string, node ranges.NodeID) error {
	return d.change(func(id *Identity) error {
		id.Cluster, id.Node = cluster, node
		return errors.Join(disk.MakeDir(d.fs, d.LogPath()), disk.MakeDir(d.fs, d.StatePath()))
	})
}

// Retire gives up the node ID for good and sets the log and state aside, so that
// the directory can join its cluster as a new node. Both must be closed.
func (d *Dir) Retire() error {
	err := d.change(func(id *Identity) error {
		id.Directory, id.Node, id.Replaces = rand.Text(), 0, id.Node
		id.Process++
		return d.remark(id)
	})
	if err != nil {
		return err
	}
	return d.clearLeftovers()
}

// clearLeftovers empties a directory that has no node ID. A retired node's files
// are kept, in case every other replica turns out to be damaged too.
func (d *Dir) clearLeftovers() error {
	id := d.Identity()
	if id.Node != 0 {
		return nil
	}
	aside := d.join(setAsideName)
	for _, name := range []string{logName, stateName} {
		if id.Replaces != 0 {
			if err := disk.MakeDir(d.fs, aside); err != nil {
				return err
			}
			// If the name is taken, these are the empty ones of an unfinished Assign.
			err := d.fs.Rename(d.join(name), d.fs.PathJoin(aside, fmt.Sprintf("node-%d-%s", id.Replaces, name)))
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
				return err
			}
			if err := disk.SyncDir(d.fs, aside); err != nil {
				return err
			}
		}
		if err := d.fs.RemoveAll(d.join(name)); err != nil {
			return err
		}
	}
	return disk.SyncDir(d.fs, d.path)
}

// SetAsidePath is where Retire puts a node's files.
func (d *Dir) SetAsidePath() string { return d.join(setAsideName) }

// Close releases the lock.
func (d *Dir) Close() error { return errors.Join(d.Pulse(), d.lock.Close()) }

func (d *Dir) join(name string) string { return d.fs.PathJoin(d.path, name) }
