package allocator

import (
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// unreachedFor leaves most of the time to repairs that can succeed, and outlasts the longest
// pause of a range whose learner was dropped.
const unreachedFor = 6 * unfitTimeout

// unreached says when this holder last dropped a learner on each node for its silence. The
// node is then no peer any more, so nothing else would keep it from being chosen again, as
// the heir or as the emptiest.
type unreached map[ranges.NodeID]clock.Mono

// forgive forgets the nodes that are heard, or are due another try.
func (u unreached) forgive(peers []stats.PeerStatus, now clock.Mono) {
	maps.DeleteFunc(u, func(id ranges.NodeID, at clock.Mono) bool {
		return now.Sub(at) >= unreachedFor || slices.ContainsFunc(peers, func(p stats.PeerStatus) bool { return p.Node == id && p.Healthy })
	})
}
