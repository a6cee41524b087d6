package store

import (
	"slices"
	"time"
)

// stalledSync is how long a sync of the log may take before the node acts as if its disk had
// stalled. Clients then leave it, shortly before its peers can time it out.
const stalledSync = 200 * time.Millisecond

// proposeWrites logs writes that have been evaluated, or holds them while the disk is stalled.
//
// Raft would go on sending them, though the holder could not apply them. One that reached a voter
// just after the successor had stood would leave the successor's log too short to win that vote.
func (s *Store) proposeWrites(writes []*evaluated) {
	if s.syncOverdue(s.now.Mono) < stalledSync {
		for _, e := range s.stalledWrites {
			s.proposeWrite(e)
		}
		s.stalledWrites = nil
		for _, e := range writes {
			s.proposeWrite(e)
		}
		return
	}
	s.stalledWrites = slices.DeleteFunc(append(s.stalledWrites, writes...), func(e *evaluated) bool {
		closed := e.pipeline.replica.writes.open.Load() != e.pipeline
		if closed {
			s.proposeWrite(e) // This only routes it afresh.
		}
		return closed
	})
}
