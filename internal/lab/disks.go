package lab

import (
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
	return l.changeNode(id, func(c *Cluster, n Node) (err error) {
		if !c.Conditions(id).Paused {
			defer func() { err = errors.Join(err, n.signal(syscall.SIGCONT)) }()
		}
		if err := errors.Join(os.RemoveAll(n.copyDir()), n.signal(syscall.SIGSTOP)); err != nil {
			return err
		}
		if err := n.await(ctx, Paused, Dead); err != nil {
			return err
		}
		return os.CopyFS(n.copyDir(), os.DirFS(n.Dir))
	})
}

// RestoreDisk kills a node and puts back its directory from CopyDisk, as a restore
// from a backup would.
func (l *Lab) RestoreDisk(ctx context.Context, id NodeID) error {
	return l.restore(ctx, id, ".")
}

// RollBackDisk is RestoreDisk for the log and the state alone. Like a rollback of
// the block device, it leaves no sign in the directory.
func (l *Lab) RollBackDisk(ctx context.Context, id NodeID) error {
	return l.restore(ctx, id, "log", "state")
}

func (l *Lab) restore(ctx context.Context, id NodeID, names ...string) error {
	return l.changeNode(id, func(_ *Cluster, n Node) error {
		if _, err := os.Stat(n.copyDir()); err != nil {
			return fmt.Errorf("node %d has no copy of its disk: %w", id, err)
		}
		if err := kill(ctx, []Node{n}); err != nil {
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

// Damage is one wrong byte in a file.
type Damage struct {
	Path   string
	Offset int
	wrong  byte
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
				d.wrong = ^data[d.Offset]
				data[d.Offset] = d.wrong
				return os.WriteFile(d.Path, data, 0o600)
			}
		}
		return fmt.Errorf("node %d has no file to corrupt", id)
	})
	return d, err
}

// Remains reports whether the wrong byte is still in its place.
func (d Damage) Remains() bool {
	data, err := os.ReadFile(d.Path)
	return err == nil && d.Offset < len(data) && data[d.Offset] == d.wrong
}
