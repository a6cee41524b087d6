package state

import (
	"fmt"
	"sync/atomic"
	"syscall"
)

// sparesInReserve is a node's reserve in multiples of SpareBytes. Below it the node calls Reclaim.
const sparesInReserve = 3

// intake counts the bytes of users' snapshots that may have a copy to replace. Only a compaction frees such a
// copy, and needs room to do so. So snapshots take half of the last room, and then wait for Reclaim.
type intake struct {
	// staged is what has come of the snapshots that are neither installed nor discarded.
	staged atomic.Int64
	// installed is what has gone in below the reserve, and has not been followed by a whole Reclaim.
	installed atomic.Int64
	// claimed is the whole size of the optional snapshots that are being staged, and arrived what of that is on disk.
	claimed, arrived atomic.Int64
}

// Room returns how many bytes of new replicas the disk can take, counting those on their way in as still to come.
// It leaves the reserve, and half as much again for the log and for the replicas to grow.
func (e *Engine) Room() (int64, error) {
	usage, err := e.fs.GetDiskUsage(e.dir)
	return max(int64(usage.AvailBytes)+e.intake.arrived.Load()-int64(sparesInReserve*e.spare*3/2), 0), err
}

// claim sets room aside for the whole snapshot, or fails with ENOSPC. Senders judge room by figures that are
// seconds old, and know nothing of each other, so only the receiver can keep them from filling it together.
func (in *Incoming) claim() error {
	if in.engine.spare == 0 || in.State.Size <= 0 {
		return nil
	}
	in.claimed = in.State.Size
	claimed := in.engine.intake.claimed.Add(in.claimed)
	room, err := in.engine.Room()
	if err == nil && claimed > room {
		err = fmt.Errorf("the disk has room for %d MiB of new replicas, and %d MiB are on their way: %w", room>>20, claimed>>20, syscall.ENOSPC)
	}
	return err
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
	if in.claimed > 0 && in.tables != nil {
		in.arrived += int64(bytes)
		e.intake.arrived.Add(int64(bytes))
	}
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
	in.engine.intake.arrived.Add(-in.arrived)
	in.engine.intake.claimed.Add(-in.claimed)
	in.admitted, in.arrived, in.claimed = 0, 0, 0
}
