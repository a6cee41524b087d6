package model

// kind is what one of n1's entries does.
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
		if s.rival.stands && h.committed >= s.rival.has {
			m.endCampaign(s) // The rival lacks a committed entry, and cannot win.
		}
		k := h.log[h.committed]
		s.shape.apply(k)
		switch {
		case k == acquisition:
			s.lease = lease{held: true, yielded: s.lease.yielded && !m.keeps(ForgetWord)}
			s.rival.behind = !m.keeps(OwnTermFirst)
		case !s.lease.held:
		case k == release:
			s.lease = lease{}
			s.rival.behind = !m.keeps(OwnTermFirst)
		case k == write:
			s.rival.lacks = max(s.rival.lacks, committedWrite)
		}
	}
}

// mayCommit returns how many of n1's unapplied entries have committed or still can.
func (h *holder) mayCommit() uint8 {
	if h.superseded {
		return h.committed
	}
	return h.proposed
}
