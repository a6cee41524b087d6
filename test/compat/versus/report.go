package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

var heading = fmt.Sprintf("%-7s %-19s %7s %6s %8s %11s %8s %8s %7s",
	"profile", "contender", "req/s", "cores", "req/core", "balance p99", "list p99", "post p99", "lag p99")

func row(c contender, r workload.Report) string {
	return fmt.Sprintf("%-7s %-19s %7.0f %6.2f %8.0f %11.1f %8.1f %8.1f %7.1f",
		r.Profile, c.name, r.Rate, r.ServerCores, r.RequestsPerServerCore, r.Balance.P99, r.List.P99, r.Post.P99, r.SendLag.P99)
}

func verdict(r workload.Report) string {
	switch {
	case r.Err() != nil:
		return fmt.Sprintf(" failed at %.0f a second: %.200q", r.TargetRate, r.Err())
	case !keepingUp.clearedBy(r):
		return fmt.Sprintf(" behind at %.0f a second", r.TargetRate)
	case !budgets.clearedBy(r):
		return " over budget"
	}
	return " ok"
}

// summarize gives each contender's median round and its range, by requests per core,
// and compares it with the first contender's. A round that never cleared b counts as 0.
func summarize(racing []contender, profile workload.Profile, b bar, rounds [][]search) string {
	var out strings.Builder
	var baseline float64
	for i, c := range racing {
		var bests []workload.Report
		for _, round := range rounds {
			bests = append(bests, round[i].best(b))
		}
		slices.SortFunc(bests, func(a, b workload.Report) int { return cmp.Compare(a.RequestsPerServerCore, b.RequestsPerServerCore) })
		median := bests[(len(bests)-1)/2]
		if median.TargetRate == 0 {
			fmt.Fprintf(&out, "%-7s %-19s at no rate tried\n", profile.Name, c.name)
			continue
		}
		if i == 0 {
			baseline = median.RequestsPerServerCore
		}
		out.WriteString(row(c, median))
		if baseline > 0 {
			fmt.Fprintf(&out, "  %.2fx", median.RequestsPerServerCore/baseline)
		}
		if len(bests) > 1 {
			fmt.Fprintf(&out, "  (%.0f to %.0f)", bests[0].RequestsPerServerCore, bests[len(bests)-1].RequestsPerServerCore)
		}
		out.WriteByte('\n')
	}
	return out.String()
}
