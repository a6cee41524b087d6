package bootstrap

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// MaxSplits leaves room above the 1.3 million ranges of a cluster of 1,000 nodes.
const MaxSplits = 2_000_000

// ErrInvalid marks a layout or plan from which no cluster can be made.
var ErrInvalid = errors.New("cannot create the cluster")

// Layout is what an operator asks of init. Its zero value is one user range.
type Layout struct {
	// Splits each start a user range. They may be in any order.
	Splits   [][]byte
	Policies []placement.Policy
	Nearness placement.Nearness
	Source   Source
	// Version is the cluster's first version. Zero is the latest.
	Version version.Cluster
}

// Source is the backup that a cluster is to hold. It is zero for an empty cluster.
type Source struct {
	Backup string
	// Cluster is the one that was backed up.
	Cluster string `json:",omitzero"`
	// Revision is where the logs begin, so that every write has a higher one.
	Revision int64
	// Planned is the PlanTime.
	Planned clock.Wall `json:",omitzero"`
	// Began is the RestoreTime. A backup has no request IDs, so the ranges refuse earlier ones,
	// whose writes it may hold.
	Began clock.Wall `json:",omitzero"`
	// Term is where the user ranges' terms and lease sequences begin. They leap as in a recovery,
	// which tells clients that two ranges may be from different moments: a backup can have gaps, or
	// hold what a recovery left. It is zero in the plan of an earlier version, whose nodes began at 1.
	Term uint64 `json:",omitzero"`
}

// PlanTime is the median of the backup's instant, the command's clock and the planning node's.
// Whichever one of them is wrong, it lies between the backup and the present.
func PlanTime(source *api.RestoreSource, now clock.Wall) clock.Wall {
	began := cmp.Or(clock.Wall(source.GetBeganUnixNanos()), now)
	times := []clock.Wall{cmp.Or(clock.Wall(source.GetTakenUnixNanos()), began), began, now}
	slices.Sort(times)
	return times[1]
}

// RestoreTime is the PlanTime, or later if the backup holds writes whose IDs were dated further ahead. A date that no
// range would have accepted by now is from a wrong clock, and would hold up honest IDs for as long.
func RestoreTime(source *api.RestoreSource, now clock.Wall) clock.Wall {
	planned := PlanTime(source, now)
	if ids := clock.Wall(source.GetIdsBeforeUnixNanos()); ids <= planned.Add(2*batch.IDLifetime) {
		return max(planned, ids)
	}
	return planned
}

// maxRevision leaves a log more room than it can use.
const maxRevision = 1 << 62

func (s Source) check() error {
	if s != (Source{}) && (s.Backup == "" || s.Revision < 1 || s.Revision > maxRevision) {
		return fmt.Errorf("a restore needs a backup's ID and a revision from 1 to %d, not %q and %d", maxRevision, s.Backup, s.Revision)
	}
	return nil
}

// LayoutFromProto shares req's keys.
func LayoutFromProto(req *api.InitRequest) Layout {
	l := Layout{Splits: req.GetSplitKeys(), Source: Source{Backup: req.GetRestore().GetBackupId(), Cluster: req.GetRestore().GetClusterId(), Revision: req.GetRestore().GetRevision()}}
	for _, p := range req.GetPolicies() {
		l.Policies = append(l.Policies, placement.Policy{Prefix: p.GetPrefix(), Regions: p.GetRegions(), Only: p.GetOnly()})
	}
	for _, trip := range req.GetRoundTrips() {
		l.Nearness = append(l.Nearness, placement.RoundTrip{A: trip.GetA(), B: trip.GetB(), Time: time.Duration(trip.GetNanos())})
	}
	return l
}

// Proto is the inverse of LayoutFromProto.
func (l Layout) Proto() *api.InitRequest {
	req := &api.InitRequest{SplitKeys: l.Splits}
	if l.Source != (Source{}) {
		req.Restore = &api.RestoreSource{BackupId: l.Source.Backup, ClusterId: l.Source.Cluster, Revision: l.Source.Revision}
	}
	for _, p := range l.Policies {
		req.Policies = append(req.Policies, &api.PlacementPolicy{Prefix: p.Prefix, Regions: p.Regions, Only: p.Only})
	}
	for _, trip := range l.Nearness {
		req.RoundTrips = append(req.RoundTrips, &api.RegionRoundTrip{A: trip.A, B: trip.B, Nanos: int64(trip.Time)})
	}
	return req
}

// Check returns what NewPlan would refuse of l on any nodes.
func (l Layout) Check() error {
	_, _, err := l.arrange()
	return err
}

// arrange returns l's policies, and in order the splits that it and they need.
func (l Layout) arrange() (*placement.Table, [][]byte, error) {
	table, err := placement.NewTable(l.Policies)
	splits := slices.SortedFunc(slices.Values(l.Splits), bytes.Compare)
	if err := cmp.Or(l.Source.check(), err, checkSplits(splits)); err != nil {
		return nil, nil, err
	}
	if l.Source.Backup != "" {
		if err := l.Nearness.Validate(regionsOf(nil, l.Nearness)); err != nil {
			return nil, nil, err
		}
	}
	splits = withBoundaries(splits, table)
	return table, splits, checkSplits(splits)
}

func checkSplit(key []byte) error {
	switch group := keys.Group(key); {
	case len(key) == 0:
		return errors.New("a split key is empty: the first range starts there without one")
	case len(key) > directory.MaxBoundary:
		return fmt.Errorf("split key %.40q… has %d bytes, and the limit is %d", key, len(key), directory.MaxBoundary)
	case len(group) != len(key):
		return fmt.Errorf("split key %q is inside key group %q, which stays in one range: split at the group", key, group)
	}
	return nil
}

// checkSplits checks keys that are in order.
func checkSplits(splits [][]byte) error {
	if len(splits) > MaxSplits {
		return fmt.Errorf("%d split keys are over the limit of %d", len(splits), MaxSplits)
	}
	size := 0
	for i, key := range splits {
		if size += len(key); size > maxPlanBytes {
			return fmt.Errorf("the split keys add up to more than %d MB", maxPlanBytes>>20)
		}
		if err := checkSplit(key); err != nil {
			return err
		}
		if i > 0 && bytes.Compare(splits[i-1], key) >= 0 {
			return fmt.Errorf("split key %q is given twice", key)
		}
	}
	return nil
}

// withBoundaries returns the sorted splits, and those that the policies need too.
func withBoundaries(splits [][]byte, table *placement.Table) [][]byte {
	all := make([][]byte, 0, len(splits))
	var start []byte
	for _, end := range append(slices.Clip(splits), nil) {
		for {
			if start = table.Boundary(keys.Span{Start: start, End: end}); start == nil {
				break
			}
			all = append(all, start)
		}
		start = end
		if end != nil {
			all = append(all, end)
		}
	}
	return all
}
