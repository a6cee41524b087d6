package allocator

import (
	"maps"
	"slices"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Blockages has the ranges held here that need a replica for which no disk has room, as of the
// last survey. The zero value has none. It is safe for concurrent use.
type Blockages struct {
	latest atomic.Pointer[map[ranges.ID][]ranges.NodeID]
}

// DisksInTheWay returns the nodes that could take the range's missing replica if they had room.
func (b *Blockages) DisksInTheWay(id ranges.ID) []ranges.NodeID {
	if latest := b.latest.Load(); latest != nil {
		return slices.Sorted(slices.Values((*latest)[id]))
	}
	return nil
}

func (d *driver) publish(blocked map[ranges.ID][]ranges.NodeID) {
	if earlier := d.cfg.Blockages.latest.Swap(&blocked); len(blocked) > 0 && (earlier == nil || len(*earlier) == 0) {
		nodes := slices.Concat(slices.Collect(maps.Values(blocked))...)
		slices.Sort(nodes)
		d.cfg.Logger.Warn("replicas cannot be placed, because these nodes' disks have no room: add a node or grow a disk", "ranges", len(blocked), "nodes", slices.Compact(nodes))
	}
}
