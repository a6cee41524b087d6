package replicas

import (
	"iter"

	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// PrefetchSteady implements consensus.Owner. It fetches what it takes to append, acknowledge and apply an entry while the lease stays where it is.
func (r *Replica) PrefetchSteady(depth prefetch.Depth) {
	r.Group.Prefetch(depth)
	switch depth {
	case 0:
		prefetch.Between(r, &r.Group)
		return
	case 1:
		if r.leadership != nil {
			prefetch.Between(&r.proving, &r.Upkeep)
			prefetch.Value(r.leadership)
			prefetch.Value(r.Shared.Grant.Load())
			prefetch.End(r.proposals)
		}
	}
	r.State.Desc.Prefetch(depth - 1)
	r.Cursor.DeferredQueue.Prefetch(depth - 1)
}

// prefetch also fetches what an election, a change of lease or a look by the keeper touches.
func (r *Replica) prefetch(depth prefetch.Depth) {
	r.PrefetchSteady(depth)
	if depth > 0 && r.leadership != nil {
		r.Shared.Prefetch(depth - 1)
	}
	switch depth {
	case 0:
		prefetch.Between(&r.proving, &r.history.ring)
	case 1:
		r.Upkeep.Prefetch()
		prefetch.Value(&r.history.ring[r.history.count%historyLength])
	}
}

// receiver is the replica that a message is for.
type receiver struct {
	*Replica
	// replicates means that the message is an append or the answer to one.
	replicates bool
}

// PrefetchReceivers implements peer.Replicas.
func (s *Set) PrefetchReceivers(messages []consensus.Message) {
	for i := range messages {
		s.byID.Prefetch(messages[i].Range)
	}
	receivers := make([]receiver, 0, prefetch.Batch)
	for i := range messages {
		m := &messages[i]
		if i > 0 && m.Range == messages[i-1].Range {
			continue
		}
		if r := s.Get(m.Range); r != nil {
			receivers = append(receivers, receiver{r, m.Kind == consensus.Append || m.Kind == consensus.AppendReply})
		}
	}
	prefetch.All(receivers, func(r receiver, depth prefetch.Depth) {
		if !r.replicates {
			r.prefetch(depth)
			return
		}
		if r.PrefetchSteady(depth); depth == 1 && r.keeping.stance() == rows.Unsettled {
			prefetch.Between(&r.proving, &r.history.ring)
		}
	})
}

// prefetched yields the same replicas, each some time after it has asked for their memory.
func prefetched(replicas iter.Seq[*Replica]) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		batch := make([]*Replica, 0, prefetch.Batch)
		flush := func() bool {
			prefetch.All(batch, (*Replica).prefetch)
			for _, r := range batch {
				if !yield(r) {
					return false
				}
			}
			batch = batch[:0]
			return true
		}
		for r := range replicas {
			if batch = append(batch, r); len(batch) == cap(batch) && !flush() {
				return
			}
		}
		flush()
	}
}
