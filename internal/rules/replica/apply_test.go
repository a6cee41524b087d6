package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

var (
	held  = lease.Lease{Holder: lease.Holder{Replica: 1, Process: 10}, Term: 5, Sequence: 3, Period: lease.Period{Expires: 1000, Length: 8 * time.Second}}
	later = lease.Period{Expires: 2000, Length: 8 * time.Second}
	rival = lease.Holder{Replica: 2, Process: 20}
	learn = ranges.Step{Kind: ranges.AddLearner, Node: 4, Region: "west"}
)

func present() State {
	desc := &ranges.Descriptor{
		ID: 7, Span: keys.Span{Start: []byte("b"), End: []byte("m")}, Generation: 4, NextReplica: 4,
		Replicas: []ranges.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}, {ID: 3, Node: 3}},
	}
	return State{Desc: desc, Applied: Position{Index: 20, Term: 5}, Lease: held, Mark: 100}
}

func next(s *State, term uint64, c Command) Outcome {
	return s.Apply(Position{Index: s.Applied.Index + 1, Term: term}, &c)
}

func TestApply(t *testing.T) {
	unchanged, extended := func(*State) {}, func(s *State) { s.Lease.Period = later }
	for _, c := range []struct {
		name    string
		term    uint64
		command Command
		want    Outcome
		change  func(*State)
	}{
		{"a new leader's empty entry", 6, Command{}, Outcome{}, unchanged},
		{"a write", 5, Command{Kind: Write, Sequence: 3, Revision: 9, Growth: 40}, Outcome{},
			func(s *State) { s.Head, s.Revision, s.Size = s.Applied, 9, 40 }},
		{"a write over one that did not apply", 5, Command{Kind: Write, Sequence: 3, Over: Position{20, 5}, Revision: 9}, Outcome{Refused: ErrOutOfOrder}, unchanged},
		{"a split over one that did not apply", 5, Command{Kind: Split, Sequence: 3, Over: Position{20, 5}, Data: []byte("c"), Right: 8}, Outcome{Refused: ErrOutOfOrder}, unchanged},
		{"a write that extends", 5, Command{Kind: Write, Sequence: 3, Period: later}, Outcome{Prolonged: true},
			func(s *State) { s.Head, s.Lease.Period = s.Applied, later }},
		{"a renewal raises the mark", 5, Command{Kind: Renew, Sequence: 3, Period: later, Mark: 101}, Outcome{Prolonged: true},
			func(s *State) { s.Lease.Period, s.Mark = later, 101 }},
		{"the mark never falls", 5, Command{Kind: Renew, Sequence: 3, Period: later, Mark: 99}, Outcome{Prolonged: true}, extended},
		{"a release", 5, Command{Kind: Release, Sequence: 3, Target: 2}, Outcome{},
			func(s *State) { s.Lease.Released, s.Lease.Target = true, 2 }},
		{"an acquisition takes its entry's term", 6, Command{Kind: Acquire, Seen: held, Holder: rival, Period: later, Mark: 101}, Outcome{Prolonged: true},
			func(s *State) {
				s.Lease, s.Mark = lease.Lease{Holder: rival, Term: 6, Sequence: 4, Period: later}, 101
			}},
		{"an acquisition of another lease", 6, Command{Kind: Acquire, Holder: rival, Period: later, Mark: 101}, Outcome{Refused: ErrLeaseChanged}, unchanged},
		{"a split outside the range", 5, Command{Kind: Split, Sequence: 3, Data: []byte("x"), Right: 8}, Outcome{Refused: ranges.ErrBadChange}, unchanged},
		{"a refused split still extends", 5, Command{Kind: Split, Sequence: 3, Period: later, Data: []byte("x"), Right: 8},
			Outcome{Refused: ranges.ErrBadChange, Prolonged: true}, extended},
		{"a membership step", 5, Command{Kind: Reconfigure, Sequence: 3, Generation: 4, Step: learn}, Outcome{}, func(s *State) {
			s.Desc.Generation, s.Desc.NextReplica = 5, 5
			s.Desc.Replicas = append(s.Desc.Replicas, ranges.Replica{ID: 4, Node: 4, Region: "west", Role: api.Role_ROLE_LEARNER})
		}},
		{"a step planned for an older generation", 5, Command{Kind: Reconfigure, Sequence: 3, Generation: 3, Step: learn}, Outcome{Refused: ranges.ErrBadChange}, unchanged},
		{"a step that does not fit", 5, Command{Kind: Reconfigure, Sequence: 3, Generation: 4, Step: ranges.Step{Kind: ranges.LeaveJoint}},
			Outcome{Refused: ranges.ErrBadChange}, unchanged},
	} {
		t.Run(c.name, func(t *testing.T) {
			got, want := present(), present()
			want.Applied = Position{Index: 21, Term: c.term}
			c.change(&want)
			if out := next(&got, c.term, c.command); !errors.Is(out.Refused, c.want.Refused) || out.Prolonged != c.want.Prolonged || out.Right != nil {
				t.Errorf("the outcome is %+v", out)
			}
			if diff := cmp.Diff(want, got); diff != "" {
				t.Errorf("(-want +got):\n%s", diff)
			}
		})
	}
}

