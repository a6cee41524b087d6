package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// prefetch fetches what a message, a proposal or a look by the keeper usually touches.
func (r *Replica) prefetch(depth prefetch.Depth) {
	if depth == 0 {
		prefetch.Value(r)
		return
	}
	r.Group.Prefetch(depth - 1)
	r.State.Desc.Prefetch(depth - 1)
	r.Cursor.DeferredQueue.Prefetch(depth - 1)
	if depth == 1 {
		r.Upkeep.Prefetch()
		prefetch.Value(r.LeaderState)
		prefetch.End(r.proposals)
	}
}

// PrefetchReceivers implements peer.Replicas.
func (s *Set) PrefetchReceivers(messages []consensus.Message) {
	receivers := make([]*Replica, 0, prefetch.Batch)
	for i := range messages {
		if r := s.byID[messages[i].Range]; r != nil {
			receivers = append(receivers, r)
		}
	}
	prefetch.All(receivers, (*Replica).prefetch)
}

// prefetchWatched fetches the next few leaders whose followers are due to be checked.
func (s *Set) prefetchWatched() {
	due := 0
	for due < min(len(s.watched), prefetch.Batch) && s.watched[due].due <= s.Loop.Now.Mono {
		due++
	}
	prefetch.All(s.watched[:due], func(w watch, depth prefetch.Depth) { w.replica.prefetch(depth) })
}
