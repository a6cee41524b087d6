package consensus

import "tallybrook.example/leasekeeper/internal/rules/replica"

// Merges returns the merges that m carries, after the entry with the given index.
func (m *Message) Merges(after uint64) (commands [][]byte) {
	for i := range m.entries {
		if e := &m.entries[i]; e.Index > after && !e.Conf && replica.KindOf(e.Data) == replica.Merge {
			commands = append(commands, e.Data)
		}
	}
	return commands
}

// ApplyCommitted applies the entries that are ready, and reports whether there were any.
// Unlike Host.Process, it may be called while another group is applying one.
func (g *Group) ApplyCommitted() bool {
	g.touch()
	return !g.closed && g.apply()
}
