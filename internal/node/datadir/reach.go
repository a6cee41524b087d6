package datadir

import (
	"errors"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// reachName is a file like the pulse, which earlier releases synced. It may have a position after a loss of power has emptied the pulse.
const reachName = "reach"

// Reached returns a position that the node's log is known to have reached. A log that
// ends before it has been put back without the rest of the directory.
func (d *Dir) Reached() ranges.LogPosition {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reached
}

func (d *Dir) readReach() ranges.LogPosition {
	return max(d.readPulse(pulseName).Reached, d.readPulse(reachName).Reached)
}

// resetReach is for a directory whose log is empty.
func (d *Dir) resetReach() error {
	d.reached = 0
	return errors.Join(d.renewPulse(), d.fs.RemoveAll(d.join(reachName)))
}
