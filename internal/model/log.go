package model

// entry is one of n1's proposals.
type entry struct {
	kind kind
	// until and wait are set for an acquisition or a renewal. They are what n1 may
	// serve for, and what another replica waits for, both from the proposal.
	until deadline
	wait  uint8
}

type kind uint8

const (
	acquisition kind = iota + 1
	renewal
	release
	write
	split
	voterChange
)

var (
	proposes = [...]string{
		acquisition: "proposes to acquire", renewal: "proposes a renewal", release: "proposes a release",
		write: "proposes a write", split: "proposes a split", voterChange: "proposes the next step of the membership change",
	}
	applies = [...]string{
		acquisition: "applies its acquisition", renewal: "applies its renewal", release: "applies its release",
		write: "applies its write, and acknowledges it", split: "applies its split", voterChange: "applies that step",
	}
)

func (sh *shape) apply(k kind) {
	sh.split = sh.split || k == split
	if k == voterChange {
		sh.voters++
	}
}

// commitThrough commits n1's first n unapplied entries. A commit shows only when
// somebody acts on it, so the model puts it off until then.
func (m *Model) commitThrough(s *state, n uint8) {
	for h := &s.holder; h.committed < n; h.committed++ {
		e := &h.log[h.committed]
		s.shape.apply(e.kind)
		switch {
		case e.kind == acquisition:
			s.lease = lease{held: true, wait: e.wait, yielded: s.lease.yielded && !m.keeps(ForgetWord)}
			m.rivalMisses(s, aSequence)
		case !s.lease.held:
			e.until = deadline{} // Nothing revives a released lease.
		case e.kind == renewal:
			if m.keeps(WaitFromLatestEntry) {
				s.lease.wait = e.wait
			}
			m.rivalMisses(s, anExtension)
		case e.kind == release:
			s.lease = lease{}
			m.rivalMisses(s, aSequence)
		case e.kind == write:
			s.rival.lacks = max(s.rival.lacks, committedWrite)
		}
		e.wait = 0
	}
}

// mayCommit returns how many of n1's unapplied entries have committed or still can.
func (h *holder) mayCommit() uint8 {
	if h.superseded {
		return h.committed
	}
	return h.proposed
}
