package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// disagreements describes the settings that should be the same on all nodes, and are not. They
// do not fail a check, since a rolling restart that changes one must be able to pass through them.
func disagreements(nodes []*api.NodeSummary) (found []string) {
	spellings, sizes := map[string][]string{}, map[int64][]uint32{}
	for _, n := range nodes {
		if n.GetMark() == api.NodeMark_NODE_MARK_DECOMMISSIONED {
			continue
		}
		region := n.GetNode().GetRegion()
		if folded := strings.ToLower(region); !slices.Contains(spellings[folded], region) {
			spellings[folded] = append(spellings[folded], region)
		}
		if size := n.GetVitals().GetRangeBytes(); size != 0 {
			sizes[size] = append(sizes[size], n.GetNode().GetId())
		}
	}
	for _, folded := range slices.Sorted(maps.Keys(spellings)) {
		if names := spellings[folded]; len(names) > 1 {
			found = append(found, fmt.Sprintf("the regions %q differ only in case, and count as separate: decommission the nodes that are misnamed", names))
		}
	}
	if len(sizes) > 1 {
		var each []string
		for _, size := range slices.Sorted(maps.Keys(sizes)) {
			each = append(each, fmt.Sprintf("%v on nodes %v", new(byteSize(size)), sizes[size]))
		}
		found = append(found, "--range-size is "+strings.Join(each, ", and ")+": a range splits at its holder's, and never joins again")
	}
	return found
}
