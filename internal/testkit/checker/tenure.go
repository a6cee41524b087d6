package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Sighting shows that a node served a range at some instant from Sent to Returned.
type Sighting struct {
	Range    ranges.ID
	Sequence uint64
	// A response names its Node, and a poll knows which Host it asked. The other is zero.
	Node ranges.NodeID
	Host int
	// Group is what was served, if that is known.
	Group          Group
	Sent, Returned time.Duration
}

// Stretch bounds a time of serving from within: it had begun by From, and it had
// not ended before Until. So overlapping stretches prove overlapping service,
// however slow the answers were. After a single sighting, From is the later.
type Stretch struct {
	From  time.Duration `json:"from_ns"`
	Until time.Duration `json:"until_ns"`
}

func (s Stretch) widen(seen Sighting) Stretch {
	return Stretch{min(s.From, seen.Returned), max(s.Until, seen.Sent)}
}

func (s Sighting) stretch() Stretch { return Stretch{s.Returned, s.Sent} }

// Tenure is all the sightings of one lease.
type Tenure struct {
	Range    ranges.ID     `json:"range"`
	Sequence uint64        `json:"seq"`
	Node     ranges.NodeID `json:"node,omitempty"`
	Host     int           `json:"host,omitempty"`
	Stretch
	// Shared is whether a second node was seen with this sequence.
	Shared bool `json:"shared,omitempty"`
}

func (t Tenure) String() string {
	if t.Host == 0 {
		return fmt.Sprintf("lease %d of node %d", t.Sequence, t.Node)
	}
	return fmt.Sprintf("lease %d on host %d", t.Sequence, t.Host)
}

type leaseID struct {
	rangeID  ranges.ID
	sequence uint64
}

// Tenures collects sightings, in memory that grows only with lease changes and
// groups. The zero value is empty. It is not safe for concurrent use.
type Tenures struct {
	leases map[leaseID]*Tenure
	// groups has the leases that served each group. Their sequences rise through splits and merges.
	groups map[Group]map[leaseID]Stretch
}

// See records a sighting.
func (ts *Tenures) See(s Sighting) {
	if ts.leases == nil {
		ts.leases, ts.groups = map[leaseID]*Tenure{}, map[Group]map[leaseID]Stretch{}
	}
	t := ts.leases[leaseID{s.Range, s.Sequence}]
	if t == nil {
		t = &Tenure{Range: s.Range, Sequence: s.Sequence, Stretch: s.stretch()}
		ts.leases[leaseID{s.Range, s.Sequence}] = t
	}
	t.Node, t.Host, t.Stretch = cmp.Or(t.Node, s.Node), cmp.Or(t.Host, s.Host), t.widen(s)
	t.Shared = t.Shared || cmp.Or(s.Node, t.Node) != t.Node || cmp.Or(s.Host, t.Host) != t.Host

	if s.Group == "" {
		return
	}
	if ts.groups[s.Group] == nil {
		ts.groups[s.Group] = map[leaseID]Stretch{}
	}
	stretch, ok := ts.groups[s.Group][leaseID{s.Range, s.Sequence}]
	if !ok {
		stretch = s.stretch()
	}
	ts.groups[s.Group][leaseID{s.Range, s.Sequence}] = stretch.widen(s)
}

// All returns the tenures by range and sequence.
func (ts *Tenures) All() []Tenure {
	all := make([]Tenure, 0, len(ts.leases))
	for _, t := range ts.leases {
		all = append(all, *t)
	}
	slices.SortFunc(all, func(a, b Tenure) int {
		return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(a.Sequence, b.Sequence))
	})
	return all
}

// Check counts the lease changes seen, and returns an error for each proof that two
// nodes served the same keys at once, or that a lease served after its successor.
func (ts *Tenures) Check() (changes int, problems []error) {
	var last Tenure // of the range's earlier leases, the one that served latest
	for i, t := range ts.All() {
		if t.Shared {
			problems = append(problems, fmt.Errorf("range %d: another node also served under %v", t.Range, t))
		}
		follows := i > 0 && last.Range == t.Range
		if follows {
			changes++
		}
		if follows && last.Until > t.From {
			problems = append(problems, fmt.Errorf("range %d: %v still served at %v, %v after %v had begun", t.Range, last, last.Until, last.Until-t.From, t))
		}
		if !follows || t.Until > last.Until {
			last = t
		}
	}
	for _, g := range slices.Sorted(maps.Keys(ts.groups)) {
		ids := slices.SortedFunc(maps.Keys(ts.groups[g]), func(a, b leaseID) int {
			return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.rangeID, b.rangeID))
		})
		for i, a := range ids {
			for _, b := range ids[:i] {
				x, y := ts.groups[g][a], ts.groups[g][b]
				if a.rangeID != b.rangeID && y.Until > x.From && (x.Until > y.From || a.sequence > b.sequence) {
					problems = append(problems, fmt.Errorf("group %s: ranges %d and %d both served it at %v", g, b.rangeID, a.rangeID, max(x.From, y.From)))
				}
			}
		}
	}
	return changes, problems
}
