package placement

import (
	"fmt"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// LeastZones is how many a confined range needs in order to outlive the loss of one.
const LeastZones = 3

// Confinement lists the only regions that may have a copy of some keys. Nil allows every region, and empty none.
type Confinement []string

// Admits is the rule that everything which places a copy obeys.
func (c Confinement) Admits(region string) bool { return c == nil || slices.Contains(c, region) }

// Confinement returns the regions that may have all of the range's keys.
func (t *Table) Confinement(desc *ranges.Descriptor) (all Confinement) {
	if desc.System() {
		return nil
	}
	for _, r := range t.overlapping(desc.Span) {
		if all == nil {
			all = r.only
		} else if r.only != nil { // The range has yet to split where the policy changes.
			all = slices.DeleteFunc(slices.Clone(all), func(region string) bool { return !r.only.Admits(region) })
		}
	}
	return all
}

// Barred returns the users' keys of which region may have no copy.
func (t *Table) Barred(region string) *keys.Set {
	var spans []keys.Span
	runs := t.overlapping(keys.Span{})
	for i, r := range runs {
		if !r.only.Admits(region) {
			span := keys.Span{Start: r.start}
			if i+1 < len(runs) {
				span.End = runs[i+1].start
			}
			spans = append(spans, span)
		}
	}
	return keys.NewSet(spans...)
}

// Range returns a range as the policies see it.
func (t *Table) Range(desc *ranges.Descriptor) Range {
	return Range{Desc: desc, Preferred: t.Preferred(desc), Only: t.Confinement(desc)}
}

// checkInner refuses the policy of a longer prefix that would take keys out of p's regions.
func (p Policy) checkInner(inner Policy) error {
	for _, region := range inner.Regions {
		if !Confinement(p.Regions).Admits(region) {
			return fmt.Errorf("%w: the keys under %q may be only in %s, and the policy of %q names %s: change or unset one of them",
				ErrInvalid, p.Prefix, strings.Join(p.Regions, ","), inner.Prefix, region)
		}
	}
	return nil
}

// Within returns t as a confined range sees it, with no other regions. It may have fewer nodes than a range needs.
func (t *Topology) Within(only Confinement) *Topology {
	if only == nil {
		return t
	}
	inside := new(*t)
	inside.regions, inside.rings = nil, map[string][]*spot{}
	for _, region := range t.regions {
		if only.Admits(region) {
			inside.regions, inside.rings[region] = append(inside.regions, region), t.rings[region]
		}
	}
	// More of its replicas share a ring. A holder knows the nodes within two of t's windows.
	inside.window = min(windowFor(len(inside.regions)), 2*t.window)
	return inside
}

// CheckNodes refuses a policy that confines its keys to fewer nodes than a range has replicas.
func (t *Topology) CheckNodes(p Policy) error {
	nodes := 0
	for _, region := range p.Regions {
		nodes += len(t.rings[region])
	}
	if p.Only && nodes < Replicas {
		return fmt.Errorf("%w: keeping %q only in %s takes %d nodes there, and there would be %d: add nodes",
			ErrInvalid, p.Prefix, strings.Join(p.Regions, ","), Replicas, nodes)
	}
	return nil
}

// CheckZones refuses a policy that confines its keys to nodes on which they could not outlive the loss of a zone.
// A region's nodes that name no zone may all be in one.
func (t *Topology) CheckZones(p Policy) error {
	if !p.Only {
		return nil
	}
	sizes, usable := map[[2]string]int{}, 0
	for _, region := range p.Regions {
		for _, s := range t.rings[region] {
			zone := [2]string{region, s.Zone}
			if sizes[zone]++; sizes[zone] <= Replicas/2 {
				usable++
			}
		}
	}
	if usable < Replicas {
		return fmt.Errorf("%w: keeping %q only in %s takes %d nodes in %d zones or more, counting at most %d in each, and there are %d in %d: "+
			"add nodes, or restart them with --zone", ErrInvalid, p.Prefix, strings.Join(p.Regions, ","), Replicas, LeastZones, Replicas/2, usable, len(sizes))
	}
	return nil
}
