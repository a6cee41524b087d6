package replicas

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// Lifecycle decides which replicas exist, and which history each belongs to.
type Lifecycle interface {
	// ApplySplit follows the entry that has split right off r.
	ApplySplit(r *Replica, right *replica.State)
	// PutsOff reports whether r must ignore m, because that has a merge which r could not apply. It may close r.
	PutsOff(r *Replica, m *consensus.Message) bool
	// ClearWay precedes the merge that will give r the descriptor merged. It reports false if it has closed r instead.
	ClearWay(r *Replica, merged *ranges.Descriptor, c *replica.Command) bool
	// ApplyMerge follows it.
	ApplyMerge(r *Replica, c *replica.Command)
	// ApplyRemoval follows the entry that has made desc, in which r has no place.
	ApplyRemoval(r *Replica, desc *ranges.Descriptor)
	// TellRemoved gives a replica that has left r's range the proof of that.
	TellRemoved(r *Replica, gone ranges.Replica)

	// Forked reports whether r must ignore m, because one of them is of another history.
	Forked(r *Replica, m *consensus.Message) bool
	// CheckSuccession follows an acquisition that was refused, because it had seen another lease than the one held.
	CheckSuccession(r *Replica, seen, held lease.Lease)

	// NoteEpoch follows anything after which r may be in another recovery epoch, or have other keys.
	NoteEpoch(r *Replica)
	// HighestEpoch returns the highest that is known for any key.
	HighestEpoch() ranges.RecoveryEpoch
	// HeedCallersEpoch returns the refusal of a request whose caller knows of a higher epoch, or nil.
	HeedCallersEpoch(q *serve.Request) *api.Response
}

// Cuts is the part that backups play in proposing and applying.
type Cuts interface {
	// EpochToStamp returns the Epoch of a command that r proposes now.
	EpochToStamp(r *Replica) cut.Epoch
	// HoldsWrite reports whether e has been put off. It is then proposed again later.
	HoldsWrite(e *serve.Evaluated) bool
	// HoldsAcquisition reports whether r must not acquire its lease yet. It is poked when it may.
	HoldsAcquisition(r *Replica) bool
	// HoldsSeal and HoldsMerge report whether none may be proposed just now.
	HoldsSeal() bool
	HoldsMerge() bool
	// PinAtMark follows each entry that raises r's epoch from that of before, ahead of the entry's own work.
	PinAtMark(r *Replica, before replica.State)
}

// Upkeep looks after one replica's stored data, and sends it to the followers that need it.
type Upkeep interface {
	// Prefetch fetches it into the processor's cache.
	Prefetch()
	// Damaged reports whether the replica waits to be refilled, and MarkDamaged makes it so.
	Damaged() bool
	MarkDamaged()
	// AwaitsMatch reports whether the replica must not acquire its lease yet. It is poked when it may.
	AwaitsMatch() bool

	// WantSnapshot queues one for a follower, and SnapshotWanted reports whether one is queued or on its way.
	WantSnapshot(follower ranges.ReplicaID)
	SnapshotWanted(follower ranges.ReplicaID) bool
	// Slowed reports whether writes are paced for a snapshot's sake, and OutrunsRepair whether none may be taken just now.
	Slowed() bool
	OutrunsRepair() bool

	// Close follows the replica's closing.
	Close()
}
