package lifecycle

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// reportLogDamage says what opening the log had to put up with.
func reportLogDamage(cfg *loop.Config, log *raftlog.Log) {
	if mended := log.Mended(); mended > 0 {
		cfg.Logger.Warn("the log has bad bytes, which were corrected: check the disk", "sectors", mended)
	}
	if skipped := log.Skipped(); skipped > 0 {
		cfg.Logger.Warn("the log has damaged writes, which were skipped: check the disk", "writes", skipped)
	}
}

// setHoledApart returns the replicas that can be opened, and those whose state lacks entries
// that were in a damaged write.
func setHoledApart(cfg *loop.Config, log *raftlog.Log, states []replica.State) (sound, holed []replica.State, _ error) {
	for _, st := range states {
		if self, _ := st.Desc.On(cfg.Node); log.Holed(raftlog.Key{Range: st.Desc.ID, Replica: self.ID}) {
			holed = append(holed, st)
		} else {
			sound = append(sound, st)
		}
	}
	// A copy is proved current by the peers of its replicas, so it cannot do without any.
	if cfg.Copied && len(holed) > 0 {
		return nil, nil, fmt.Errorf("%w: the directory is a copy, and range %d lacks some entries", raftlog.ErrCorrupt, holed[0].Desc.ID)
	}
	return sound, holed, nil
}

// standDown leaves each of the replicas absent, with its keys as a remnant. It has kept its
// term, its vote and the end of its log. So it has all that it acknowledged again once it is
// given a snapshot that reaches that part, and until then it neither votes nor counts.
func (s *Service) standDown(holed []replica.State) {
	for _, st := range holed {
		s.loop.Logger.Error("a replica has lost entries to damage in the log, and waits for a snapshot", "range", st.Desc.ID)
		s.loop.Counters.DamageFound++
		s.takeRemnants(st.Desc, func(*state.Remnant) bool { return true })
		s.keepRemnant(st)
		s.applier.Edit(st.Desc, func(w *state.Writer) { w.DeleteReplica(st.Desc.ID) })
	}
}
