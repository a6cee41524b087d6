package verify

import (
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func newSchedule(t *testing.T, seed uint64, nodes int, faults ...string) *schedule {
	menu, err := newMenu(faults)
	if err != nil {
		t.Fatal(err)
	}
	c := new(lab.Cluster)
	for i := range nodes {
		c.Nodes = append(c.Nodes, lab.Node{ID: lab.NodeID(i + 1), Region: lab.Regions[i%len(lab.Regions)]})
	}
	return &schedule{seed: seed, menu: menu, cluster: c}
}

func TestASeedDecidesTheSchedule(t *testing.T) {
	faults := func(seed uint64) (text string) {
		for s := newSchedule(t, seed, 9); s.rounds < 50; {
			p := s.next(1)
			for _, st := range p.strikes {
				text += fmt.Sprintln(p, p.hold, st.after, st.faults)
			}
		}
		return text
	}
	if first := faults(1); first != faults(1) || first == faults(2) {
		t.Error("one seed must give one schedule, and another seed another")
	}
}

func TestEveryKindComesUpWithTrafficAndWithout(t *testing.T) {
	for seed := range uint64(20) {
		seen := map[string]bool{}
		for s := newSchedule(t, seed, 9); s.rounds < 3*len(hazards); {
			p := s.next(1)
			for _, st := range p.strikes {
				seen[fmt.Sprint(st.kind, p.quiet)] = true
			}
		}
		// A backup is judged by traffic, and so never comes up without.
		if len(seen) != 2*len(hazards)-1 || seen[fmt.Sprint(Kind("backup"), true)] {
			t.Errorf("seed %d played only %v", seed, seen)
		}
	}
}

func TestOnlyChosenKindsComeUp(t *testing.T) {
	for s := newSchedule(t, 1, 9, "pause", "split"); s.rounds < 20; {
		p := s.next(1)
		if len(p.strikes) != 1 || p.strikes[0].kind != "pause" || slices.ContainsFunc(p.operations, func(k Kind) bool { return k != split }) {
			t.Errorf("round %d is %v", p.number, p)
		}
	}
}

func TestNoRoundRisksAMajoritysData(t *testing.T) {
	untimed := 0
	for seed := range uint64(100) {
		for s := newSchedule(t, seed, 5+int(seed%5)); s.rounds < 100; {
			p := s.next(2)
			var harmed, disabled []lab.NodeID
			for _, st := range p.strikes {
				if st.harm != unharmed {
					harmed = append(harmed, st.victims...)
				}
				if st.kind == "wrong-clock" && p.hits(st.victims[0], func(other strike) bool { return other.kind == "freeze" }) {
					t.Fatalf("seed %d: %v breaks both clocks of one node", seed, p)
				}
				if st.kind == "freeze-machine" && slices.ContainsFunc(p.strikes, func(other strike) bool { return other.kind == "freeze" }) {
					t.Fatalf("seed %d: %v may freeze a holder with its clock peer", seed, p)
				}
				if st.kind == "late-mount" || st.kind == "bad-tables" {
					harmed = append(harmed, st.victims[0])
				}
				if st.disables || st.leavesDead(st.victims[0]) || st.kind == "late-mount" {
					disabled = append(disabled, st.victims...)
				}
			}
			if len(harmed) > 1 {
				t.Fatalf("seed %d: %v harms the disks of %v", seed, p, harmed)
			}
			has := func(kind Kind) bool {
				return slices.ContainsFunc(p.strikes, func(st strike) bool { return st.kind == kind })
			}
			if len(harmed) > 0 && has("power-loss") && has("split-crash") {
				t.Fatalf("seed %d: %v may reboot two replicas beside a lost one, which waits for an operator", seed, p)
			}
			region, _ := s.cluster.InRegion(s.cluster.Nodes[append(disabled, 1)[0]-1].Region)
			if p.timed && len(disabled) > spare && !slices.Equal(disabled, region) {
				t.Fatalf("seed %d: %v is timed, and may leave a range no majority", seed, p)
			}
			if !p.timed {
				untimed++
			}
		}
	}
	if untimed == 0 {
		t.Error("no round ever goes beyond a minority")
	}
}
