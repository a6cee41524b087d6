// Package splitmodel searches every order in which one split can meet crashes, snapshots
// and removals on one node's disk. It models the rules in the store's split.go, removal.go
// and snapshot_receive.go, and not their code. Each rule can be left out, to show the
// history that it prevents.
package splitmodel

// Rule is one of the store's, or a set of them.
type Rule uint8

const (
	// KeepOtherHalf leaves the keys outside a snapshot or a proof of removal as a remnant.
	KeepOtherHalf Rule = 1 << iota
	// ApplyProvenSplit applies a logged split once anything shows that its right half exists.
	ApplyProvenSplit
	// ResumeFromLog takes the right half's log, after a crash, as showing that.
	ResumeFromLog
	// AwaitFate keeps a removed parent while nothing shows whether its logged split committed.
	AwaitFate
	// DisplaceParent lets a snapshot of the right half retire a parent that lacks the split.
	DisplaceParent
	// DropLeftoverLogs drops a log that has no replica, once its range has removed the node.
	DropLeftoverLogs

	// AllRules is what the store does.
	AllRules = DropLeftoverLogs<<1 - 1
)

// half is the keys on one side of the split, and the range that has them after it.
// The left one is also the parent.
type half uint8

const (
	left half = iota
	right
)

type age uint8

const (
	absent age = iota
	// stale keys lack a write that is in the parent's log just before the split.
	stale
	current
)

type owner uint8

const (
	nobody owner = iota
	// parent is a replica that has not applied the split, and so has both halves.
	parent
	ownReplica
	remnant
)

// engine is the state machine's store, by half.
type engine struct {
	keys      [2]age
	owners    [2]owner
	tombstone [2]bool
}

// disk is one node. Its logs are synced as they are written, and its engine only by a flush.
type disk struct {
	rules         Rule
	live, flushed engine
	// logs says which ranges have one, and splitLogged that the parent's has the split.
	logs        [2]bool
	splitLogged bool
}

func (d *disk) follows(r Rule) bool { return d.rules&r != 0 }

func (d *disk) hasParent() bool { return d.live.owners[left] == parent }

// applySplit does nothing unless the split is waiting in a parent's log.
func (d *disk) applySplit() {
	if !d.hasParent() || !d.splitLogged {
		return
	}
	d.live.keys, d.live.owners = [2]age{current, current}, [2]owner{ownReplica, ownReplica}
	if d.live.tombstone[right] {
		d.live.owners[right] = remnant
	} else {
		d.logs[right] = true
	}
}

func (d *disk) learnOfSplit() {
	if d.follows(ApplyProvenSplit) {
		d.applySplit()
	}
}

// checkpoint flushes the engine, and then drops the logs that its tombstones cover.
func (d *disk) checkpoint() {
	d.flushed = d.live
	for h, garbage := range d.live.tombstone {
		d.logs[h] = d.logs[h] && !garbage
	}
	d.splitLogged = d.splitLogged && d.logs[left]
}

func (d *disk) crash() {
	d.live = d.flushed
	if d.logs[right] && d.follows(ResumeFromLog) {
		d.applySplit()
	}
}

// retireParent closes it because of news about one half.
func (d *disk) retireParent(about half) {
	d.live.owners = [2]owner{remnant, remnant}
	if other := 1 - about; !d.follows(KeepOtherHalf) {
		d.live.keys[other], d.live.owners[other] = absent, nobody
	}
}

// install takes a snapshot of one half, from after the split.
func (d *disk) install(h half) {
	d.learnOfSplit()
	if d.live.tombstone[h] || d.hasParent() && h == right && !d.follows(DisplaceParent) {
		return
	}
	if d.hasParent() {
		d.retireParent(h)
	}
	d.live.keys[h], d.live.owners[h], d.logs[h] = current, ownReplica, true
	d.flushed = d.live
	if h == left {
		d.splitLogged = false // The log starts afresh.
	}
}

// installParent takes a snapshot from before the split, which a stale candidate may send.
func (d *disk) installParent() {
	if e := &d.live; !e.tombstone[left] && e.owners[left] == remnant && e.owners[right] != ownReplica {
		e.keys, e.owners = [2]age{stale, stale}, [2]owner{parent, parent}
		d.flushed = d.live
	}
}

// remove takes proof that a half has removed the node. A peer's proof lists the ranges
// born of splits. The directory's names only its own.
func (d *disk) remove(h half, fromPeer bool) {
	if fromPeer || h == right {
		d.learnOfSplit()
	} else if d.hasParent() && d.splitLogged && d.follows(AwaitFate) {
		return
	}
	if d.hasParent() && h == left {
		d.retireParent(left)
		d.live.tombstone[left] = true
	}
	if d.live.owners[h] == ownReplica || d.logs[h] && d.follows(DropLeftoverLogs) {
		d.live.tombstone[h] = true
	}
	if !d.hasParent() {
		d.live.keys[h], d.live.owners[h] = absent, nobody
	}
}

// removeWhole takes proof that the range has removed the node, and has not split.
func (d *disk) removeWhole() { d.live = engine{tombstone: [2]bool{left: true}} }
