package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A disk is slow while its syncs take longer than slowSync.
	slowSync = 100 * time.Millisecond
	// It counts as well again after wellAfter without a slow one.
	wellAfter = 2 * time.Second
	// maxPace bounds how much later a slow disk is found to have stopped than a quick one.
	maxPace = 2 * time.Second
	// bulkSync is several times the bytes that a ledger's peak brings to one sync. From there on,
	// a sync and the flushes that follow it can take as long as the shortest timeout.
	bulkSync = 1 << 20
)

// Disk watches this node's own storage. There is no stall timeout: a disk that
// stops simply stops making progress, and the node's frames stop counting.
type Disk struct {
	// workedAt is when the log last counted as working, which is up to pace after syncedAt.
	syncedAt, workedAt clock.Mono
	// pace is how long the slowest recent sync took, and pacedAt when it ended.
	pace    time.Duration
	pacedAt clock.Mono
	// latest is how long the last sync took, if it was slow.
	latest time.Duration
	// usual is how long the last sync took that was not slow.
	usual time.Duration
	// syncs times the syncs alone, without the waits for the loop on either side.
	syncs Probe
	// bulkAt is when the last sync of bulkSync or more began.
	bulkAt clock.Mono
	// applyingSince and readingSince are zero unless work is pending, and then
	// say how long it has been since any finished.
	applyingSince, readingSince clock.Mono
	readsFinished               uint64
}

// Syncing records that a sync of so many bytes begins, and returns how long it may take before
// it is overdue. What gathers behind a stalled sync has not begun, and so cannot excuse the stall.
func (d *Disk) Syncing(bytes int, now clock.Mono) time.Duration {
	if bytes >= bulkSync {
		d.bulkAt = now
	}
	if since(d.bulkAt, now) < wellAfter {
		return d.Pace() + Silence - UsualTimeout
	}
	return d.Pace()
}

// Synced records a finished sync of the log.
func (d *Disk) Synced(started, now clock.Mono) {
	d.syncedAt, d.workedAt = now, now
	d.syncs.Add(started, now, 0)
	took := now.Sub(started)
	if took >= d.pace || since(d.pacedAt, now) >= wellAfter {
		d.pace, d.pacedAt = min(took, maxPace), now
	}
	if took < slowSync {
		d.latest, d.usual = 0, took
	} else {
		d.latest = min(took, maxPace)
	}
}

// Pace returns how long a sync may be expected to take if the disk is slow, and otherwise zero.
// A sync is overdue only after that: a disk that is slow has not stopped.
func (d *Disk) Pace() time.Duration {
	if d.pace < slowSync {
		return 0
	}
	return d.pace
}

// Slowest returns how long the slowest recent sync took, whether or not that was slow.
func (d *Disk) Slowest() time.Duration { return d.pace }

// Slow reports whether slow syncs keep coming. One or two are a hiccup.
func (d *Disk) Slow() bool { return d.syncs.Tail() >= slowSync }

// Usual returns how long a sync takes while the disk is not slow.
func (d *Disk) Usual() time.Duration { return d.usual }

// Latest is Pace by the last sync alone. Elections go by it, since a stall that is over must not delay them.
func (d *Disk) Latest() time.Duration { return d.latest }

// Advance counts the log as working up to now, unless its next sync is overdue.
func (d *Disk) Advance(now clock.Mono) { d.workedAt = min(now, d.syncedAt.Add(d.Pace())) }

// Applying records that a batch of writes began to apply at since. Zero means
// that none is applying.
func (d *Disk) Applying(since clock.Mono) { d.applyingSince = since }

// Reading records how many reads have ever started and finished.
func (d *Disk) Reading(started, finished uint64, now clock.Mono) {
	switch {
	case started == finished:
		d.readingSince = 0
	case d.readingSince == 0 || finished != d.readsFinished:
		d.readingSince = now
	}
	d.readsFinished = finished
}

// Progress returns when the disk was last seen to do all that is asked of it.
func (d *Disk) Progress() clock.Mono {
	progress := d.workedAt
	for _, pending := range [...]clock.Mono{d.applyingSince, d.readingSince} {
		if pending != 0 {
			progress = min(progress, pending)
		}
	}
	return progress
}

// ApplyOverdue returns by how much the present batch of writes has outlasted a tick. A large one takes a good part of that on any node.
func (d *Disk) ApplyOverdue(now clock.Mono) time.Duration {
	if d.applyingSince == 0 {
		return 0
	}
	return max(now.Sub(d.applyingSince)-Tick, 0)
}

// Quiet returns the time since Progress.
func (d *Disk) Quiet(now clock.Mono) time.Duration { return since(d.Progress(), now) }
