package node

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/allocator"
)

// diskSpace is what a node's replicas take of its disk, and the room that is left for others.
type diskSpace struct{ stored, room int64 }

// measureSpace returns the room, or nil if the disk does not tell. It keeps the figures for operators, whom no disk may hold up.
func (m *member) measureSpace() *int64 {
	room, err := m.engine.Room()
	if err != nil {
		return nil
	}
	// A copy takes the less of the two: tables are compressed, but also have deleted keys.
	stored := m.store.Monitor.Status().Sizes.Bytes
	if tables, err := m.engine.Estimate(&ranges.Descriptor{Space: api.Space_SPACE_USER}); err == nil {
		stored = min(stored, tables)
	}
	m.space.Store(&diskSpace{stored, room})
	return &room
}

// disks implements admin.Disks.
type disks struct {
	*allocator.Blockages
	space *atomic.Pointer[diskSpace]
}

func (d disks) Space() (stored int64, room *int64) {
	if space := d.space.Load(); space != nil {
		return space.stored, new(space.room)
	}
	return 0, nil
}
