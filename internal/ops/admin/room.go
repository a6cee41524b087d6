package admin

import (
	"fmt"
	"strings"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const roomAdvice = "add a node, grow a disk or delete keys"

// Disks is what a node knows of room for replicas. No method waits for a disk.
type Disks interface {
	// Space returns the bytes that the node's replicas take, and how many more it has room for, or nil if that is not known.
	Space() (stored int64, room *int64)
	// DisksInTheWay returns the nodes that could take a replica which a range held here needs, if they had room.
	DisksInTheWay(ranges.ID) []ranges.NodeID
}

type unknownDisks struct{}

func (unknownDisks) Space() (int64, *int64)                  { return 0, nil }
func (unknownDisks) DisksInTheWay(ranges.ID) []ranges.NodeID { return nil }

// awaitedRoom names the disks that keep a range from a move that it needs, or returns nothing.
func (j judge) awaitedRoom(desc *ranges.Descriptor) string {
	if nodes := j.disks.DisksInTheWay(desc.ID); len(nodes) > 0 {
		return fmt.Sprintf("blocked: a new replica is needed, and the disks of nodes %v have no room for it: %s", nodes, roomAdvice)
	}
	return ""
}

// fits refuses a decommission whose replicas cannot fit, with those of the region's other leaving nodes. It gives
// the benefit of every doubt, since the moves stop short of the reserve anyway, and then name the disks.
func fits(view *membership.View, leaving membership.Node, answers []answer[api.SurveyResponse]) error {
	staying := 0
	for _, node := range view.Nodes {
		if node.Staying() && node.Region == leaving.Region && node.ID != leaving.ID {
			staying++
		}
	}
	var needed, room int64
	var disks []string
	for _, a := range answers {
		node, _ := view.Node(a.node.ID)
		vitals, local := a.report.GetVitals(), node.Region == leaving.Region
		switch {
		case node.ID == leaving.ID || local && node.Decommissioning:
			needed += vitals.GetStoredBytes()
		// A region that keeps the nodes for its share of a range keeps its replicas too.
		case !node.Staying() || !local && staying >= placement.Replicas/2:
		case vitals == nil || vitals.RoomBytes == nil:
			return nil
		default:
			room += vitals.GetRoomBytes()
			disks = append(disks, fmt.Sprintf("node %d has room for %d MiB", node.ID, vitals.GetRoomBytes()>>20))
		}
	}
	if needed <= room {
		return nil
	}
	const named = 10
	if more := len(disks) - named; more > 0 {
		disks = append(disks[:named], fmt.Sprintf("%d more nodes have too little", more))
	}
	return fmt.Errorf("%d MiB of replicas would have to move, and %s: %s", needed>>20, strings.Join(disks, ", and "), roomAdvice)
}
