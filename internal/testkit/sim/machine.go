package sim

import (
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// epoch is the true wall time when a run begins.
const epoch = clock.Wall(1_800_000_000 * time.Second)

// machine is a place for a node. It outlasts processes and disks.
type machine struct {
	*world
	index, region int

	node   ranges.NodeID
	disk   drive
	marker marker
	// gate is what the machine knows of the cluster's version. A restart keeps it.
	gate *version.Gate
	// process is nil while the machine is down.
	process *process

	// skew is the wall clock less the true time.
	skew time.Duration
	// behind is what the wall clock has also lost to freezes.
	behind time.Duration
	// sampled is what clients know of its process's clock.
	sampled sampledClock
	// stalls counts the faults that hold each lane's jobs, and slowness is added to every job.
	stalls   [loop.EvaluateLane + 1]int
	slowness time.Duration
	// syncDelay is added to each of the log's jobs, in full, and applyDelay to each of the applier's.
	syncDelay, applyDelay time.Duration
	draining              bool
	// crowded means that other programs leave it no idle CPU.
	crowded         bool
	losingSnapshots groupSet
}

func (m *machine) String() string { return fmt.Sprintf("n%d", m.node) }

func (m *machine) wall() clock.Wall { return epoch.Add(m.now + m.skew - m.behind) }

// format gives a machine that is down an empty disk, and so a new node.
func (m *machine) format() {
	m.nodes = append(m.nodes, m)
	m.node, m.disk = ranges.NodeID(len(m.nodes)), newDrive()
	m.newMarker(true)
}

// replace destroys the machine's node, and starts a new one.
func (m *machine) replace() {
	m.kill()
	was := m.node
	m.lostHistory = true
	m.format()
	m.note(0, "n%d has an empty disk, and is now %v", was, m)
	m.start()
}

// kill ends the process at once. What it wrote without a sync stays so.
func (m *machine) kill() {
	if p := m.process; p != nil {
		p.dead = true
		p.stop()
	}
}

// cutPower kills the process, and loses its marker and some or all of what it had not synced.
func (m *machine) cutPower() {
	after := m.disk.torn(m.random, pick(m.world, 0, 0.5, 0.9))
	m.kill()
	after.recorded = m.disk.recorded
	m.disk = after
	m.newMarker(false)
}

// stepClock sets the wall clock, which can bring a lease back to life.
func (m *machine) stepClock(skew time.Duration) {
	m.skew = skew
	if m.process != nil {
		m.leases.observe(m.process)
	}
}

// find returns the node's process, or nil if it is down or gone.
func (w *world) find(node ranges.NodeID) *process {
	if w.lost(node) {
		return nil
	}
	return w.nodes[node-1].process
}

// lost reports whether the node is gone for good.
func (w *world) lost(node ranges.NodeID) bool { return w.nodes[node-1].node != node }

// running returns every process, paused or not.
func (w *world) running() (all []*process) {
	for _, m := range w.machines {
		if m.process != nil {
			all = append(all, m.process)
		}
	}
	return all
}
