package membership

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// reseeded is the least leap that Reseed is given, and more changes than a list of nodes ever has.
const reseeded = 1 << 20

// idEpoch is from when the IDs of a recovered cluster count seconds. That keeps them short enough to type.
var idEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// nextID returns an ID that no node has had. epoch is that of the liveness range. An override
// such as "node confirm" starts one without rebuilding the list, which may still have lost nodes.
func (v *View) nextID(now time.Time, epoch ranges.RecoveryEpoch) ranges.NodeID {
	if v.Version >= reseeded || epoch != 0 {
		return v.nextIDAfterLoss(now)
	}
	return v.Nodes[len(v.Nodes)-1].ID + 1
}

// nextIDAfterLoss also passes the IDs of a history that no survivor knows of. It shares nothing with
// this one but the time. Half of all IDs are left even after a clock that is decades ahead.
func (v *View) nextIDAfterLoss(now time.Time) ranges.NodeID {
	seconds := min(max(now.Sub(idEpoch)/time.Second, 0), math.MaxInt32)
	return max(v.Nodes[len(v.Nodes)-1].ID+1, ranges.NodeID(seconds))
}

// WithStored returns v with the nodes and rules that do reads, which may be from a stale replica.
func (v *View) WithStored(ctx context.Context, do system.Do) (*View, error) {
	records, err := readRecords(ctx, do, 0)
	if err != nil {
		return nil, err
	}
	rules, err := refreshRules(ctx, do, placement.Rules{})
	if err != nil {
		return nil, err
	}
	return v.Merge((&View{Rules: rules}).withNodes(records)), nil
}

// Merge returns v with whatever is later in other, which must be of the same cluster.
func (v *View) Merge(other *View) *View {
	next := new(*v.withNodes(other.Nodes))
	next.Nodes = slices.Clone(next.Nodes)
	for i, node := range next.Nodes {
		// The view of a copied directory has records without addresses.
		if known, _ := other.Node(node.ID); node.Addr == "" {
			next.Nodes[i].Addr = known.Addr
		}
	}
	if other.Rules.Version > next.Rules.Version {
		next.Rules = other.Rules
	}
	for _, d := range other.System {
		next = next.withSystem(d)
	}
	return next
}

// Enlist returns v with a new node, as Register would have left it. It is for a cluster
// whose liveness range is lost, and lasts only if that is then rebuilt with Reseed.
func (v *View) Enlist(a Applicant, now time.Time) (*View, ranges.NodeID) {
	records := v.seat(Node{ID: v.nextIDAfterLoss(now), Directory: a.Directory, Addr: a.Addr, Region: a.Region}, a.Replaces)
	for i := range records {
		records[i].Version = v.Version + 1 + uint64(i)
	}
	return v.withNodes(records), records[0].ID
}

// Policies returns the keys of the placement policies.
func Policies() keys.Span { return keys.Prefix([]byte(policyPrefix)) }

// RecordsPast returns the keys at which Reseed with that leap, or a greater one, writes nodes' records.
func (v *View) RecordsPast(leap uint64) keys.Span {
	span := keys.Prefix([]byte(recordPrefix))
	span.Start = recordKey(v.Version + leap + 1)
	return span
}

// HasLaterRules reports whether v's rules are later than those in a copy of the placement range.
// A cache is refreshed only now and then, so either can be. stored returns a key's value there, or nil.
func (v *View) HasLaterRules(stored func(key []byte) []byte) bool {
	version, _ := strconv.ParseUint(string(stored([]byte(rulesVersionKey))), 10, 64) // A copy with none has version 0.
	return v.Rules.Version > version
}

// Reseed writes v over system ranges that are being rebuilt from an older copy. Each version
// and counter goes up by leap, past any that the lost copies reached. Otherwise nodes would
// ignore the next changes as old news, and be given range IDs that are already in use.
func (v *View) Reseed(seed system.Seed, lastRange ranges.ID, leap uint64) error {
	next := new(*v)
	next.Nodes, next.Version = nil, v.Version+leap
	for _, node := range v.Nodes {
		if node.Version != 0 {
			next.Version++
			node.Version, node.Joined = next.Version, 0
			next.Nodes = append(next.Nodes, node)
		}
	}
	next.Rules.Version += leap
	return next.Seed(seed, lastRange+ranges.ID(leap))
}