// Only the leader proposes, and only while it holds the lease, so the store never
// logs such a command and no simulation can show this rule at work.
func TestCommandOutsideItsLeaseDoesNothing(t *testing.T) {
	for _, c := range []struct {
		name     string
		lease    lease.Lease
		sequence lease.Sequence
		term     uint64
	}{
		{"an earlier lease", held, 2, 5},
		{"a later term", held, 3, 6},
		{"a released lease", held.Release(2), 3, 5},
	} {
		for _, kind := range []Kind{Renew, Release, Write, Split, Reconfigure} {
			got, want := present(), present()
			got.Lease, want.Lease, want.Applied = c.lease, c.lease, Position{Index: 21, Term: c.term}
			out := next(&got, c.term, Command{Kind: kind, Sequence: c.sequence, Period: later, Mark: 101, Target: 3, Data: []byte("c"), Right: 8, Generation: 4, Step: learn})
			if diff := cmp.Diff(want, got); diff != "" || out != (Outcome{Refused: ErrLeaseChanged}) {
				t.Errorf("%s, kind %d: the outcome is %+v (-want +got):\n%s", c.name, kind, out, diff)
			}
		}
	}
}

func TestRightHalfGoesOnFromItsParentWithNoLease(t *testing.T) {
	left := present()
	right := next(&left, 5, Command{Kind: Split, Sequence: 3, Data: []byte("c"), Right: 8}).Right
	if left.Lease != held || string(left.Desc.Span.End) != "c" {
		t.Errorf("the left half has %v and %+v", left.Desc.Span, left.Lease)
	}
	_, desc, _ := present().Desc.Split([]byte("c"), 8)
	if diff := cmp.Diff(&State{Desc: desc, Applied: Position{Index: 21, Term: 5}, Head: Position{Index: 21, Term: 5}, Born: Position{Index: 21, Term: 5}, Lease: held.Release(1), Mark: 100}, right); diff != "" {
		t.Errorf("the right half (-want +got):\n%s", diff)
	}
}

func TestSizeIsCorrectedOnceAfterASplit(t *testing.T) {
	s := present()
	s.Size = 1000
	if right := next(&s, 5, Command{Kind: Split, Sequence: 3, Data: []byte("c"), Right: 8}).Right; !s.Unmeasured || !right.Unmeasured {
		t.Fatalf("the halves are %+v and %+v", s, right)
	}
	// The left half is found to have 100 bytes, and gains 7 before the correction applies.
	resize := Command{Kind: Resize, Sequence: 3, Data: []byte("c"), Growth: 100 - s.Size}
	next(&s, 5, Command{Kind: Write, Sequence: 3, Over: s.Head, Growth: 7})
	if out := next(&s, 5, Command{Kind: Resize, Sequence: 3, Data: []byte("m"), Growth: 1}); !errors.Is(out.Refused, ranges.ErrBadChange) {
		t.Errorf("a measurement from before the split: got %v", out.Refused)
	}
	for _, want := range []error{nil, ranges.ErrBadChange} {
		if out := next(&s, 5, resize); !errors.Is(out.Refused, want) || s.Size != 107 || s.Unmeasured {
			t.Errorf("got %v and %+v, want %v", out.Refused, s, want)
		}
	}
}

func TestHolderCannotRemoveItself(t *testing.T) {
	for outgoing, want := range map[ranges.NodeID]error{1: ranges.ErrBadChange, 2: nil} {
		s := present()
		if out := next(&s, 5, Command{Kind: Reconfigure, Sequence: 3, Generation: 4, Step: ranges.Step{Kind: ranges.EnterJoint, Outgoing: outgoing}}); out.Refused != nil {
			t.Fatal(out.Refused)
		}
		if out := next(&s, 5, Command{Kind: Reconfigure, Sequence: 3, Generation: 5, Step: ranges.Step{Kind: ranges.LeaveJoint}}); !errors.Is(out.Refused, want) {
			t.Errorf("removing node %d: got %v, want %v", outgoing, out.Refused, want)
		}
	}
}

func TestEntryOutOfOrderPanics(t *testing.T) {
	for name, index := range map[string]uint64{"repeated": 20, "after a gap": 22} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it applied")
				}
			}()
			s := present()
			s.Apply(Position{Index: index, Term: 5}, &Command{})
		})
	}
}

// Format 1 saved the log index as the revision, and each replica saved at other entries.
func TestReplicasLeaveFormat1AtOneRevision(t *testing.T) {
	log := []Command{{Kind: Renew, Sequence: 3, Period: later, Format1: true}, {}, {Kind: Acquire, Seen: held.Extend(later), Holder: rival, Period: later}, {}}
	for saved := range 3 {
		s := present()
		s.Format1 = true
		for i, c := range log {
			if i == saved {
				s.Revision = int64(s.Applied.Index)
			}
			next(&s, 5, c)
		}
		if s.Format1 || s.Revision != 22 {
			t.Errorf("saved after %d entries: got %+v", saved, s)
		}
	}
}
