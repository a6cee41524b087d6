package node

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func (m *member) packets(to ranges.NodeID) health.Packets {
	counts := m.transport.Counts(to)
	return health.Packets{Sent: counts.Packets, Lost: counts.Lost}
}
