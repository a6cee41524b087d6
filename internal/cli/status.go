package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

type clusterStatus struct {
	// Healthy means that Problems is empty.
	Healthy  bool           `json:"healthy"`
	Problems []string       `json:"problems"`
	Warnings []string       `json:"warnings,omitempty"`
	Regions  []regionStatus `json:"regions"`
	User     rangeCounts    `json:"user_ranges"`
	System   rangeCounts    `json:"system_ranges"`
	Nodes    []nodeRow      `json:"nodes"`
	// Missing has the first spans of keys of which no node that answered has a replica.
	Missing []missingKeys `json:"missing_keys,omitempty"`
	// Waiting is set while some range waits for rebooted nodes to be proved.
	Waiting *waitingRanges `json:"waiting,omitempty"`
	// Lost has the first spans of keys that a recovery or a partial restore has lost.
	Lost []spanRow `json:"lost_keys,omitempty"`
}

type missingKeys struct {
	System bool `json:"system"`
	Start  blob `json:"start"`
	// End is empty for the end of the space.
	End blob `json:"end"`
}

// regionStatus sums up the nodes that answered.
type regionStatus struct {
	Region   string  `json:"region"`
	Nodes    int     `json:"nodes"`
	Answered int     `json:"answered"`
	Replicas uint64  `json:"replicas"`
	Leases   uint64  `json:"leases"`
	Load     float64 `json:"requests_per_second"`
}

type rangeCounts struct {
	Total           uint64 `json:"total"`
	Leased          uint64 `json:"leased"`
	NoLease         uint64 `json:"no_lease"`
	AtHome          uint64 `json:"at_home"`
	Away            uint64 `json:"away"`
	UnderReplicated uint64 `json:"under_replicated"`
	AtRisk          uint64 `json:"at_risk"`
	RegionBound     uint64 `json:"region_bound"`
}

func newRangeCounts(c *api.RangeCounts) rangeCounts {
	return rangeCounts{
		Total: c.GetTotal(), Leased: c.GetLeased(), NoLease: explain.NoLease.Count(c),
		AtHome: c.GetAtHome(), Away: explain.Away.Count(c),
		UnderReplicated: c.GetUnderReplicated(), AtRisk: c.GetAtRisk(), RegionBound: c.GetRegionBound(),
	}
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Sum up the cluster's nodes, ranges and leases",
		Long: `Sum up the cluster's nodes, ranges and leases. It asks the nodes themselves, so
it answers while the system ranges are down. AT RISK counts ranges that one more
failure would leave with no caught-up majority, and those that have none now.

With --check it succeeds only if all is well: every node is up, no key is lost,
every key is in a range with five sound replicas and a lease at home, no node may
have a copy of keys that belong only in other regions, retention is not blocked, and
a cluster in three regions or more could lose any one.`,
		Example: `  leasekeeper status --addr 127.0.0.1:7001
  leasekeeper status --check --json`,
		Args: arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	check := cmd.Flags().Bool("check", false, "exit 3 if anything is amiss")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		resp, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
		if err != nil {
			return err
		}
		status := newClusterStatus(resp)
		if err := printResult(cmd, status, status.print); err != nil || status.Healthy || !*check {
			return err
		}
		return exitError{fmt.Errorf("the cluster has %s", count(len(status.Problems), "problem")), exitNo}
	}
	return cmd
}

