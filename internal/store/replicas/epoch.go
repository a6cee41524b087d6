package replicas

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// ProposeEpoch has a leader start a recovery epoch. It needs no lease. The epoch continues from
// the last write before it in the log, so a leader that may lack acknowledged writes must propose
// it before any write of its own. done may be nil.
func (r *Leadership) ProposeEpoch(forked bool, done func(error)) {
	final := r.Outlook().Final
	seen := max(final.Desc.Generation, uint64(final.Lease.Sequence), uint64(final.Revision))
	now := r.set.Loop.Now.Wall.Time()
	// Feeds and the ledger compare the epochs of different ranges, so this one must pass every other, and the leases that followed.
	// While the clock does that, a leap for each of a thousand ranges would only take them all ahead of it.
	if highest := r.set.Lifecycle.HighestEpoch(); highest >= ranges.NextRecoveryEpoch(now.Add(time.Second), 0) {
		seen = max(seen, uint64(highest))
	}
	epoch := max(ranges.NextRecoveryEpoch(now, seen), r.set.Lifecycle.HighestEpoch()+1)
	c := replica.Command{Kind: replica.NewEpoch, Recovery: epoch, Forked: forked}
	r.addProposal(Proposal{position: r.append(&c, consensus.Announced), Done: done})
}

// pendingOverride looks through a new leader's log. It returns the index of the last entry that starts an
// epoch and has yet to be applied, or zero. It also returns where the log ended before the term of the first
// such entry, or else before the leader's own term. Entries of those terms win an election, but
// do not show that the log has every acknowledged write.
func (r *Replica) pendingOverride() (inherited uint64, before replica.Position) {
	term, entries := r.Group.Standing().Term, append(make([]replica.Position, 0, 8), replica.Origin, r.State.Head, r.State.Applied)
	r.Group.Unapplied(func(e consensus.Entry) bool {
		if replica.KindOf(e.Data) == replica.NewEpoch {
			inherited, term = e.Index, min(term, e.Term)
		}
		entries = append(entries, e.Position)
		return true
	})
	for _, at := range entries {
		if at.Term < term && before.Before(at) {
			before = at
		}
	}
	return inherited, before
}

// applyEpoch follows the start of a recovery epoch, which has ended the lease.
func (r *Replica) applyEpoch() {
	if r.Holding() || r.servingOn() {
		r.leadership.SetPhase(keeper.Vacant)
	}
	r.saveDescriptor()
	r.set.Lifecycle.NoteEpoch(r)
}
