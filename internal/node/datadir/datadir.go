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
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	lockName     = "leasekeeper.lock"
	logName      = "log"
	historyName  = "history"
	stateName    = "state"
	setAsideName = "set-aside"

	// maxProcessSkip is about a millisecond of the clock that process IDs follow.
	maxProcessSkip = 1 << 20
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
	// Current is an operator's word that a copy is the node's latest state. It stays a copy until its peers have seen it.
	Current bool
	// Migrate is an operator's word that every node of an earlier release has stopped. See CheckRolling.
	Migrate bool
}

// Dir is a locked data directory. It is safe for concurrent use.
type Dir struct {
	fs   vfs.FS
	path string
	lock io.Closer

	// mu orders changes of identity, and is held while they wait on the disk.
	mu       sync.Mutex
	identity atomic.Pointer[Identity]
	// mu guards the position that each pulse repeats, and their count.
	reached ranges.LogPosition
	pulses  int
}

// Open locks the directory, creating it if need be, and records a new process.
func Open(opts Options) (*Dir, error) {
	d := &Dir{fs: opts.FS, path: opts.Path}
	if err := d.create(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	var err error
	if d.lock, err = d.fs.Lock(d.join(lockName)); errors.As(err, new(*os.PathError)) {
		// The file could not be opened. A lock that is held gives a bare error number, which can also be EACCES.
		return nil, fmt.Errorf("cannot write in data directory %s: %w. User %d, who runs this node, must own it, and its disk must be writable", d.path, err, os.Geteuid())
	} else if err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s (is another node running on it?): %w", d.path, err)
	}
	if err := d.startOrMigrate(opts); err != nil {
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
	if err != nil || slices.Contains(names, string(identityFile)) || slices.Contains(names, string(spareFile)) {
		return err
	}
	harmless := []string{"lost+found", lockName, markName, pulseName, reachName, string(identityFile), string(spareFile)}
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
	if id.Node != 0 {
		d.reached = d.readReach()
	}
	id.Process = nextProcess(id.Process, opts.Now)
	if opts.Current {
		id.Old = ""
	}
	// A name stands for one set of votes, so two directories must never be admitted
	// under the same. One that has no node keeps its name only for a plan's sake.
	_, noPlan := d.fs.Stat(d.join(string(PlanFile)))
	if id.Node == 0 && (errors.Is(noPlan, fs.ErrNotExist) || id.Cluster != "" || id.Copied && !opts.Current) {
		id.Directory = rand.Text()
	}
	// A mark without a birth time is taken again, in case the file system has one.
	if id.Copied && id.Node == 0 || !id.Copied && id.Mark.Born == 0 {
		if err := d.remark(&id); err != nil {
			return err
		}
	}
	if err := d.writeIdentity(id); err != nil {
		return err
	}
	return errors.Join(d.outdateChangeTime(), d.clearLeftovers())
}

// Identity returns what was last saved. It never waits on the disk.
func (d *Dir) Identity() Identity { return *d.identity.Load() }

// LogPath is where the Raft log belongs.
func (d *Dir) LogPath() string { return d.join(logName) }

// HistoryPath is where the history of changes belongs.
func (d *Dir) HistoryPath() string { return d.join(historyName) }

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
		// With no stage, a crash would leave a directory that seems to need migrating.
		id.Cluster, id.Node, id.Stage = cluster, node, id.Stage.Merge(version.At(version.Oldest))
		return errors.Join(d.resetReach(), disk.MakeDir(d.fs, d.LogPath()), disk.MakeDir(d.fs, d.StatePath()))
	})
}

// AdoptAdmission makes AdmissionFile the cache, if there is one and Assign has followed it. Any sooner,
// a crash would leave the cache naming an ID that no directory has, and a recovery would wait for that node.
func (d *Dir) AdoptAdmission() error {
	if d.Identity().Node == 0 {
		return nil
	}
	if err := d.fs.Rename(d.join(string(AdmissionFile)), d.join(string(CacheFile))); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(d.fs, d.path)
}

// NextProcess records a new process, for a node that opens its store again.
func (d *Dir) NextProcess(now clock.Wall) error {
	return d.change(func(id *Identity) error {
		id.Process = nextProcess(id.Process, now)
		return nil
	})
}

// nextProcess skips a random number of IDs when the clock is behind. Two copies of one
// directory would otherwise both take the next, and their peers could not tell them apart.
func nextProcess(last ranges.ProcessID, now clock.Wall) ranges.ProcessID {
	return max(last+1+mathrand.N[ranges.ProcessID](maxProcessSkip), ranges.ProcessID(now))
}

// RecordStart adds this process to the history. It must come before the process
// writes its log or calls a peer.
func (d *Dir) RecordStart(position ranges.LogPosition) error {
	return d.change(func(id *Identity) error {
		id.History = id.History.With(health.Start{Process: id.Process, Position: position})
		return nil
	})
}

// MarkOld records a peer's proof that the directory has lost what its node
// acknowledged. Without it, a restart with that peer out of reach would vote again.
func (d *Dir) MarkOld(proof string) error {
	return d.change(func(id *Identity) error {
		id.Old = proof
		return nil
	})
}

// Close releases the lock.
func (d *Dir) Close() error {
	err := d.Pulse(0)
	if errors.Is(err, syscall.ENOSPC) {
		err = nil // The last pulse stays, as after a crash.
	}
	return errors.Join(err, d.lock.Close())
}

func (d *Dir) join(name string) string { return d.fs.PathJoin(d.path, name) }
