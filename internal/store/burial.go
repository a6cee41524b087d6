package store

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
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
		err = fmt.Errorf("%w: its state has gone back to before some replicas were removed, whose logs are gone", ErrOldDisk)
	}
	return max(count, log.Burials()), err
}

// countBurial calls then once the engine has the new count, if there is any log to drop. The
// engine must already have what shows those logs' replicas to be removed.
func (s *Store) countBurial(logs []raftlog.Key, then func()) {
	if len(logs) == 0 {
		then()
		return
	}
	s.checkpoints.burials++
	s.saveBurials()
	s.applier.after(s.applier.latest(api.Space_SPACE_SYSTEM), then)
}

func (s *Store) saveBurials() {
	count := s.checkpoints.burials
	s.edit(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, func(w *state.Writer) { w.SaveBurials(count) })
}

// dropLogs follows the flush of countBurial's count.
func (s *Store) dropLogs(logs []raftlog.Key) {
	for _, key := range logs {
		s.log.Drop(key)
		s.log.SetBurials(s.checkpoints.burials)
	}
}
