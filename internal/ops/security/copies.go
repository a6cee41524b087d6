package security

import (
	"context"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// copies is how many other nodes keep a record. With its own, it outlasts two disks, as keys do.
	copies = 2
	// maxCopied bounds the records of one call.
	maxCopied = 256
)

// CopyRecords gives other nodes the records that must outlast this node's disk, until ctx ends.
func (s *Service) CopyRecords(ctx context.Context) {
	s.cfg.Local.Log.ResumeCopying()
	silentAt := map[ranges.NodeID]time.Time{}
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		records, err := s.cfg.Local.Log.Uncopied(ctx)
		for page := range slices.Chunk(records, maxCopied) {
			takers := map[ranges.NodeID]bool{}
			for !s.copyPage(ctx, page, takers, silentAt) {
				if !system.Pause(ctx, time.Second) {
					return
				}
			}
		}
		if pause = 0; err != nil {
			pause = time.Second
		} else if len(records) > 0 {
			_ = s.cfg.Local.Log.Copied() // A restart would only copy them again.
		}
	}
}

// copyPage adds to takers the nodes that take the records, and reports whether they are enough. Nodes that
// have failed in the last minute come last, or each page of a burst would wait for them.
func (s *Service) copyPage(ctx context.Context, page []*api.AuditRecord, takers map[ranges.NodeID]bool, silentAt map[ranges.NodeID]time.Time) bool {
	var sound, silent []ranges.NodeID
	for _, node := range neighbours(s.members(), s.cfg.Node) {
		switch {
		case takers[node.ID]:
		case time.Since(silentAt[node.ID]) < time.Minute:
			silent = append(silent, node.ID)
		default:
			sound = append(sound, node.ID)
		}
	}
	for _, node := range slices.Concat(sound, silent) {
		if _, err := keepCopies.ask(ctx, s, node, &api.AuditPage{Records: page}); err != nil {
			silentAt[node] = time.Now()
		} else if takers[node] = true; len(takers) == copies {
			return true
		}
	}
	return false
}

// neighbours returns the other nodes in the order in which this one turns to them. The first are
// each in another region. The order is always the same, so that it needs few connections.
func neighbours(nodes []membership.Node, self ranges.NodeID) []membership.Node {
	at := slices.IndexFunc(nodes, func(n membership.Node) bool { return n.ID == self })
	regions := []string{nodes[at].Region}
	var first, rest []membership.Node
	for _, node := range slices.Concat(nodes[at+1:], nodes[:at]) {
		if node.Decommissioning || slices.Contains(regions, node.Region) {
			rest = append(rest, node)
		} else {
			first, regions = append(first, node), append(regions, node.Region)
		}
	}
	leaving := func(n membership.Node) bool { return n.Decommissioning }
	staying := func(n membership.Node) bool { return !n.Decommissioning }
	return slices.Concat(first, slices.DeleteFunc(slices.Clone(rest), leaving), slices.DeleteFunc(rest, staying))
}
