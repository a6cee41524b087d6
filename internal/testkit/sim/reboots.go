package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// marker is what a node keeps in its machine's memory. It outlasts a process, but not a reboot.
type marker struct {
	incarnation proof.Incarnation
	confirmed   bool
}

// newMarker leaves the world's random numbers alone, so that a reboot changes no later draw.
func (m *machine) newMarker(first bool) {
	if !first && m.layout.trustDisks {
		return
	}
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
		p.do(p.store.Peers.Confirm)
	}
}

// endWaits stands for an operator who reads the status. If a range waits for a node that
// will not come back by itself, the operator confirms the disks that were not restored. The limits on
// recovery do not apply to a range until then.
func (o *operator) endWaits() {
	gone := func(node ranges.NodeID) bool { return o.lost(node) || o.nodes[node-1].disk.copied }
	for _, p := range o.running() {
		for _, wait := range p.store.Monitor.Status().Waiting {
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

// rollBackUnseen restores an image of one voter's disk while the only nodes that saw its later
// writes are out of reach. Together with the voters that missed those writes, it is a majority.
func (c *chaos) rollBackUnseen() *fault {
	if c.lostDisks+slices.Max(c.damaged[:]) >= maxLostDisks {
		return nil
	}
	c.lostDisks++
	var three []*machine
	for _, member := range pick(c.world, c.operator.all()...).Replicas {
		if member.Votes() && !c.lost(member.Node) && len(three) < 3 {
			three = append(three, c.nodes[member.Node-1])
		}
	}
	c.random.Shuffle(len(three), func(i, j int) { three[i], three[j] = three[j], three[i] })
	m, witnesses := three[0], three[1:]
	apart := c.impair(cut, bothWays, three, c.allBut(three))
	node, image := m.node, m.disk.synced()
	c.after(c.between(time.Second, 4*time.Second), func() {
		if c.lift(apart); c.over || m.node != node {
			return
		}
		away := c.impair(cut, bothWays, witnesses, c.allBut(witnesses))
		c.after(c.between(2*time.Second, 8*time.Second), func() { c.lift(away) })
		m.restore(image, false)
	})
	return nil
}

// upgrade has each node learn, at some moment of the given time, that the upgrade is final.
func (w *world) upgrade(within time.Duration) {
	first := w.between(0, within)
	spread := min(pick(w, 100*time.Millisecond, 5*time.Second), within-first)
	for _, m := range w.machines {
		w.after(first+w.between(0, spread), func() {
			m.note(0, "%v learns that the upgrade is final", m)
			m.finalize()
		})
	}
}

// finalize tells the node that the upgrade is final. A real upgrade has raised every member's floor by then.
func (m *machine) finalize() {
	for _, member := range m.machines {
		member.gate.Advance(version.Stage{Floor: version.Latest})
	}
	m.gate.Raise(version.Latest)
}
