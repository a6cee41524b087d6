package store

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Two histories that have replaced each other's replicas share no election. Somebody who sees
// both has one outbid the other, and then shows the result to every node.
//
// A replica gives way only to a generation above any in its log. A majority of the history with the
// highest committed generation has that in its logs. So that history survives, whichever are
// told to outbid, and however late the news arrives.

// MayHaveForked reports whether this node has any sign that a disk went back in time and then took part.
func (s *Store) MayHaveForked() bool { return s.forks.misled.Load() || s.forks.kept.Load() > 0 }

// Outbid raises a held range's generation above that of another history of its keys, which
// also makes caches and the directory prefer it. It reports the new descriptor.
func (s *Store) Outbid(id ranges.ID, rival *ranges.Descriptor, done func(*ranges.Descriptor, error)) {
	s.asHolder(id, func(err error) { done(nil, err) }, func(r *localReplica) error {
		if !r.state.Desc.CanReplace(rival) {
			return fmt.Errorf("%w: range %d is not another history of its keys", ranges.ErrBadChange, rival.ID)
		}
		r.tenure.changingRange = true
		c := replica.Command{Kind: replica.Outbid, Generation: rival.Generation}
		r.propose(&c, consensus.Announced, proposal{done: func(err error) { done(r.state.Desc, err) }})
		return nil
	})
}

// Supersede has the replicas give way that winner shows to be of a history that has lost.
// It must be a descriptor that its range has committed.
func (s *Store) Supersede(winner *ranges.Descriptor) {
	s.inbox.post(func() {
		for _, e := range s.index.current.overlapping(winner) {
			if r := e.replica; s.self.vetted && winner.CanReplace(e.desc) && winner.Generation > r.outlook().final.Desc.Generation {
				r.giveWay(0)
			}
		}
	}, nil)
}