func newClusterStatus(resp *api.StatusResponse) clusterStatus {
	s := clusterStatus{
		User: newRangeCounts(resp.GetUser()), System: newRangeCounts(resp.GetSystem()),
		Nodes: newNodeRows(resp), Problems: []string{}, Warnings: disagreements(resp.GetNodes()),
	}
	var silent, notReady, marked int
	for _, node := range s.Nodes {
		if node.Mark == markDecommissioned {
			continue
		}
		i, found := slices.BinarySearchFunc(s.Regions, node.Region, func(r regionStatus, name string) int { return cmp.Compare(r.Region, name) })
		if !found {
			s.Regions = slices.Insert(s.Regions, i, regionStatus{Region: node.Region})
		}
		region := &s.Regions[i]
		region.Nodes++
		if node.Mark != "" {
			marked++
		}
		if node.nodeVitals == nil {
			silent++
			continue
		}
		if node.State == stateNotReady {
			notReady++
		}
		region.Answered++
		region.Replicas += node.Replicas
		region.Leases += node.Leases
		region.Load += node.Load
	}
	if silent > 0 {
		s.problemf("%s did not answer, so what is there is unknown: see 'leasekeeper node list'", count(silent, "node"))
	}
	if notReady > 0 {
		s.problemf("%s not ready: see 'leasekeeper node list'", count(notReady, "node"))
	}
	if marked > 0 {
		s.problemf("%s drained or leaving: see 'leasekeeper node list'", count(marked, "node"))
	}
	s.addWaiting(resp.GetWaiting())
	s.addMissingKeys(resp)
	s.addLostKeys(resp)
	s.addRangeProblems(resp.GetSystem(), "system range", " --system")
	s.addRangeProblems(resp.GetUser(), "user range", "")
	for _, finding := range resp.GetFindings() {
		if finding.GetReason() != admin.LostKeysFinding {
			s.problemf("%s", strings.TrimSpace(describeGroups([]*api.RangeGroup{finding})))
		}
	}
	s.Healthy = len(s.Problems) == 0
	return s
}

func (s *clusterStatus) problemf(format string, args ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, args...))
}

func (s *clusterStatus) addMissingKeys(resp *api.StatusResponse) {
	for _, m := range resp.GetMissing() {
		missing, space := missingKeys{m.GetSpace() == api.Space_SPACE_SYSTEM, m.GetStart(), m.GetEnd()}, "user"
		if missing.System {
			space = "system"
		}
		s.Missing = append(s.Missing, missing)
		s.problemf("no node that answered has a copy of the %s keys %v", space, keys.Span{Start: m.GetStart(), End: m.GetEnd()})
	}
	if more := resp.GetMissingCount() - uint64(len(s.Missing)); more > 0 {
		s.problemf("the same is true of %s of keys", count(more, "more span"))
	}
}

func (s *clusterStatus) addLostKeys(resp *api.StatusResponse) {
	for _, l := range resp.GetLost() {
		span := spanRow{l.GetStart(), l.GetEnd()}
		s.Lost = append(s.Lost, span)
		s.problemf("the keys in %v are lost, and unavailable until 'leasekeeper lost restore' or 'leasekeeper lost release'", span)
	}
	if more := resp.GetLostCount() - uint64(len(s.Lost)); more > 0 {
		s.problemf("the same is true of %s of keys: see 'leasekeeper lost list'", count(more, "more span"))
	}
}

func (s *clusterStatus) addRangeProblems(c *api.RangeCounts, noun, flag string) {
	if c.GetTotal() == 0 {
		s.problemf("no node that answered has a %s", noun)
	}
	for _, p := range explain.Problems {
		if n := p.Count(c); n > 0 {
			s.problemf("%s %s: see 'leasekeeper range list%s --only %s'", count(n, noun), p.Phrase, flag, p.Name)
		}
	}
}

func (s clusterStatus) print(w io.Writer) {
	fmt.Fprintln(w, "REGION\tNODES UP\tREPLICAS\tLEASES\tREQUESTS/S")
	for _, r := range s.Regions {
		if r.Answered == 0 {
			fmt.Fprintf(w, "%s\t0 of %d\t?\t?\t?\n", blob(r.Region), r.Nodes)
			continue
		}
		fmt.Fprintf(w, "%s\t%d of %d\t%d\t%d\t%.0f\n", blob(r.Region), r.Answered, r.Nodes, r.Replicas, r.Leases, r.Load)
	}
	fmt.Fprintln(w, "\nRANGES\tTOTAL\tLEASED\tNO LEASE\tAT HOME\tAWAY\tUNDER-REPLICATED\tAT RISK")
	row := func(name string, c rangeCounts) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", name, c.Total, c.Leased, c.NoLease, c.AtHome, c.Away, c.UnderReplicated, c.AtRisk)
	}
	row("user", s.User)
	row("system", s.System)
	fmt.Fprintln(w)
	if s.Healthy {
		fmt.Fprintln(w, "Every node is up, and every range has a lease at home.")
	}
	for _, problem := range s.Problems {
		fmt.Fprintln(w, problem)
	}
	for _, warning := range s.Warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
}
