package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// compareEvery is how long a cache is believed on the strength of its version. Two histories
// of a system range can reach one version by different changes. It is longer in a large cluster, since the
// first node to find such a difference raises the stored versions for all.
const compareEvery = 30 * time.Second

// comparison is when a cache was last compared with all that is stored. The zero value is never.
type comparison struct{ at atomic.Pointer[time.Time] }

func (c *comparison) due(v *View) bool {
	at := c.at.Load()
	return at == nil || time.Since(*at) >= compareEvery/refreshEvery*max(refreshEvery, system.Spacing(v.Size()))
}

func (c *comparison) done() { c.at.Store(new(time.Now())) }

// KeepListed has the tracker put its own node back on the list if a recovery has gone on without
// knowing of it. Otherwise nobody would ask that node about the copies that only it has.
func (t *Tracker) KeepListed(self ranges.NodeID) {
	if t.keptListed.Swap(uint32(self)) == 0 {
		t.nodesCompared.at.Store(nil)
	}
}

// reconcile returns the whole stored list, once that supersedes all that cached has from a history
// that lost. cached must be from before the call, so that it cannot merely be ahead.
//
// The stored versions go up, and the cached ones never go down. Otherwise gossip would bring
// the lost records back, and a cache could forget an ID or a bar.
func (t *Tracker) reconcile(ctx context.Context, cached *View) (*View, error) {
	for {
		records, err := readRecords(ctx, t.do, 0)
		if err != nil {
			return nil, err
		}
		stored := new(View).withNodes(records)
		if records = stored.correction(cached, ranges.NodeID(t.keptListed.Load())); len(records) == 0 {
			records = stored.overlooked()
		}
		if len(records) == 0 {
			return stored, nil
		}
		b, err := stored.write(records, max(stored.Version, cached.Version))
		if err != nil {
			return nil, err
		}
		// If another change gets in first, the next read shows what is left to do.
		if _, err := t.do.Batch(ctx, b); err != nil {
			return nil, err
		}
	}
}

// correction returns what to write to the stored list v for the first of cached's records that v does
// not supersede, if any. What is stored stands, but no node is forgotten, and a lost one stays lost.
// returned is a node that is known to be running, or zero.
func (v *View) correction(cached *View, returned ranges.NodeID) []Node {
	for _, known := range cached.Nodes {
		stored, found := v.Node(known.ID)
		switch {
		case known.Version == 0:
		case !found && known.Version+reseeded <= v.Version && known.ID != returned:
			// A recovery has gone on without the node, and past its ID.
		case !found:
			if known.Version = 0; known.Gone() || known.Decommissioning {
				return []Node{known}
			}
			return v.seat(known, known.Former)
		case known.Lost && !stored.Lost && known.Directory == stored.Directory:
			stored.Decommissioning, stored.Lost = true, true
			return []Node{stored}
		case known.Version >= stored.Version && !cached.has(stored):
			return []Node{stored}
		}
	}
	return nil
}

// overlooked returns what to write to the stored list v for the first record, if any, that a recovery found only in
// a log, and whose directory or address it gave to a later node. That node succeeds it, as Register would have had it.
func (v *View) overlooked() []Node {
	for i, old := range v.Nodes {
		if old.Gone() || old.Version+reseeded > v.Version {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(v.Nodes[i+1:]), Node.Gone)
		if j := slices.IndexFunc(later, func(n Node) bool { return n.Directory == old.Directory }); j >= 0 {
			old.Directory, old.ReplacedBy = "", later[j].ID // Register must find the ID that the directory took.
			return []Node{old}
		}
		if j := slices.IndexFunc(later, func(n Node) bool { return n.Addr == old.Addr && n.Former == old.Former && n.Former != 0 }); j >= 0 {
			old.ReplacedBy = later[j].ID
			return []Node{old}
		}
	}
	return nil
}

// has reports whether v has the stored record, or that without its address.
func (v *View) has(stored Node) bool {
	known, _ := v.Node(stored.ID)
	if known.Addr == "" {
		stored.Addr = ""
	}
	known.MovedFrom = stored.MovedFrom // A view that has passed through release 0.4 lacks it.
	return known == stored
}

// leadsTo reports whether records, those stored from v's version on, carry on from v's latest change by ordinary
// ones. That change is the first of them, unless a later one of the same node has replaced it. A recovery leaps,
// though from a version that may be below v's.
func (v *View) leadsTo(records []Node) bool {
	i := slices.IndexFunc(v.Nodes, func(n Node) bool { return n.Version == v.Version })
	if i < 0 || v.Version == 0 || len(records) == 0 || records[len(records)-1].Version >= v.Version+reseeded/2 {
		return false
	}
	if records[0].Version == v.Version {
		return v.has(records[0])
	}
	latest := v.Nodes[i]
	return slices.ContainsFunc(records, func(n Node) bool {
		return n.ID == latest.ID && n.Directory == latest.Directory && (n.Lost || !latest.Lost)
	})
}
