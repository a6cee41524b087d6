package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/version"
)

const (
	// KeptName is the folder in which a migration leaves the directory's old files.
	KeptName = "before-migration"
	// trustName is the file, in a log's directory, in which release 0.4 recorded whether disks were trusted.
	trustName = "trust"
)

// TrustedDisks reports whether release 0.4 left a log while a disk could count without proof. Its
// replicas may then be of a second history, which this program has no means to trace.
func TrustedDisks(fsys vfs.FS, logPath string) bool {
	record, err := disk.ReadFile(fsys, fsys.PathJoin(logPath, trustName))
	return !errors.Is(err, fs.ErrNotExist) && !bytes.HasPrefix(record, []byte("settled\n"))
}

// CheckRolling returns an error that says what to do if the directory at path can be opened only with
// Options.Migrate. It takes no lock and changes nothing.
func CheckRolling(fsys vfs.FS, path string) error {
	d := &Dir{fs: fsys, path: path}
	const migrate = "Stop every node of the cluster, and then start each with --migrate"
	id, _ := d.readIdentity() // Open reports whatever is wrong with it.
	switch {
	case id.Cluster == "":
		return nil
	case id.Stage.Active < version.Oldest:
		return fmt.Errorf("data directory %s is of a cluster at version %d or earlier, and a rolling upgrade needs version %d. It is unchanged. "+
			"%s. If the cluster runs release %s, you may instead run its 'leasekeeper upgrade finalize' first",
			path, max(id.Stage.Active, version.V2), version.Oldest, migrate, version.Oldest.Release())
	case TrustedDisks(fsys, d.LogPath()):
		return fmt.Errorf("data directory %s was last used while disks were trusted, which a rolling upgrade does not allow. It is unchanged. "+
			"%s. Or first restart every node on release %s without --trust-disk, and let them all run together for ten seconds",
			path, migrate, version.Oldest.Release())
	}
	return nil
}

// startOrMigrate is start, for a directory of any release.
//
// A migration is like a loss of power, after which a voter counts only with proof. It rewrites no data, but raises the stage,
// which shuts the programs of earlier versions out. A crash at any point leaves the rest to the next Open with Migrate.
func (d *Dir) startOrMigrate(opts Options) error {
	obstacle := CheckRolling(d.fs, d.path)
	if obstacle == nil {
		return d.start(opts)
	}
	if !opts.Migrate {
		return obstacle
	}
	if err := d.keepOldFiles(); err != nil {
		return fmt.Errorf("cannot keep the old files in %s: %w. Make room, or create that folder to do without them", KeptName, err)
	}
	if err := d.start(opts); err != nil {
		return err
	}
	if err := d.Advance(version.At(version.Oldest)); err != nil {
		return err
	}
	if !TrustedDisks(d.fs, d.LogPath()) {
		return nil
	}
	return errors.Join(d.fs.Remove(d.fs.PathJoin(d.LogPath(), trustName)), disk.SyncDir(d.fs, d.LogPath()))
}

// keepOldFiles makes KeptName a data directory as the earlier release left it, unless that folder exists.
// If the release let a range fork, the other history may overwrite this one's keys unnoticed.
func (d *Dir) keepOldFiles() error {
	kept := d.join(KeptName)
	if _, err := d.fs.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	unfinished := kept + ".tmp"
	if err := d.fs.RemoveAll(unfinished); err != nil {
		return err
	}
	err := d.copyInto(unfinished, d.path, []string{string(identityFile), string(spareFile), string(CacheFile), logName, stateName})
	if err == nil {
		err = d.checkReserve()
	}
	if err != nil {
		return errors.Join(err, d.fs.RemoveAll(unfinished))
	}
	return errors.Join(d.fs.Rename(unfinished, kept), disk.SyncDir(d.fs, d.path))
}

// checkReserve returns an error if the disk lacks the room that a node needs in order to start and take writes.
func (d *Dir) checkReserve() error {
	usage, err := d.fs.GetDiskUsage(d.path)
	if reserve := disk.Reserve(usage.TotalBytes); err == nil && usage.AvailBytes < reserve {
		return fmt.Errorf("they would leave %d MiB free, and the node needs %d MiB: %w", usage.AvailBytes>>20, reserve>>20, syscall.ENOSPC)
	}
	return nil
}

// copyInto durably copies those of the named files and folders that exist. Tables never change, so they are only linked.
func (d *Dir) copyInto(to, from string, names []string) error {
	if err := disk.MakeDir(d.fs, to); err != nil {
		return err
	}
	for _, name := range names {
		source, target := d.fs.PathJoin(from, name), d.fs.PathJoin(to, name)
		info, err := d.fs.Stat(source)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
		case info.IsDir():
			var inside []string
			if inside, err = d.fs.List(source); err == nil {
				err = d.copyInto(target, source, inside)
			}
		case path.Ext(name) == ".sst":
			err = vfs.LinkOrCopy(d.fs, source, target)
		default:
			err = vfs.Copy(d.fs, source, target)
		}
		if err != nil {
			return err
		}
	}
	return disk.SyncDir(d.fs, to)
}
