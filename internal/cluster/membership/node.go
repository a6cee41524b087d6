// Package membership keeps the cluster's list of nodes in the liveness range, and
// each node's cached View of that list, the placement rules and the system ranges.
//
// Nothing here is on the path of a user's request or of a lease. While the system
// ranges are down, changes fail and the View stays as it was.
package membership

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// A record is stored under the version that last changed it, and is never
// removed. So one scan, nearly always of one record, shows whether a node has missed any.
const (
	versionKey   = system.Liveness + "{nodes}/version"
	recordPrefix = system.Liveness + "{nodes}/changed/"
)

// Node is one node's record.
type Node struct {
	ID ranges.NodeID `json:"id"`
	// Directory is the random name of the node's data directory.
	Directory string `json:"directory"`
	// Addr is empty in the view of a copied directory, until a peer gives it again.
	Addr string `json:"addr"`
	// MovedFrom is the address that it had before, which an operator's scripts may still name. Nothing calls it.
	MovedFrom string `json:"moved_from,omitempty"`
	Region    string `json:"region"`
	// Zone and Seat are as in placement.Node.
	Zone string `json:"zone,omitempty"`
	Seat uint32 `json:"seat"`
	Marks
	// ReplacedBy is the node that has taken this one's seat, and is to be given its
	// replicas. It bars nothing: a node that returns clears it, and is still a member
	// of each range that has not removed it.
	ReplacedBy ranges.NodeID `json:"replaced_by,omitempty"`
	// Former is the node that the directory was before, whose files it has set aside. That
	// one's ReplacedBy names another node if an empty directory took its address first.
	Former ranges.NodeID `json:"former,omitempty"`
	// Joined is the liveness clock's reading when the node registered.
	Joined time.Duration `json:"joined,omitempty"`
	// Version counts changes to the whole list. It is zero for a node that is so
	// far known only by hearsay, which gives its ID, address and region.
	Version uint64 `json:"version"`
}

// Marks are what operators have asked of a node.
type Marks struct {
	Draining        bool `json:"draining,omitempty"`
	Decommissioning bool `json:"decommissioning,omitempty"`
	// Lost means that a recovery has given the node up. Every node bars it, and nothing undoes that.
	Lost bool `json:"lost,omitempty"`
}

// Gone reports whether the node is not expected back, because another has taken its
// place. Its address may now be that node's.
func (n Node) Gone() bool { return n.ReplacedBy != 0 }

// Retired reports whether other nodes are to have all its replicas, with no recovery.
func (n Node) Retired() bool { return (n.Gone() || n.Decommissioning) && !n.Lost }

// Staying reports whether the node is meant to keep replicas.
func (n Node) Staying() bool { return n.Version != 0 && !n.Gone() && !n.Decommissioning }

func recordKey(version uint64) []byte { return fmt.Appendf(nil, "%s%020d", recordPrefix, version) }

func versionValue(version uint64) []byte { return strconv.AppendUint(nil, version, 10) }

// Seed writes v's nodes and rules as a new cluster's, and starts its counters.
func (v *View) Seed(seed system.Seed, lastRange ranges.ID) error {
	for _, node := range v.Nodes {
		record, err := json.Marshal(node)
		if err != nil {
			return err
		}
		seed(recordKey(node.Version), record)
	}
	seed([]byte(versionKey), versionValue(v.Version))
	seed([]byte(clockKey), encodeReading(0))
	seed([]byte(rangeIDKey), strconv.AppendUint(nil, uint64(lastRange), 10))
	return seedRules(v.Rules, seed)
}
