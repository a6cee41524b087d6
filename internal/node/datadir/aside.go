package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Store is the log and state of one node. Either may be missing.
type Store struct {
	Node       ranges.NodeID
	Log, State string
	// SetAside means that the directory is no longer that node.
	SetAside bool
}

// Stores lists all that the data directory at path holds: its own node's files, if it
// has a node, and then those that were set aside. It takes no lock and changes nothing.
func Stores(fsys vfs.FS, path string) ([]Store, error) {
	d := &Dir{fs: fsys, path: path}
	id, err := d.readIdentity()
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	aside, err := d.SetAside()
	if id.Node == 0 {
		return aside, err
	}
	return append([]Store{{Node: id.Node, Log: d.LogPath(), State: d.StatePath()}}, aside...), err
}

// SetAside lists the files of the nodes that the directory used to be.
func (d *Dir) SetAside() (stores []Store, _ error) {
	names, err := d.fs.List(d.SetAsidePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		var node ranges.NodeID
		var rest string
		if _, err := fmt.Sscanf(name, "node-%d-%s", &node, &rest); err != nil {
			continue
		}
		_, suffix, _ := strings.Cut(rest, ".")
		if s := d.asideStore(node, suffix); !slices.Contains(stores, s) {
			stores = append(stores, s)
		}
	}
	return stores, err
}

func (d *Dir) asideStore(node ranges.NodeID, suffix string) Store {
	path := func(name string) string {
		return d.fs.PathJoin(d.SetAsidePath(), strings.TrimSuffix(fmt.Sprintf("node-%d-%s.%s", node, name, suffix), "."))
	}
	return Store{Node: node, Log: path(logName), State: path(stateName), SetAside: true}
}

// SetAsidePath is where Retire puts a node's files.
func (d *Dir) SetAsidePath() string { return d.join(setAsideName) }

// Retire gives up the node ID for good, takes the name under which the cluster has
// admitted a successor, and sets the log and state aside. Both must be closed.
func (d *Dir) Retire(successor string) error {
	err := d.change(func(id *Identity) error {
		id.Directory, id.Node, id.Replaces, id.Old, id.History = successor, 0, id.Node, "", nil
		return d.remark(id)
	})
	if err != nil {
		return err
	}
	return d.clearLeftovers()
}

// clearLeftovers empties a directory that has no node ID. It deletes only what an
// unfinished formation left, which has no log. All else is set aside under a name
// that is free, since a range may yet be recovered from it.
func (d *Dir) clearLeftovers() error {
	id := d.Identity()
	if id.Node != 0 {
		return nil
	}
	hasLog, hasState := d.holdsFiles(d.LogPath()), d.holdsFiles(d.StatePath())
	if hasLog || hasState && id.Replaces != 0 {
		to := d.asideStore(id.Replaces, "")
		// The log moves first, so after a crash between the two the state joins it.
		for n := 2; hasLog && d.holdsFiles(to.Log) || d.holdsFiles(to.State); n++ {
			to = d.asideStore(id.Replaces, fmt.Sprint(n))
		}
		if err := d.moveAside(d.LogPath(), to.Log); err != nil {
			return err
		}
		if err := d.moveAside(d.StatePath(), to.State); err != nil {
			return err
		}
	}
	return errors.Join(d.fs.RemoveAll(d.LogPath()), d.fs.RemoveAll(d.StatePath()), d.fs.RemoveAll(d.HistoryPath()), disk.SyncDir(d.fs, d.path))
}

// holdsFiles reports true for a directory that cannot be listed, so that none is
// taken for empty.
func (d *Dir) holdsFiles(path string) bool {
	names, err := d.fs.List(path)
	return len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

func (d *Dir) moveAside(from, to string) error {
	if !d.holdsFiles(from) {
		return nil
	}
	// Whatever is at to is empty.
	if err := errors.Join(disk.MakeDir(d.fs, d.SetAsidePath()), d.fs.RemoveAll(to)); err != nil {
		return err
	}
	if err := d.fs.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(disk.SyncDir(d.fs, d.SetAsidePath()), disk.SyncDir(d.fs, d.path))
}
