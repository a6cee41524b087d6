package ranges

import (
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

var roles = map[rune]api.Role{'V': api.Role_ROLE_VOTER, 'L': api.Role_ROLE_LEARNER, 'I': api.Role_ROLE_INCOMING, 'O': api.Role_ROLE_OUTGOING}

// describe has one letter for each node from 1 on: its replica's role, or a dash.
func describe(members string) *Descriptor {
	d := &Descriptor{ID: 7, Span: keys.Span{Start: []byte("b"), End: []byte("m")}, Generation: 4, NextReplica: ReplicaID(len(members) + 1)}
	for i, letter := range members {
		if letter != '-' {
			d.Replicas = append(d.Replicas, Replica{ID: ReplicaID(i + 1), Node: NodeID(i + 1), Region: "east", Role: roles[letter]})
		}
	}
	return d
}

func TestMajority(t *testing.T) {
	for _, c := range []struct {
		name, members, counted string
		want                   bool
	}{
		{"three of five", "VVVVV", "123", true},
		{"two of five", "VVVVV", "12", false},
		{"half", "VVVV", "12", false},
		{"a sole voter", "VL", "1", true},
		{"a learner does not help", "VVVL", "14", false},
		{"both halves", "VVOI", "134", true},
		{"the voters that stay are enough", "VVOI", "12", true},
		{"the old half alone", "VVOI", "13", false},
		{"the new half alone", "VVOI", "14", false},
	} {
		got := describe(c.members).Majority(func(r Replica) bool { return strings.ContainsRune(c.counted, '0'+rune(r.ID)) })
		if got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestRemoved(t *testing.T) {
	for _, c := range []struct {
		name string
		id   ReplicaID
		want bool
	}{
		{"a member", 1, false},
		{"has left", 3, true},
		{"may have been added since", 4, false},
	} {
		if got := describe("VV-").Removed(c.id); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestAfter(t *testing.T) {
	for _, c := range []struct {
		name, before string
		step         Step
		after        string // empty if refused
	}{
		{"add a learner", "VVV", Step{Kind: AddLearner, Node: 4, Region: "east"}, "VVVL"},
		{"add a second replica to a node", "VVV", Step{Kind: AddLearner, Node: 3}, ""},
		{"add no node", "VVV", Step{Kind: AddLearner}, ""},
		{"remove a learner", "VVVL", Step{Kind: RemoveLearner, Node: 4}, "VVV-"},
		{"remove a voter in one step", "VVV", Step{Kind: RemoveLearner, Node: 3}, ""},
		{"remove a stranger", "VVV", Step{Kind: RemoveLearner, Node: 4}, ""},
		{"swap", "VVVL", Step{Kind: EnterJoint, Node: 4, Outgoing: 3}, "VVOI"},
		{"grow", "VVVL", Step{Kind: EnterJoint, Node: 4}, "VVVI"},
		{"shrink", "VV", Step{Kind: EnterJoint, Outgoing: 2}, "VO"},
		{"shrink to nothing", "VL", Step{Kind: EnterJoint, Outgoing: 1}, ""},
		{"change nobody", "VVV", Step{Kind: EnterJoint}, ""},
		{"promote a voter", "VVV", Step{Kind: EnterJoint, Node: 3}, ""},
		{"retire a learner", "VVVL", Step{Kind: EnterJoint, Node: 4, Outgoing: 4}, ""},
		{"leave", "VVOIL", Step{Kind: LeaveJoint}, "VV-VL"},
		{"leave when not joint", "VVV", Step{Kind: LeaveJoint}, ""},
		{"enter twice", "VVOIL", Step{Kind: EnterJoint, Node: 5}, ""},
		{"add while joint", "VVOI", Step{Kind: AddLearner, Node: 5}, ""},
		{"an unknown step", "VVV", Step{Kind: LeaveJoint + 1}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := describe(c.before)
			got, err := d.After(c.step)
			var want *Descriptor
			if c.after != "" {
				want = describe(c.after)
				want.Generation++
			}
			if diff := cmp.Diff(want, got); diff != "" || errors.Is(err, ErrBadChange) != (want == nil) {
				t.Errorf("error %v (-want +got):\n%s", err, diff)
			}
			if diff := cmp.Diff(describe(c.before), d); diff != "" {
				t.Errorf("the old descriptor changed:\n%s", diff)
			}
		})
	}
}

func TestStepsKeepMajoritiesOverlappingAndNeverReuseAnID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := describe(strings.Repeat("V", rapid.IntRange(1, 5).Draw(t, "voters")))
		first, node := d, func(label string) NodeID { return NodeID(rapid.IntRange(0, 6).Draw(t, label)) }
		for range 60 {
			next, err := d.After(Step{Kind: StepKind(rapid.IntRange(1, 4).Draw(t, "kind")), Node: node("node"), Outgoing: node("outgoing")})
			if err != nil {
				continue
			}
			for side := range 1 << 7 {
				if d.Majority(func(r Replica) bool { return side>>r.Node&1 == 1 }) && next.Majority(func(r Replica) bool { return side>>r.Node&1 == 0 }) {
					t.Fatalf("%v and %v have majorities that share no node", d.Replicas, next.Replicas)
				}
			}
			for id := range next.NextReplica {
				if (first.Removed(id) || d.Removed(id)) && !next.Removed(id) {
					t.Fatalf("replica %d is back in %v", id, next.Replicas)
				}
			}
			d = next
		}
	})
}

func TestSplit(t *testing.T) {
	for _, c := range []struct {
		name, members, key string
		ok                 bool
	}{
		{"at a group", "VVV", "c{1}", true},
		{"inside a group", "VVV", "c{1}/", false},
		{"at the start", "VVV", "b", false},
		{"just after the start", "VVV", "b\x00", true},
		{"at the end", "VVV", "m", false},
		{"below the range", "VVV", "a", false},
		{"with a learner", "VVVL", "c", true},
		{"while joint", "VVOI", "c", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			key := []byte(c.key)
			left, right, err := describe(c.members).Split(key, 8)
			if !c.ok {
				if !errors.Is(err, ErrBadChange) {
					t.Fatalf("got error %v", err)
				}
				return
			}
			clear(key) // It may be part of a frame.
			wantLeft, wantRight := describe(c.members), describe(c.members)
			wantLeft.Generation, wantLeft.Span.End = 5, []byte(c.key)
			wantRight.ID, wantRight.Generation, wantRight.Span.Start = 8, 5, []byte(c.key)
			if diff := cmp.Diff([]*Descriptor{wantLeft, wantRight}, []*Descriptor{left, right}); diff != "" {
				t.Errorf("error %v (-want +got):\n%s", err, diff)
			}
		})
	}
}

func TestFromProtoCopiesEverything(t *testing.T) {
	sent, want := describe("V-OIL"), describe("V-OIL")
	sent.Space, want.Space = api.Space_SPACE_SYSTEM, api.Space_SPACE_SYSTEM
	p := sent.Proto()
	got := FromProto(p)
	clear(p.Start)
	clear(p.End)
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("(-want +got):\n%s", diff)
	}
}
