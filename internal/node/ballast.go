package node

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node cannot start without writing, and cannot delete keys without starting. So it sets
// some space aside in an empty file, which a start on a disk with no room deletes.
const (
	ballastFile  = "ballast"
	ballastBytes = 64 << 20
)

// dropBallast comes before the first write of a start.
func (p *process) dropBallast() {
	usage, err := p.cfg.FS.GetDiskUsage(p.cfg.Dir)
	if err != nil || usage.AvailBytes >= ballastBytes {
		return // Opening the directory reports what is wrong with it.
	}
	switch err := p.cfg.FS.Remove(p.cfg.FS.PathJoin(p.cfg.Dir, ballastFile)); {
	case err == nil:
		p.log.Warn("the disk is full, so the node is starting in the space that it had set aside", "free_bytes", usage.AvailBytes)
	case !errors.Is(err, fs.ErrNotExist):
		p.log.Warn("cannot free the space that was set aside", "error", err)
	}
}

// keepBallast sets the space aside, once in each start, as soon as the disk has room for it.
func (w *diskWatch) keepBallast(usage vfs.DiskUsage) error {
	if w.hasBallast || usage.AvailBytes < ballastBytes || nearlyFull(usage.AvailBytes-ballastBytes, usage.TotalBytes, true) {
		return nil
	}
	// A file system that cannot reserve space will not learn to.
	w.hasBallast = true
	file, err := w.fs.Create(w.fs.PathJoin(w.path, ballastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, ballastBytes), file.Close())
}
