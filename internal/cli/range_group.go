package cli

import (
	"fmt"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// rangeGroup counts the ranges that hold something up for one reason.
type rangeGroup struct {
	Reason   string   `json:"reason"`
	Count    uint64   `json:"count"`
	Examples []uint64 `json:"examples"`
}

func newRangeGroups(groups []*api.RangeGroup) []rangeGroup {
	all := []rangeGroup{}
	for _, g := range groups {
		all = append(all, rangeGroup{g.GetReason(), g.GetCount(), g.GetExamples()})
	}
	return all
}

// describeGroups gives each group an indented line, to follow a heading.
func describeGroups(groups []*api.RangeGroup) string {
	var text strings.Builder
	for _, g := range groups {
		if g.GetCount() == 0 {
			text.WriteString("\n  " + g.GetReason())
			continue
		}
		examples := join(g.GetExamples(), ", ", func(id uint64) string { return strconv.FormatUint(id, 10) })
		if g.GetCount() > uint64(len(g.GetExamples())) {
			examples += ", ..."
		}
		fmt.Fprintf(&text, "\n  %s (%s): %s", count(g.GetCount(), "range"), examples, g.GetReason())
	}
	return safeLines(text.String())
}
