package admin

import (
	"fmt"
	"strings"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// breach names a replica of the range that is outside its regions, or returns nothing.
func (j judge) breach(desc *ranges.Descriptor) string {
	only := j.view.Rules.Table.Confinement(desc)
	for _, member := range desc.Replicas {
		if !only.Admits(member.Region) {
			return fmt.Sprintf("node %d in %s has a replica of keys that may not be there", member.Node, member.Region)
		}
	}
	return ""
}

// awaitedNodes says that a confined range has too few nodes to choose from, or returns nothing.
func (j judge) awaitedNodes(desc *ranges.Descriptor) string {
	only := j.view.Rules.Table.Confinement(desc)
	if len(only) == 0 {
		return ""
	}
	if topology, err := j.topology(); err != nil || topology.CheckNodes(placement.Policy{Regions: only, Only: true}) == nil {
		return ""
	}
	return fmt.Sprintf("blocked: the keys may be only in %s, where fewer than %d nodes are staying: add one", strings.Join(only, ","), placement.Replicas)
}

// vitalZone says which zone a confined range could not do without, or returns nothing.
func (j judge) vitalZone(desc *ranges.Descriptor) string {
	if j.view.Rules.Table.Confinement(desc) == nil {
		return ""
	}
	if topology, err := j.topology(); err == nil && topology.VitalZone(desc) != "" {
		return fmt.Sprintf("the loss of %s would leave no majority: if that lasts, add nodes in other zones", topology.VitalZone(desc))
	}
	return ""
}

func nothingOutside() (*keys.Set, string) { return nil, "" }

// remains names the keys under the survey's prefix that the node may have, and must not. The view is from before the call.
func (l *Local) remains(req *api.SurveyRequest, view *membership.View) []*api.RangeGroup {
	if view.Rules.Version < req.GetRulesVersion() {
		return []*api.RangeGroup{{Reason: "some nodes have not yet heard of the policy"}}
	}
	outside, doing := l.Outside()
	spans := outside.Within(keys.Prefix(req.GetPrefix())).Spans()
	if len(spans) == 0 {
		return nil
	}
	named := spans[0].String()
	if len(spans) > 1 {
		named += fmt.Sprintf(" and %d more spans", len(spans)-1)
	}
	self, _ := view.Node(l.node)
	return []*api.RangeGroup{{Reason: fmt.Sprintf("node %d in %s may have a copy of the keys in %s, which belong only in other regions: %s", l.node, self.Region, named, doing)}}
}

// silentOutsiders names the nodes that may not have some of the keys under prefix, and have not said that they lack them.
// One that is leaving may have been turned off for good, and its disk is then the operator's to erase.
func silentOutsiders(c *census, table *placement.Table, prefix []byte) (found []*api.RangeGroup) {
	for _, a := range c.answers {
		if a.report == nil && a.node.Staying() && len(table.Barred(a.node.Region).Overlapping(keys.Prefix(prefix))) > 0 {
			found = append(found, &api.RangeGroup{Reason: fmt.Sprintf("node %d in %s may have a copy of the keys, and does not answer", a.node.ID, a.node.Region)})
		}
	}
	return found
}
