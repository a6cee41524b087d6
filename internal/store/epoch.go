package store

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// proposeEpoch has a leader start a recovery epoch. It needs no lease. The epoch continues from
// the last write before it in the log, so a leader that may lack acknowledged writes must propose
// it before any write of its own. done may be nil.
func (r *localReplica) proposeEpoch(forked bool, done func(error)) {
	final := r.outlook().final
	seen := max(final.Desc.Generation, uint64(final.Lease.Sequence), uint64(final.Revision), uint64(r.store.fences.known.Highest(final.Desc.Space, final.Desc.Span).Epoch))
	c := replica.Command{Kind: replica.NewEpoch, Recovery: ranges.NextRecoveryEpoch(r.store.now.Wall.Time(), seen), Forked: forked}
	r.addProposal(proposal{position: r.append(&c, consensus.Announced), done: done})
}

// applyEpoch follows the start of a recovery epoch, which has ended the lease.
func (r *localReplica) applyEpoch() {
	if r.holding() {
		r.setPhase(keeper.Vacant)
	}
	r.saveDescriptor()
	r.noteEpoch()
}
