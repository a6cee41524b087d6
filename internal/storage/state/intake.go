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
	if err := e.checkRoom(e.spare + min(uint64(others), e.spare)); err != nil {
		return err
	}
	in.admitted += int64(bytes)
	e.intake.staged.Add(int64(bytes))
	return nil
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
