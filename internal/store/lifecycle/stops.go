package lifecycle

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A replica that has met another history stays in the engine until its keys have been saved, which may have to wait for room.
// What showed the conflict may never come again, so an empty file beside the log tells the next process of it.

// stopName names that file by the replica's range, its ID and its recovery epoch.
const stopName = "stopped-%d-%d-%d"

func (s *Service) noteStop(r *replicas.Replica) {
	path := s.loop.FS.PathJoin(s.loop.LogDir, fmt.Sprintf(stopName, r.State.Desc.ID, r.Self, r.State.Desc.RecoveryEpoch()))
	s.loop.Work(loop.ChoreLane, func() error {
		if err := disk.WriteFile(s.loop.FS, path, nil); err != nil {
			s.loop.Logger.Error("cannot record that a range has two histories: do not restart the node until its copy has been saved", "file", path, "error", err)
		}
		return nil // A full disk must not stop the node, which may be needed to make room.
	}, func() {})
}

// resumeStops has the replicas that such files name heed no message, and deletes the other files.
// A stopped replica is only ever replaced by one of a later epoch.
func (s *Service) resumeStops() error {
	names, err := s.loop.FS.List(s.loop.LogDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var key raftlog.Key
		var epoch ranges.RecoveryEpoch
		if _, err := fmt.Sscanf(name, stopName, &key.Range, &key.Replica, &epoch); err != nil {
			continue
		}
		switch r := s.replicas.Get(key.Range); {
		case r == nil || r.Self != key.Replica || r.State.Desc.RecoveryEpoch() > epoch:
			if err := s.loop.FS.Remove(s.loop.FS.PathJoin(s.loop.LogDir, name)); err != nil {
				return err
			}
		case !s.leaving(r):
			s.startLeaving(r, s.StopForked)
			s.resumed = append(s.resumed, r)
		}
	}
	return nil
}

// saveResumed waits for the first tick, since a starting node's replicas tell it which peers could prove its disk old.
func (s *Service) saveResumed() {
	for _, r := range s.resumed {
		s.saveForked(r)
	}
	s.resumed = nil
}
