package security

import (
	"context"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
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
	uncopied := s.cfg.Local.Log.Uncopied()
	for {
		page := &api.AuditPage{}
		for len(page.Records) == 0 || len(page.Records) < maxCopied && len(uncopied) > 0 {
			select {
			case record := <-uncopied:
				page.Records = append(page.Records, record.Proto())
			case <-ctx.Done():
				return
			}
		}
		for !s.cfg.Version.Allows(version.AuditCopies) || !s.copyPage(ctx, page) {
			if !system.Pause(ctx, time.Second) {
				return
			}
		}
	}
}

// copyPage reports whether enough nodes have taken the records. A second copy on one node does no harm.
func (s *Service) copyPage(ctx context.Context, page *api.AuditPage) bool {
	made := 0
	for _, node := range neighbours(s.members(), s.cfg.Node) {
		if _, err := keepCopies.ask(ctx, s, node.ID, page); err == nil {
			made++
		}
		if made == copies {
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
