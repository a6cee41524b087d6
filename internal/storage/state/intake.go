package state

import "sync/atomic"

// sparesInReserve is a node's reserve in multiples of SpareBytes. Below it the node calls Reclaim.
const sparesInReserve = 3

// intake counts the bytes of users' snapshots that may have a copy to replace. Only a compaction frees such a
// copy, and needs room to do so. So snapshots take half of the last room, and then wait for Reclaim.
type intake struct {
	// staged is what has come of the snapshots that are neither installed nor discarded.
	staged atomic.Int64
	// installed is what has gone in below the reserve, and has not been followed by a whole Reclaim.
	installed atomic.Int64
}

// admit counts more bytes of the snapshot, or fails with ENOSPC.
func (in *Incoming) admit(bytes int) error {
	e := in.engine
	others := e.intake.staged.Load() - in.admitted + e.intake.installed.Load()
	// A node whose log finds no room exits, so even a lone snapshot leaves that much.
	room := e.spare + min(uint64(others), e.spare)
	if in.Vital {
		room = vitalRoom(others+in.admitted+int64(bytes), e.spare)
	}
	if err := e.checkRoom(room); err != nil {
		return err
	}
	in.admitted += int64(bytes)
	e.intake.staged.Add(int64(bytes))
	return nil
}

// vitalRoom returns the room that snapshots which a majority needs must leave, once so many bytes have been taken.
// A range with no lease cannot even delete, so they may use what compactions leave. But the node's other ranges
// need it to stay up, so they take only half of that room, unless a quarter of spare is left for the log.
// The first bytes need none: they are no more than one entry, which the log takes without asking.
func vitalRoom(taken int64, spare uint64) uint64 {
	if taken <= maxSmallSnapshot {
		return 0
	}
	return min(uint64(taken), spare/4)
}

func (in *Incoming) noteInstalled() {
	if e := in.engine; e.checkRoom(sparesInReserve*e.spare) != nil {
		e.intake.installed.Add(in.admitted)
	}
	in.release()
}

func (in *Incoming) release() {
	in.engine.intake.staged.Add(-in.admitted)
	in.admitted = 0
}
