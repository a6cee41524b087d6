package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Outlook is what a replica would become if its log were all committed.
type Outlook struct {
	// State is just after the last entry that changes keys or splits the range, which is
	// as far as anything needs to be applied. Final is at the end of the log.
	State, Final replica.State
	// Born has the right half of each split.
	Born   []replica.State
	Writes uint32
}

// Outlook stops short of an entry that removes the replica, which would delete its keys.
func (r *Replica) Outlook() Outlook {
	o := Outlook{State: r.State, Final: r.State}
	r.Group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		next := o.Final
		outcome := next.Apply(e.Position, &c)
		if next.Desc.Removed(r.Self) {
			return false
		}
		switch o.Final = next; {
		case outcome.Right != nil:
			o.State, o.Born = next, append(o.Born, *outcome.Right)
		case outcome.Refused == nil && (c.Kind == replica.Write || c.Kind == replica.Request):
			o.State = next
			o.Writes++
		}
		return true
	})
	return o
}

// ApplyLog has the replica apply every write and split in its log, committed or not, and
// reports false if it could not. That breaks Raft's rules, so it is only for a replica
// whose log its range will never use again.
func (r *Replica) ApplyLog() bool {
	through := r.Outlook().State.Applied
	if r.leadership != nil && r.State.Applied != through {
		r.Resign()
	}
	r.Group.CommitThrough(through)
	r.set.Loop.Host.Process()
	return !r.Closed && r.State.Applied.Index >= through.Index
}

// LoggedSplit is one that is in a replica's log, has not been applied, and may yet be.
type LoggedSplit struct {
	At    replica.Position
	Key   []byte
	Right ranges.ID
}

// LoggedSplits returns them in the order of the log.
func (r *Replica) LoggedSplits() (splits []LoggedSplit) {
	r.Group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.Split && !slices.Contains(r.Void, c.Right) {
			splits = append(splits, LoggedSplit{e.Position, c.Data, c.Right})
		}
		return true
	})
	return splits
}
