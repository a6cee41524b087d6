package peer

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/balance"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/heartbeat"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// Set is what a node knows of its own health and its peers', and its links to them. The loop owns it,
// apart from the methods that say otherwise.
type Set struct {
	loop *loop.Loop
	// Hooks must be set before the first turn.
	Hooks Hooks

	Self       Self
	Links      Links
	Heartbeats *heartbeat.Set
	news       []Change
	Claims     Claims
	// Epoch counts the streaks of promises that peers have begun for this process.
	Epoch support.Epoch
	// Planner has the node's load and capacity.
	Planner balance.Planner

	Frames    loop.Queue[Arrival]
	Published Published
	// found has the links that were last looked up, by the low bits of their nodes' IDs.
	found [foundLinks]*Link
	// decoded is reused by receiveMessages.
	decoded [prefetch.Batch]consensus.Message
}

// Published is what the loop and other goroutines leave for each other.
type Published struct {
	// progress is when the disk last worked, and extension is the TimeoutExtension of the node's lag.
	progress, extension atomic.Int64
	// syncingSince is when the present sync of the log was asked for, or zero. It is overdue after syncAllowance.
	syncingSince, syncAllowance atomic.Int64
	// hearsPeer means that in the loop's last turn some peer had been heard within workingPeer.
	hearsPeer atomic.Bool
	// Slow means that the node is slower than its peers, or behind with its work.
	Slow atomic.Bool
	// Unable is that of the node's latest status.
	Unable           atomic.Bool
	HeartbeatsWanted chan struct{}
	// clusterAhead is the cluster's time less this process's monotonic clock.
	clusterAhead atomic.Int64
	knowsTime    atomic.Bool
	// DiskFull means that the loop must admit each write that adds data.
	DiskFull atomic.Bool
	// Edition is for the headers of frames. The node sets it.
	Edition atomic.Uint64
}

// Hooks is how the links reach the parts of the store that are built on them. All run on the loop.
type Hooks struct {
	Replicas Replicas
	// Dispatch takes each message that arrives.
	Dispatch func(m *consensus.Message, from *Link)
	// Strain says how hard the node is pressed.
	Strain func() health.Strain
	// ReceivingSnapshots reports whether any is on its way in.
	ReceivingSnapshots func() bool
	// FellSilent is told at once of a peer that has timed out.
	FellSilent func(ranges.NodeID)
	// SampleClock is shown the header of each frame that is heeded.
	SampleClock func(from ranges.NodeID, h *health.Header, arrived clock.Mono)
}

// Replicas is the node's replicas, as the links see them.
type Replicas interface {
	// AnyRange reports whether some replica's descriptor passes the test.
	AnyRange(func(*ranges.Descriptor) bool) bool
	// Region returns the node's own, which it knows if it has a replica.
	Region() string
	// PrefetchReceivers is shown messages that are about to be dispatched. It changes nothing.
	PrefetchReceivers([]consensus.Message)

	// Vetted follows the moment from which the node may take part.
	Vetted()
	// PokeAll follows a change in the node's own health.
	PokeAll()
	// PokeHolders follows one that concerns only its leases.
	PokeHolders()
	// PeersChanged follows changes in peers' health.
	PeersChanged([]Change)
	// PeerRestarted follows the first frame from a new process of a peer's.
	PeerRestarted(ranges.NodeID)
	// RetryParked follows the resumption of a peer's quick heartbeats.
	RetryParked()
	// ClaimChanged follows a peer's new claim. succeeded means that it names another incarnation.
	ClaimChanged(node ranges.NodeID, succeeded bool)

	// Settled says that q's subject counts none of this node's promises any more.
	Settled(q support.Question)
	// Excepted says that a peer's promises do not cover a range in any term below the given one.
	Excepted(node ranges.NodeID, id ranges.ID, term uint64)
	// StreakChanged follows the start of a new streak of a peer's promises.
	StreakChanged()

	// PieceSent and PieceReceived follow each piece of one of a range's large messages.
	PieceSent(ranges.ID)
	PieceReceived(id ranges.ID, from ranges.NodeID)
}

// New returns a set with no links.
func New(l *loop.Loop) *Set {
	s := &Set{
		loop:      l,
		Self:      Self{StartedAt: l.Now.Mono, startPosition: l.Log.Position()},
		Claims:    Claims{Own: proof.Claim{Incarnation: l.Incarnation, Copy: l.Copied}},
		Published: Published{HeartbeatsWanted: make(chan struct{}, 1)},
	}
	s.Heartbeats = s.newHeartbeats()
	return s
}
