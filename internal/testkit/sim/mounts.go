package sim

// mountLate restarts each machine on an empty directory, as a new node, with its own disk
// intact and out of sight. Lifting the fault mounts that disk over the new node's.
func (w *world) mountLate(machines ...*machine) *fault {
	return w.inflict("start without its disk", machines, func(m *machine) func() {
		m.kill()
		node, disk := m.node, m.disk
		m.replace()
		interim := m.node
		return func() {
			if m.node != interim {
				return // Another fault has taken the machine's disks since.
			}
			m.kill()
			m.node, m.disk = node, disk
			m.newMarker(false)
			m.start()
		}
	})
}
