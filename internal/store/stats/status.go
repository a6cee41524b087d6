package stats

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// NoMajority is the NotReady of a node that is sound itself, and hears too few of its peers.
const NoMajority = "too few peers are heard: none of its ranges has a majority"

// CloggedLinks is the NotReady of a node that has given its leases away, because its peers' work does not get through.
const CloggedLinks = "its links to other nodes are too slow, or lose large packets"

// Status is a node's view of itself, at most a tick old.
type Status struct {
	// NotReady says why the node cannot serve, and is empty if it can.
	NotReady string
	// Unable means that it cannot even pass requests on, as a node that is draining can.
	Unable bool
	// Vetted means that its peers have not found its disk old. With
	// Config.Copied, it means that all of them have found it current.
	Vetted bool
	// AmongCopies means that its directory is a copy which its peers cannot prove current.
	AmongCopies bool
	// MissingWitnesses are the silent peers that must see a copy before it takes part.
	MissingWitnesses []ranges.NodeID
	// CaughtUp means that no leader finds it behind, and its engine keeps up.
	CaughtUp           bool
	Draining, DiskFull bool
	// Version is the cluster's, as far as the node knows.
	Version version.Cluster
	// WriteFailure is why the engine cannot write tables, or nil.
	WriteFailure error
	// ClockAstray, Degraded and Clogged each make the node give its leases away. Degraded means that it is slower than its peers.
	ClockAstray, Degraded, Clogged bool
	// DiskSlow and Overloaded say whether a degraded node waits for its disk, and for its cores.
	DiskSlow, Overloaded bool
	// Tail is that of its health.Probe.
	Tail time.Duration
	// ClockOffset is its wall clock less the cluster's time.
	ClockOffset time.Duration

	Replicas, Leases int
	// Damaged counts the replicas that wait to be refilled, and Stranded those of them
	// for which no good copy has been found.
	Damaged, Stranded int
	// Diverged counts the ranges whose replicas the scrub has found to differ. The node fills it in.
	Diverged int
	// Conflicts counts the copies that have been saved here because they may have writes that the
	// cluster lacks, until an operator deletes their files.
	Conflicts int
	// Unsaved counts the copies that it has failed to save.
	Unsaved int
	// Unexamined means that files which the node has set aside may have writes that are saved nowhere else.
	Unexamined bool
	// Forked counts the replicas that have stopped because they met another history.
	Forked int
	// Leftovers counts the spans and logs that it keeps for ranges of which it has no replica.
	Leftovers int
	// Load is in requests a second, and so is Capacity, the load at which the node expects to run out of CPU.
	Load, Capacity int
	// Parked counts the requests that wait for a range to have a holder.
	Parked          int
	SnapshotsQueued int
	ApplyBacklog    int
	LogBytes        int64

	// Waiting lists the ranges that wait for proof, as of the last half second.
	Waiting []Waiting

	// Gaps is by key space.
	Gaps [2]Gaps

	Sizes Sizes

	// Refusals divides Overloads by reason.
	Refusals map[string]uint64

	Peers []PeerStatus
	Counters
	Driver driver.Counts
}

// PeerStatus is what a node knows of one with which it shares ranges.
type PeerStatus struct {
	Node ranges.NodeID
	// Healthy means that its heartbeats are heard, and Fit that it may be given leases.
	Healthy, Fit bool
	RoundTrip    time.Duration
	// Edition is the one in its latest frame.
	Edition uint64
	// ClockOffset is its wall clock less ours.
	ClockOffset time.Duration
}

// Counters only rise, from when the process started.
type Counters struct {
	// RenewalEntries counts entries proposed only to renew a lease.
	RenewalEntries                                     uint64
	Acquisitions, Moves, BalancingMoves, FailedMoves   uint64
	Campaigns, StepDowns                               uint64
	Reads, Writes, Overloads, Delays                   uint64
	Splits, Seals, Merges, Checkpoints                 uint64
	SnapshotsSent, FailedSnapshots, SnapshotsInstalled uint64
	Frames, FrameBytes, BadFrames                      uint64
	// Reviews counts the decisions that the keeper has made for one replica by itself.
	Reviews uint64
	// DamageFound counts the replicas that were found damaged, and Refills those repaired.
	// Mismatches counts the comparisons in which replicas differed.
	DamageFound, Refills, Mismatches uint64
	// HeldReads counts the reads that have waited for a peer's clock.
	HeldReads uint64
	// Overrides counts the elections that the node has won only because an operator had confirmed a disk.
	Overrides uint64
	// Waits counts the requests that have been parked.
	Waits uint64
	// These count the times that a lease was due to move and stayed, for its target's sake.
	RefusedLagging, RefusedUnfit uint64
}

// CountRefusal counts a decision to keep a lease, if it was made for the target's sake.
func (c *Counters) CountRefusal(why keeper.Reason) {
	switch why {
	case keeper.TargetLagging:
		c.RefusedLagging++
	case keeper.NoFitTarget, keeper.LastResort:
		c.RefusedUnfit++
	}
}

// Gaps sums up the replicas in one key space that know of no valid lease. Each of
// a range's replicas judges for itself, and one that is cut off or far behind may
// be wrong.
type Gaps struct {
	Ranges int
	Oldest time.Duration
}

// Sizes sums up a node's data, from its replicas' states alone.
type Sizes struct {
	// Bytes counts every replica's keys and values, and Unmeasured the replicas whose part is a guess.
	Bytes      int64
	Unmeasured int
	// Largest has the largest key groups that have a range to themselves and are led here, in order.
	Largest []GroupSize
}

// GroupSize is the bytes of one key group's keys and values.
type GroupSize struct {
	Group string
	Bytes int64
}

// Waiting is a range that hears a majority of its voters and still has no quorum, because
// too few of them are proved. It resumes when its silent voters return, or when an operator
// confirms the disks of its unproved ones.
type Waiting struct {
	Range  ranges.ID
	System bool
	// Unproved lists the voters that are heard and do not count, and Silent those that take no part.
	Unproved, Silent []ranges.NodeID
}
