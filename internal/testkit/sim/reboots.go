package sim

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// marker is what a node keeps in its machine's memory. It outlasts a process, but not a reboot.
type marker struct {
	incarnation proof.Incarnation
	confirmed   bool
}

// newMarker leaves the world's random numbers alone, so that a reboot changes no later draw.
func (m *machine) newMarker(first bool) {
	m.incarnations++
	m.marker = marker{incarnation: proof.NewIncarnation(m.incarnations<<2, first)}
}

// reboot shuts each machine down cleanly. Its disk is intact, but nothing can show that.
func (w *world) reboot(machines ...*machine) *fault {
	return w.inflict("reboot", machines, func(m *machine) func() {
		if m.process != nil {
			m.process.stop()
		}
		m.newMarker(false)
		return m.start
	})
}

// confirm gives the node an operator's word that its disk was not restored.
func (m *machine) confirm() {
	if p := m.process; p != nil && !m.marker.confirmed {
		m.note(0, "%v is confirmed", m)
		m.marker.confirmed = true
		m.tally.Confirmations++
		p.do(p.store.Confirm)
	}
}

// endWaits stands for an operator who reads the status. If a range waits for a node that
// will not come back by itself, the operator confirms the disks that were not restored. The limits on
// recovery do not apply to a range until then.
func (o *operator) endWaits() {
	gone := func(node ranges.NodeID) bool { return o.lost(node) || o.nodes[node-1].disk.copied }
	for _, p := range o.running() {
		for _, wait := range p.store.Status().Waiting {
			if !slices.ContainsFunc(wait.Silent, gone) {
				continue
			}
			for _, node := range wait.Unproved {
				if m := o.nodes[node-1]; !o.lost(node) && !m.disk.old {
					m.confirm()
				}
			}
			if report := p.report(wait.Range); report != nil {
				o.gaps.excuse(groupsOf(report.Desc))
			}
		}
	}
}
