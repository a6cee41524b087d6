package migrate

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/version"
)

// Mute stands for the version of a peer that takes connections and does not answer. It may be a slow or paused node of release 0.1.
const Mute version.Cluster = 0

// DirectoryObstacle returns why a directory of release 0.1 must be left as it is, or "". peers has the
// newest version of each address that answers, or Mute, and called says whether a later release has called the node.
//
// This program cannot talk to release 0.1, and that release cannot open a directory once this program
// has. So a node that opened its directory while its cluster still ran 0.1 could serve with neither.
//
// A peer that takes no connection counts as stopped, since a dead one must not hold the upgrade up. But if
// all are so then this node may only be cut off, and it could not serve alone in any case.
func DirectoryObstacle(peers map[string]version.Cluster, called bool) string {
	var old, mute []string
	for addr, v := range peers {
		if v == version.V1 {
			old = append(old, addr)
		}
		if v == Mute {
			mute = append(mute, addr)
		}
	}
	switch {
	case len(old) > 0:
		return fmt.Sprintf("%s still runs release 0.1, and this version, %s, cannot talk to it: stop every node of 0.1, or run 0.1 here again", slices.Min(old), version.Release)
	case len(mute) > 0:
		return slices.Min(mute) + " takes connections and does not answer, so it may still run release 0.1: stop what runs there"
	case len(peers) == 0 && !called:
		return "no other node of this release answers: start the others, and name them in --join if they have moved"
	}
	return ""
}
