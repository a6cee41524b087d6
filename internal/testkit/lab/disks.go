package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

func (n Node) copyDir() string { return n.Dir + ".copy" }

// CopyDisk saves a node's directory as it is at one instant, in place of any
// earlier copy. It pauses the node meanwhile.
func (l *Lab) CopyDisk(ctx context.Context, id NodeID) error {
	return l.CopyDiskTo(ctx, id, Node{Dir: nodeDir(l.dir, id)}.copyDir())
}

// CopyDiskTo is CopyDisk, to a directory that it replaces.
func (l *Lab) CopyDiskTo(ctx context.Context, id NodeID, to string) error {
	return l.changeNode(id, func(c *Cluster, n Node) (err error) {
		if !c.Conditions(id).Paused {
			defer func() { err = errors.Join(err, n.signal(syscall.SIGCONT)) }()
		}
		if err := errors.Join(os.RemoveAll(to), n.signal(syscall.SIGSTOP)); err != nil {
			return err
		}
		if err := n.awaitStill(ctx); err != nil {
			return err
		}
		return os.CopyFS(to, os.DirFS(n.Dir))
	})
}

// RestoreDisk reboots a node's machine and puts back its directory from CopyDisk, as a restore
// from a backup would.
func (l *Lab) RestoreDisk(ctx context.Context, id NodeID) error {
	return l.restore(ctx, id, ".")
}

// RollBackDisk is RestoreDisk for the log and the state alone. Like a rollback of
// the block device, it leaves no sign in the directory: the two files that know how far
// the log got are emptied.
func (l *Lab) RollBackDisk(ctx context.Context, id NodeID) error {
	if err := l.restore(ctx, id, "log", "state"); err != nil {
		return err
	}
	dir := nodeDir(l.dir, id)
	return errors.Join(os.WriteFile(filepath.Join(dir, "pulse"), nil, 0o600), os.WriteFile(filepath.Join(dir, "reach"), nil, 0o600))
}

func (l *Lab) restore(ctx context.Context, id NodeID, names ...string) error {
	return l.changeNode(id, func(_ *Cluster, n Node) error {
		if _, err := os.Stat(n.copyDir()); err != nil {
			return fmt.Errorf("node %d has no copy of its disk: %w", id, err)
		}
		if err := powerOff(ctx, []Node{n}); err != nil {
			return err
		}
		for _, name := range names {
			if err := os.RemoveAll(filepath.Join(n.Dir, name)); err != nil {
				return err
			}
			if err := os.Rename(filepath.Join(n.copyDir(), name), filepath.Join(n.Dir, name)); err != nil {
				return err
			}
		}
		return os.RemoveAll(n.copyDir())
	})
}

// DetachDisk kills a node and moves its directory to a new path on the same file
// system. It leaves an empty directory, as a disk that is not mounted does. The files
// themselves are untouched, so they do not look like a copy.
func (l *Lab) DetachDisk(ctx context.Context, id NodeID, to string) error {
	return l.changeNode(id, func(_ *Cluster, n Node) error {
		if err := kill(ctx, []Node{n}); err != nil {
			return err
		}
		if err := os.Rename(n.Dir, to); err != nil {
			return err
		}
		return os.Mkdir(n.Dir, 0o700)
	})
}

// AttachDisk kills a node, deletes its directory, and moves another into its place.
func (l *Lab) AttachDisk(ctx context.Context, id NodeID, from string) error {
	return l.changeNode(id, func(_ *Cluster, n Node) error {
		if _, err := os.Stat(from); err != nil {
			return fmt.Errorf("there is no disk for node %d: %w", id, err)
		}
		if err := kill(ctx, []Node{n}); err != nil {
			return err
		}
		if err := os.RemoveAll(n.Dir); err != nil {
			return err
		}
		return os.Rename(from, n.Dir)
	})
}

// Damage is one wrong byte in a file.
type Damage struct {
	Path   string
	Offset int
}

// Corrupt kills a node, and inverts a random byte of a random file of its log or
// its state.
func (l *Lab) Corrupt(ctx context.Context, id NodeID, r *rand.Rand) (d Damage, err error) {
	err = l.changeNode(id, func(_ *Cluster, n Node) error {
		if err := kill(ctx, []Node{n}); err != nil {
			return err
		}
		paths, err := fs.Glob(os.DirFS(n.Dir), []string{"log/*", "state/*"}[r.IntN(2)])
		if err != nil {
			return err
		}
		for _, i := range r.Perm(len(paths)) {
			d.Path = filepath.Join(n.Dir, paths[i])
			// Directories and empty files are passed over.
			if data, err := os.ReadFile(d.Path); err == nil && len(data) > 0 {
				d.Offset = r.IntN(len(data))
				data[d.Offset] = ^data[d.Offset]
				return os.WriteFile(d.Path, data, 0o600)
			}
		}
		return fmt.Errorf("node %d has no file to corrupt", id)
	})
	return d, err
}

// ErrNotStored means that no file of a node's state has the bytes that were looked for.
var ErrNotStored = errors.New("the node's state does not have those bytes")

// FlipBit kills a node, and flips one bit of needle in the first file of its state that
// has it. Random bytes are found, since they do not compress, once a clean stop has
// written them to a table.
func (l *Lab) FlipBit(ctx context.Context, id NodeID, needle []byte) (d Damage, err error) {
	err = l.changeNode(id, func(_ *Cluster, n Node) error {
		if err := kill(ctx, []Node{n}); err != nil {
			return err
		}
		paths, err := fs.Glob(os.DirFS(n.Dir), "state/*")
		if err != nil {
			return err
		}
		for _, path := range paths {
			d.Path = filepath.Join(n.Dir, path)
			data, _ := os.ReadFile(d.Path) // Directories are passed over.
			if d.Offset = bytes.Index(data, needle); d.Offset >= 0 {
				data[d.Offset] ^= 1
				return os.WriteFile(d.Path, data, 0o600)
			}
		}
		return ErrNotStored
	})
	return d, err
}
