package replicas

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A merge takes one entry in each of two logs. The right range seals itself, which is final. The left range then
// logs all that the right one had. So the two need not share any node, and there is nothing to call off.

// ProposeSeal has a holder stop its range for good, unless the writes on their way take more than room.
func (r *Leadership) ProposeSeal(room int, done func(error)) error {
	s := r.set
	if err := s.Loop.Version.Require(version.Merges); err != nil {
		return err
	}
	sealed, err := r.State.Sealable()
	if err != nil {
		return err
	}
	for _, p := range r.proposals {
		if p.write != nil {
			room -= len(p.write.Command.Data)
		}
	}
	switch {
	case room < 0:
		return state.ErrTooLarge
	case s.Cuts.HoldsSeal():
		return fmt.Errorf("%w: a backup is choosing its instant", ErrBusy)
	}
	// A follower may apply the seal, and have the range merged, before this node hears that it committed.
	r.ChangingRange, r.kept = true, sealed
	r.PublishGrant()
	r.Propose(&replica.Command{Kind: replica.Seal, Over: r.closePipeline()}, consensus.Announced, Proposal{Done: done})
	return nil
}

// ProposeMerge has a holder take in the sealed range after its own. The caller has made sure that this node can apply that.
func (r *Leadership) ProposeMerge(right *replica.State, contents state.Contents, done func(error)) error {
	if r.set.Cuts.HoldsMerge() {
		return fmt.Errorf("%w: a backup is choosing its instant", ErrBusy)
	}
	r.ChangingRange, r.kept = true, r.State.Desc
	c := replica.Command{Kind: replica.Merge, Sealed: right, Data: contents, Over: r.closePipeline()}
	r.Propose(&c, consensus.Announced, Proposal{Done: done})
	r.set.Loop.Counters.Merges++
	return nil
}

// Keep makes the start of a range that this node serves a boundary that the allocator leaves alone.
func (s *Set) Keep(id ranges.ID, done func(error)) {
	s.AsHolder(id, done, func(r *Replica) error {
		if !r.State.Desc.Provisional {
			done(nil)
			return nil
		}
		r.leadership.ChangingRange = true
		r.leadership.Propose(&replica.Command{Kind: replica.Keep}, consensus.Announced, Proposal{Done: done})
		return nil
	})
}

// clearsWay precedes the applying of a merge, and reports false if the replica has been closed instead.
// It and applyMerge take copies, which keeps every other command off the heap.
func (r *Replica) clearsWay(at replica.Position, c replica.Command) bool {
	after := r.State
	return after.Apply(at, &c).Refused != nil || r.set.Lifecycle.ClearWay(r, after.Desc, &c)
}

// applyMerge follows a merge, which has ended the lease. The next acquisition serves only once the engine has the new keys.
func (r *Replica) applyMerge(c replica.Command) {
	if r.Holding() {
		r.leadership.SetPhase(keeper.Vacant)
	}
	r.set.Lifecycle.ApplyMerge(r, &c)
}

// LoggedMerges returns the ranges that the merges in the log would take in, if they have yet to be applied.
func (r *Replica) LoggedMerges() (sealed []*ranges.Descriptor) {
	r.Group.Unapplied(func(e consensus.Entry) bool {
		if replica.KindOf(e.Data) == replica.Merge {
			c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
			sealed = append(sealed, c.Sealed.Desc)
		}
		return true
	})
	return sealed
}
