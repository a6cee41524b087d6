package lifecycle

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// Replica garbage collection (GC) drops the logs of removed replicas. If the state then went
// back, as it does when Pebble's manifest loses its end, they would return with neither tombstones
// nor votes. So the state counts its GCs, and the write that drops the logs records that count.
//
// Any other loss of state is either made good from the log, or shows as a gap before it.

// checkGCCount returns the count that the next GC must exceed.
func checkGCCount(engine *state.Engine, log *raftlog.Log) (uint64, error) {
	count, known, err := engine.GCCount()
	if err == nil && known && count < log.GCCount() {
		err = fmt.Errorf("%w: its state has gone back to before some replicas were removed, whose logs are gone", loop.ErrOldDisk)
	}
	return max(count, log.GCCount()), err
}

// CountGC calls then once the engine has the new count, if there is any log to drop. The
// engine must already have what shows those logs' replicas to be removed.
func (s *Service) CountGC(logs []raftlog.Key, then func()) {
	if len(logs) == 0 {
		then()
		return
	}
	s.gcCount++
	s.saveGCCount()
	s.applier.After(s.applier.Latest(api.Space_SPACE_SYSTEM), then)
}

func (s *Service) saveGCCount() {
	count := s.gcCount
	s.applier.Edit(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, func(w *state.Writer) { w.SaveGCCount(count) })
}

// DropLogs follows the flush of CountGC's count.
func (s *Service) DropLogs(logs []raftlog.Key) {
	for _, key := range logs {
		s.loop.Log.Drop(key)
		s.loop.Log.SetGCCount(s.gcCount)
	}
}

// AnyGarbage reports whether some destroyed replica's log waits for a checkpoint.
func (s *Service) AnyGarbage() bool { return len(s.garbage) > 0 }

// TakeGarbage hands those logs to a checkpoint, which must pass them to CountGC and then to DropLogs.
func (s *Service) TakeGarbage() (logs []raftlog.Key) {
	logs, s.garbage = s.garbage, nil
	return logs
}
