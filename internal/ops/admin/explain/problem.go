package explain

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// Problem is one thing that can be wrong with a range.
type Problem struct {
	// Name is as in listings and filters, and Phrase follows "3 ranges".
	Name, Phrase string
	Filter       api.RangeFilter
	// Count returns how many ranges have it.
	Count func(*api.RangeCounts) uint64
	shows func(*api.ReplicaView) bool
}

// The problems that a range can have.
var (
	NoLease = Problem{
		Name: "no-lease", Phrase: "with no lease", Filter: api.RangeFilter_RANGE_FILTER_NO_LEASE,
		Count: func(c *api.RangeCounts) uint64 { return c.GetTotal() - c.GetLeased() },
		shows: func(v *api.ReplicaView) bool { return !v.GetServing() },
	}
	AtRisk = Problem{
		Name: "at-risk", Phrase: "with no replica to spare", Filter: api.RangeFilter_RANGE_FILTER_AT_RISK,
		Count: (*api.RangeCounts).GetAtRisk, shows: (*api.ReplicaView).GetAtRisk,
	}
	UnderReplicated = Problem{
		Name: "under-replicated", Phrase: "under-replicated", Filter: api.RangeFilter_RANGE_FILTER_UNDER_REPLICATED,
		Count: (*api.RangeCounts).GetUnderReplicated, shows: (*api.ReplicaView).GetUnderReplicated,
	}
	RegionBound = Problem{
		Name: "region-bound", Phrase: "that would not survive a lost region", Filter: api.RangeFilter_RANGE_FILTER_REGION_BOUND,
		Count: (*api.RangeCounts).GetRegionBound, shows: (*api.ReplicaView).GetRegionBound,
	}
	Away = Problem{
		Name: "away", Phrase: "served away from home", Filter: api.RangeFilter_RANGE_FILTER_AWAY,
		Count: func(c *api.RangeCounts) uint64 { return c.GetLeased() - c.GetAtHome() },
		shows: func(v *api.ReplicaView) bool { return v.GetServing() && !v.GetAtHome() },
	}

	// Problems has them all, the worst first.
	Problems = []Problem{NoLease, AtRisk, UnderReplicated, RegionBound, Away}
)

// ProblemNamed returns the problem with the given name.
func ProblemNamed(name string) (Problem, bool) {
	if i := slices.IndexFunc(Problems, func(p Problem) bool { return p.Name == name }); i >= 0 {
		return Problems[i], true
	}
	return Problem{}, false
}

// ProblemNames returns every problem's name, sorted.
func ProblemNames() []string { return names(func(Problem) bool { return true }) }

// ProblemsOf names what is wrong with a range, by its best informed replica's view.
func ProblemsOf(v *api.ReplicaView) []string {
	return names(func(p Problem) bool { return p.shows(v) })
}

func names(keep func(Problem) bool) []string {
	kept := []string{} // JSON shows a list even if it is empty.
	for _, p := range Problems {
		if keep(p) {
			kept = append(kept, p.Name)
		}
	}
	slices.Sort(kept)
	return kept
}
