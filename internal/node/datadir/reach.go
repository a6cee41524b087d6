package datadir

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// reachName is a file like the pulse, which names no file. It is written in place and
	// synced, so it still has a position after a loss of power has emptied the pulse.
	reachName = "reach"

	// SaveReachEvery is how often SaveReach is due. It adds a tenth to an idle node's syncs.
	SaveReachEvery = time.Second
)

// Reached returns a position that the node's log is known to have reached. A log that
// ends before it has been put back without the rest of the directory.
func (d *Dir) Reached() ranges.LogPosition {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reached
}

// SaveReach makes Reached durable. No pulse waits for it. It must not overlap Assign.
func (d *Dir) SaveReach() error {
	f, err := d.fs.OpenReadWrite(d.join(reachName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(pulse{Reached: d.Reached()}.encode(), 0); err == nil {
		err = f.SyncData()
	}
	return errors.Join(err, f.Close())
}

func (d *Dir) readReach() ranges.LogPosition {
	return max(d.readPulse(pulseName).Reached, d.readPulse(reachName).Reached)
}

// keepReach creates the file if it is missing, since SaveReach does not make its name durable.
func (d *Dir) keepReach() error {
	if _, err := d.fs.Stat(d.join(reachName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.replaceReach()
}

func (d *Dir) replaceReach() error {
	return disk.WriteFile(d.fs, d.join(reachName), pulse{Reached: d.reached}.encode())
}

// resetReach is for a directory whose log is empty.
func (d *Dir) resetReach() error {
	d.reached = 0
	return errors.Join(d.renewPulse(), d.replaceReach())
}
