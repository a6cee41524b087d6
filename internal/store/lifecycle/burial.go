package lifecycle

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// A burial drops the logs of removed replicas. If the state then went back, as it does when
// Pebble's manifest loses its end, they would return with neither tombstones nor votes. So the
// state counts its burials, and the write that drops the logs records that count.
//
// Any other loss of state is either made good from the log, or shows as a gap before it.

// checkBurials returns the count that the next burial must exceed.
func checkBurials(engine *state.Engine, log *raftlog.Log) (uint64, error) {
	count, known, err := engine.Burials()
	if err == nil && known && count < log.Burials() {
		err = fmt.Errorf("%w: its state has gone back to before some replicas were removed, whose logs are gone", loop.ErrOldDisk)
	}
	return max(count, log.Burials()), err
}

// CountBurial calls then once the engine has the new count, if there is any log to drop. The
// engine must already have what shows those logs' replicas to be removed.
func (s *Service) CountBurial(logs []raftlog.Key, then func()) {
	if len(logs) == 0 {
		then()
		return
	}
	s.burials++
	s.saveBurials()
	s.applier.After(s.applier.Latest(api.Space_SPACE_SYSTEM), then)
}

func (s *Service) saveBurials() {
	count := s.burials
	s.applier.Edit(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, func(w *state.Writer) { w.SaveBurials(count) })
}

// DropLogs follows the flush of CountBurial's count.
func (s *Service) DropLogs(logs []raftlog.Key) {
	for _, key := range logs {
		s.loop.Log.Drop(key)
		s.loop.Log.SetBurials(s.burials)
	}
}

// AnyBuried reports whether some destroyed replica's log waits for a checkpoint.
func (s *Service) AnyBuried() bool { return len(s.buried) > 0 }

// TakeBuried hands those logs to a checkpoint, which must pass them to CountBurial and then to DropLogs.
func (s *Service) TakeBuried() (logs []raftlog.Key) {
	logs, s.buried = s.buried, nil
	return logs
}
