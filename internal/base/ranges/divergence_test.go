package ranges

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// replace moves each of the nodes' replicas in turn to the node that is given after it.
func replace(t *testing.T, d *Descriptor, nodes ...NodeID) *Descriptor {
	t.Helper()
	for ; len(nodes) > 0; nodes = nodes[2:] {
		for _, step := range []Step{{Kind: AddLearner, Node: nodes[1]}, {Kind: EnterJoint, Node: nodes[1], Outgoing: nodes[0]}, {Kind: LeaveJoint}} {
			var err error
			if d, err = d.After(step); err != nil {
				t.Fatal(err)
			}
		}
	}
	return d
}

func TestTwoHistoriesAreToldApart(t *testing.T) {
	origin := describe("VVV")
	left, right, _ := replace(t, origin, 1, 4, 4, 6).Split([]byte("g"), 8)
	for name, tc := range map[string]struct {
		one, other *Descriptor
		diverged   bool
	}{
		"equal generations":              {replace(t, origin, 2, 5, 1, 7), replace(t, origin, 2, 5, 3, 7), true},
		"one ID on two nodes":            {replace(t, origin, 1, 5, 2, 6), replace(t, origin, 1, 4), true},
		"a removed replica is a member":  {replace(t, origin, 1, 4, 2, 6), replace(t, origin, 3, 4), true},
		"the other's left half":          {replace(t, origin, 2, 5), left, true},
		"the other's right half":         {replace(t, origin, 2, 5), right, true},
		"every ID has been replaced too": {replace(t, origin, 1, 5, 2, 6, 3, 7, 5, 8), replace(t, origin, 3, 4), false},
	} {
		if Diverged(tc.one, tc.other) != tc.diverged || Diverged(tc.other, tc.one) != tc.diverged {
			t.Errorf("%s: Diverged is not %t both ways", name, tc.diverged)
		}
		if !Apart(tc.one, tc.other) || !Apart(tc.other, tc.one) {
			t.Errorf("%s: %v and %v could both be served", name, tc.one, tc.other)
		}
	}
}

func TestNoTwoDescriptorsOfOneHistoryHaveDiverged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := []*Descriptor{describe("VVV")}
		all := []*Descriptor{now[0]}
		node := rapid.Custom(func(t *rapid.T) NodeID { return NodeID(rapid.IntRange(0, 5).Draw(t, "node")) })
		for range 300 {
			i := rapid.IntRange(0, len(now)-1).Draw(t, "range")
			var next, right *Descriptor
			var err error
			if kind := rapid.IntRange(0, int(LeaveJoint)).Draw(t, "kind"); kind == 0 {
				next, right, err = now[i].Split(fmt.Appendf(nil, "%c", rapid.IntRange('c', 'e').Draw(t, "key")), ID(100+len(all)))
			} else {
				next, err = now[i].After(Step{Kind: StepKind(kind), Node: node.Draw(t, "incoming"), Outgoing: node.Draw(t, "outgoing")})
			}
			if err != nil {
				continue
			}
			if now[i], all = next, append(all, next); right != nil {
				now, all = append(now, right), append(all, right)
			}
		}
		for _, a := range all {
			for _, b := range all {
				if Diverged(a, b) {
					t.Fatalf("%v and %v", a, b)
				}
			}
		}
		for _, a := range now {
			for _, b := range now {
				if Apart(a, b) {
					t.Fatalf("%v and %v are both current", a, b)
				}
			}
		}
	})
}
