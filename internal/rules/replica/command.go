package replica

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Kind says what a command does. Each has its fields in Command.layout, and its meaning in State.Apply.
type Kind uint8

const (
	// Nothing is the empty entry that a new leader appends.
	Nothing Kind = iota
	Acquire
	// Renew does nothing but carry an extension.
	Renew
	Release
	// Request is a write of format 1: an encoded api.Request, which every replica
	// evaluates for itself. Nothing proposes one any more, but logs still hold them.
	Request
	Split
	Reconfigure
	// Write carries the effects of a batch that the holder has evaluated.
	Write
	// Resize corrects the size of a range that its holder has measured.
	Resize
	// Outbid raises the range's generation. Only logs from cluster version 2 have it, in place of NewEpoch.
	Outbid
	// Prove names the incarnations in which some replicas count from now on.
	Prove Kind = 10
	// NewEpoch starts a recovery epoch. It needs no lease, and ends any that there is.
	NewEpoch Kind = 11
	// Seal stops the range for good, and Merge takes in the sealed range that follows.
	Seal  Kind = 14
	Merge Kind = 15
	// Keep makes the range no longer provisional.
	Keep Kind = 16
)

// LossChange marks the keys in Span as lost, or as lost no longer.
type LossChange struct {
	Span keys.Span
	Lost bool
}

// Epoch numbers a cluster's backups. A range's epoch never falls.
type Epoch uint64

// Command is one entry of a range's log.
type Command struct {
	Kind Kind
	// Sequence is the lease that it was proposed under. Acquire has none.
	Sequence lease.Sequence
	// Period, unless its length is zero, is an Acquire's period or an extension
	// that rides on any other command.
	Period lease.Period
	// Redates means that the lease already expires later than Period does, since the clocks were once ahead,
	// or has a greater length, since the disks were once slow.
	Redates bool
	// Succession goes with a Period. Applying ignores it.
	Succession lease.Succession
	// Epoch is the latest that the proposer knew of.
	Epoch Epoch
	// Time is the entry's timestamp, or zero. Every Write has one, unless the cluster is at
	// version 2. Any other command may have one, which only closes time.
	Time clock.Timestamp
	// Closed is what State.Closed may rise to, and is at most Time.
	Closed clock.Timestamp
	// Signature is the proposer's, or zero. Applying ignores it.
	Signature Signature
	// Format1 is set on an entry that was logged in that format.
	Format1 bool
	// Mark is what State.Mark rises to. In format 2 only a Write that brings lost keys back, or erases an account, has one.
	Mark clock.Wall

	// Acquire: the lease to replace, and the new holder.
	Seen   lease.Lease
	Holder lease.Holder
	// Acquire and Release: the lease's holder may still be serving. No leader may commit such an acquisition
	// until it knows that the holder has stopped. Such a release only announces a move, and leaves the lease held.
	Early bool
	// Release: who should acquire next.
	Target ranges.ReplicaID
	// Write: its effects. Request: the request. Split: the first key of the right half.
	// Resize: the end of the span that was measured. Merge: the keys and request IDs.
	Data []byte
	// Write, Split, Seal and Merge: the State.Head that it was evaluated over.
	Over Position
	// Write: the range's revision afterwards, the change in its size, and whether the
	// range may go on importing. A Resize has only the change.
	Revision, Growth int64
	Import           bool
	// Write: the change to State.Lost, or nil.
	Loss *LossChange
	// Write: State.Books afterwards, or nil if that stays.
	Books *account.Books
	// Write: State.Parts afterwards.
	Parts int
	// Split: the right half's ID, and whether it is provisional.
	Right       ranges.ID
	Provisional bool
	// Merge: the range that it takes in.
	Sealed *State
	// Reconfigure: the step, and the generation that it was planned for. Outbid: the generation to pass.
	Step       ranges.Step
	Generation uint64
	// Prove: the names, and whether the leader had the entry on its own disk before it sent it to anybody.
	Names      []proof.Name
	SavedFirst bool
	// NewEpoch: the epoch, and whether the range is known to have another history in its present one.
	Recovery ranges.RecoveryEpoch
	Forked   bool
}
