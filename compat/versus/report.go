package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/workload"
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
	case !kept(r):
		return " over budget"
	}
	return " ok"
}

// summarize gives each contender's median round, by requests per core.
func summarize(profile workload.Profile, rounds [][]search) string {
	var b strings.Builder
	var baseline float64
	for i, c := range contenders {
		var bests []workload.Report
		for _, round := range rounds {
			bests = append(bests, round[i].best)
		}
		slices.SortFunc(bests, func(a, b workload.Report) int { return cmp.Compare(a.RequestsPerServerCore, b.RequestsPerServerCore) })
		median := bests[(len(bests)-1)/2]
		if i == 0 {
			baseline = median.RequestsPerServerCore
		}
		switch {
		case median.TargetRate == 0:
			fmt.Fprintf(&b, "%-7s %-19s no rate tried kept the budgets\n", profile.Name, c.name)
		case baseline == 0:
			fmt.Fprintln(&b, row(c, median))
		default:
			fmt.Fprintf(&b, "%s  %.2fx\n", row(c, median), median.RequestsPerServerCore/baseline)
		}
	}
	return b.String()
}
