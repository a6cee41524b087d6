package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// waiters has the addresses of the hosts that have waited for an ID during a run. Such a host is
// known only by its old ID, which is among the lost ones, so no plan misses it while it restarts.
type waiters map[string]bool

func (w waiters) add(p *Plan) {
	for _, h := range p.Hosts {
		if h.Node() == 0 {
			w[h.Addr] = true
		}
	}
}

// allIn says which of them the plan has not heard from, if it would rebuild anything.
func (w waiters) allIn(p *Plan) error {
	w.add(p)
	for addr := range w {
		if len(p.Ranges) > 0 && !slices.Contains(p.answered, addr) {
			return fmt.Errorf("waiting for the node at %s, whose old files may have the newest copies (%s)", addr, p.Silences[addr])
		}
	}
	return nil
}

// absentApplicants is what outlasts a run of its waiters. It leaves out a directory whose
// successor is on record, since a plan misses that one, those that a recovery has given up, and old
// copies of a node that is running.
func (c *Census) absentApplicants() (addrs []string) {
	for _, h := range c.Hosts {
		for was, addr := range h.GetApplicants() {
			node, _ := c.View.Node(ranges.NodeID(was))
			switch {
			case node.Gone() || node.Lost || c.host(ranges.NodeID(was)) != nil || slices.Contains(c.answered, addr):
			case addr != "":
				addrs = append(addrs, addr)
			case !c.hasOldFiles(was):
				addrs = append(addrs, fmt.Sprintf("an unknown address, once node %d,", was))
			}
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// hasOldFiles reports whether some host has listed a copy from the files of the given node.
func (c *Census) hasOldFiles(node uint32) bool {
	return slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		return slices.ContainsFunc(h.GetCopies(), func(held *api.RangeCopy) bool { return held.GetOldFiles().GetNodeId() == node })
	})
}

// fallsBehind reports whether p would rebuild some keys without writes that an earlier plan's
// source had. Damage can be a reason for that, which harmsMoreThan judges.
func (p *Plan) fallsBehind(earlier *Plan) bool {
	rest := earlier.Ranges
	for _, r := range p.Ranges {
		for len(rest) > 0 && precedes(rest[0], r) {
			rest = rest[1:]
		}
		for _, was := range rest {
			if precedes(r, was) {
				break
			}
			if was.Source != nil && !r.Older && (r.Source == nil || cmp.Or(compareMerges(r.Source, was.Source), comparePositions(r.Source.GetHead(), was.Source.GetHead())) < 0) {
				return true
			}
		}
	}
	return false
}

// include adds the ranges of a later plan whose keys p does not have. A holder that has only just
// lost its majority still says that it serves, so the first plan can miss its range.
func (p *Plan) include(later *Plan) {
	for _, r := range later.Ranges {
		i := sort.Search(len(p.Ranges), func(i int) bool { return !precedes(p.Ranges[i], r) })
		if i == len(p.Ranges) || precedes(r, p.Ranges[i]) {
			p.Ranges = slices.Insert(p.Ranges, i, r)
		}
	}
}

// precedes reports whether all of a's keys come before b's in a plan, which has the system's first.
func precedes(a, b *Rebuild) bool {
	if a.Desc.Space != b.Desc.Space {
		return a.Desc.System()
	}
	return len(a.Desc.Span.End) > 0 && bytes.Compare(a.Desc.Span.End, b.Desc.Span.Start) <= 0
}
