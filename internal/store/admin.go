package store

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// None of these errors leaves anything changed.
var (
	// ErrNotHolder means that this node does not hold the range's lease.
	ErrNotHolder = errors.New("this node does not hold the lease")
	// ErrBusy means that the range's last split or membership change has not applied.
	ErrBusy = errors.New("the range is in the middle of another change")
	// ErrTargetUnready means that a replica is too far behind, or its node unfit,
	// to be given a lease or a vote.
	ErrTargetUnready = errors.New("the target is not ready")
)

// transfer is a move that somebody waits for.
type transfer struct {
	target ranges.ReplicaID
	done   func(error)
}

func (r *localReplica) finishTransfer(err error) {
	if done := r.transfer.done; done != nil {
		r.transfer = transfer{}
		done(err)
	}
}

// asHolder has the loop call start, if the range is served here and is not being
// changed. If start returns nil it has taken over calling done.
func (s *Store) asHolder(id ranges.ID, done func(error), start func(*localReplica) error) {
	s.inbox.post(func() {
		var err error
		switch r := s.replicas[id]; {
		case r == nil || !r.door.grant.Load().valid(s.now):
			err = ErrNotHolder
		case r.tenure.changingRange:
			err = ErrBusy
		default:
			err = start(r)
		}
		if err != nil {
			done(fmt.Errorf("range %d on node %d: %w", id, s.cfg.Node, err))
		}
	}, func() { done(ErrStopped) })
}

// Split makes the keys from key on a new range, whose ID must never have been used.
func (s *Store) Split(id ranges.ID, key []byte, right ranges.ID, done func(error)) {
	s.asHolder(id, done, func(r *localReplica) error {
		// This is no rule of Descriptor.Split, since logs of format 1 may hold longer splits.
		if len(key) > batch.MaxBoundary {
			return fmt.Errorf("the split key has %d bytes, and the limit is %d: split at a shorter key", len(key), batch.MaxBoundary)
		}
		left, _, err := r.state.Desc.Split(key, right)
		if err != nil {
			return err
		}
		// Followers may apply the split, and elect a holder for the right half,
		// before this node hears that it committed.
		r.tenure.changingRange, r.tenure.kept = true, left
		r.publishGrant()
		r.propose(&replica.Command{Kind: replica.Split, Data: key, Right: right, Over: r.closePipeline()}, consensus.Announced, proposal{done: done})
		s.counters.Splits++
		return nil
	})
}

// Reconfigure takes one step of a membership change, if the range is still at the
// given generation. It refuses a step that would leave the range without a
// majority that is caught up.
func (s *Store) Reconfigure(id ranges.ID, generation uint64, step ranges.Step, done func(error)) {
	s.asHolder(id, done, func(r *localReplica) error {
		next, err := r.state.Plan(generation, step)
		if err != nil {
			return err
		}
		ready := map[ranges.NodeID]bool{s.cfg.Node: true}
		for _, f := range r.followerStates() {
			ready[r.member(f.Replica).Node] = r.caughtUp(f)
		}
		switch {
		case step.Kind != ranges.EnterJoint:
		case step.Node != 0 && !ready[step.Node]:
			return fmt.Errorf("%w: the learner on node %d has not caught up", ErrTargetUnready, step.Node)
		case !r.doubts().Quorum(next, func(member ranges.Replica) bool { return ready[member.Node] }):
			return fmt.Errorf("%w: too few of the voters are caught up", ErrTargetUnready)
		}
		c := replica.Command{Kind: replica.Reconfigure, Sequence: r.state.Lease.Sequence, Generation: generation, Step: step}
		r.tenure.changingRange = true
		r.addProposal(proposal{position: r.group.ProposeMembership(r.encode(&c), next), done: done})
		return nil
	})
}

// Transfer moves a lease to another node, and reports once it has been acquired
// there. The keeper will move it again if it does not belong there.
func (s *Store) Transfer(id ranges.ID, to ranges.NodeID, done func(error)) {
	s.asHolder(id, done, func(r *localReplica) error {
		switch target, member := r.state.Desc.On(to); {
		case to == s.cfg.Node:
			done(nil)
		case !member || !keeper.MayHold(target):
			return fmt.Errorf("%w: node %d has no voting replica of the range", ErrTargetUnready, to)
		case !r.mayTakeOver(target.ID):
			s.counters.countRefusal(keeper.TargetLagging)
			return fmt.Errorf("%w: the replica on node %d has not caught up", ErrTargetUnready, to)
		case s.node(to).Condition != health.Fit:
			s.counters.countRefusal(keeper.NoFitTarget)
			return fmt.Errorf("%w: node %d is draining or slow, or has only just come back", ErrTargetUnready, to)
		default:
			r.transfer = transfer{target.ID, done}
			r.move(target, keeper.Ordered)
		}
		return nil
	})
}

// Changed is signalled when this node acquires a lease, or a range that it leads
// gets a new descriptor. There is one channel, for one listener.
func (s *Store) Changed() <-chan struct{} { return s.board.changed }
