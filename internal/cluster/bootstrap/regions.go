package bootstrap

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// checkRegions compares the regions that the placement names with those of the nodes.
//
// In init's file a difference is most likely a typing mistake. But a running cluster gains and
// loses regions with no change to its placement, and its backup must restore. That is refused
// only if none of the placement could have any effect, as when the nodes lack --region.
func (p *Plan) checkRegions() error {
	regions := p.topology.Regions()
	if p.source.Backup != "" {
		if named, absent := p.namedRegions(); len(named) > 0 && len(absent) == len(named) {
			return fmt.Errorf("%w: the backup's regions are %q, and the nodes' are %q", placement.ErrInvalid, named, regions)
		}
		return nil
	}
	for _, policy := range p.rules.Table.Policies() {
		if err := policy.Within(regions); err != nil {
			return err
		}
	}
	return p.rules.Nearness.Validate(regions)
}

// checkConfinement refuses to make a cluster whose confined keys would have to go elsewhere. A restore
// does without the zones, since its keys are better served from one than not at all.
func (p *Plan) checkConfinement() error {
	for _, policy := range p.rules.Table.Policies() {
		if policy.Only && p.version < version.Residency.Least() {
			return &version.TooEarlyError{Feature: version.Residency, Active: p.version}
		}
		if err := p.topology.CheckNodes(policy); err != nil {
			return err
		}
		if err := p.topology.CheckZones(policy); err != nil && p.source.Backup == "" {
			return err
		}
	}
	return nil
}

// checkSpelling refuses regions that differ only in case. They would count as separate, so one
// real region could hold the majority of a range.
func checkSpelling(nodes []Node) error {
	for i, n := range nodes {
		for _, other := range nodes[:i] {
			if n.Region != other.Region && strings.EqualFold(n.Region, other.Region) {
				return fmt.Errorf("the regions %q at %s and %q at %s differ only in case: start the misnamed nodes with the right name and an empty directory",
					other.Region, other.Addr, n.Region, n.Addr)
			}
		}
	}
	return nil
}

// Warning names the regions that a restored placement has and no node does. It is empty if
// there are none.
func (p *Plan) Warning() string {
	_, absent := p.namedRegions()
	if len(absent) == 0 {
		return ""
	}
	return fmt.Sprintf("the backup's placement names regions that have no node, %q, which are passed over until they have one: the nodes' regions are %q",
		absent, p.topology.Regions())
}

// namedRegions returns the regions that the placement names, and those of them that have no node.
func (p *Plan) namedRegions() (named, absent []string) {
	named = regionsOf(p.rules.Table.Policies(), p.rules.Nearness)
	return named, slices.DeleteFunc(slices.Clone(named), func(region string) bool { return slices.Contains(p.topology.Regions(), region) })
}

// regionsOf returns them sorted, and each once.
func regionsOf(policies []placement.Policy, nearness placement.Nearness) []string {
	named := map[string]bool{}
	for _, policy := range policies {
		for _, region := range policy.Regions {
			named[region] = true
		}
	}
	for _, trip := range nearness {
		named[trip.A], named[trip.B] = true, true
	}
	return slices.Sorted(maps.Keys(named))
}
