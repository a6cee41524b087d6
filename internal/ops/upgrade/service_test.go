package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

var errCrashed = errors.New("the process has crashed")

// machine is one node of a cluster.
type machine struct {
	record         membership.Node
	previous, down bool
	replicas       uint64
	gate           *version.Gate
}

// cluster is the nodes and their liveness range.
type cluster struct {
	t        *testing.T
	mu       sync.Mutex
	machines []*machine
	list     uint64
	stored   version.Cluster
	// events counts each moment before and after a durable write. From crashAt on, if that is set, everything fails.
	events, crashAt int
	// beforeStore, if set, runs once, just before the version is stored.
	beforeStore func()
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, stored: version.Oldest}
	for range 5 {
		c.add()
	}
	return c
}

func (c *cluster) add() *machine {
	c.list++
	m := &machine{record: membership.Node{ID: ranges.NodeID(c.list), Version: c.list}, replicas: 1, gate: version.NewGate(version.Oldest)}
	c.machines = append(c.machines, m)
	return m
}

// write runs one durable change, unless the cluster crashes first. It can also crash before the answer.
func (c *cluster) write(change func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, step := range []func(){change, c.checkSafe} {
		if c.events++; c.crashAt != 0 && c.events >= c.crashAt {
			c.checkSafe()
			return errCrashed
		}
		step()
	}
	return nil
}

// checkSafe is the promise of the package: no format is on while a member could run the previous release.
func (c *cluster) checkSafe() {
	on := c.stored == version.Latest || slices.ContainsFunc(c.machines, func(m *machine) bool { return m.gate.Active() == version.Latest })
	for _, m := range c.machines {
		if on && m.record.Staying() && m.gate.Stage().Floor != version.Latest {
			c.t.Errorf("the latest version is on, and node %d has not raised its floor", m.record.ID)
		}
	}
}

func (c *cluster) View() *membership.View {
	v := &membership.View{Version: c.list}
	for _, m := range c.machines {
		v.Nodes = append(v.Nodes, m.record)
	}
	return v
}

func (c *cluster) RefreshNodes(context.Context) error { return nil }

func (c *cluster) ClusterVersion(context.Context) (version.Cluster, error) { return c.stored, nil }

func (c *cluster) StoreClusterVersion(_ context.Context, view *membership.View, v version.Cluster) (unchanged bool, err error) {
	if c.beforeStore != nil {
		c.beforeStore()
		c.beforeStore = nil
	}
	err = c.write(func() {
		if unchanged = view.Version == c.list; unchanged {
			c.stored = v
		}
	})
	return unchanged && err == nil, err
}

func (c *cluster) reach(id ranges.NodeID) (Node, error) {
	m := c.machines[id-1]
	if m.down {
		return Node{}, errors.New("connection refused")
	}
	local := Local{Gate: m.gate, Raise: func(to version.Stage) error {
		if before := m.gate.Stage(); before.Merge(to) == before {
			return nil
		}
		return c.write(func() { m.gate.Advance(to) })
	}}
	node := Node{Advance: local.Advance, Pulse: func(context.Context, *api.PulseRequest) (*api.PulseResponse, error) {
		return &api.PulseResponse{Vitals: &api.NodeVitals{Replicas: m.replicas, Version: "build"}}, nil
	}}
	if m.previous {
		node.Advance = func(_ context.Context, to *api.UpgradeStage) (*api.UpgradeStage, error) {
			if to.GetFloor() > 4 {
				return nil, status.Error(codes.FailedPrecondition, "it runs release 0.4")
			}
			return &api.UpgradeStage{Floor: 4, Active: 4, Latest: 4}, nil
		}
	}
	return node, nil
}

func (c *cluster) finalize() (*api.UpgradeReport, error) {
	return NewService(c, c.reach).Finalize(c.t.Context(), &api.FinalizeRequest{})
}

func TestWhichNodesBlockFinalizing(t *testing.T) {
	leaving := membership.Marks{Decommissioning: true}
	for _, test := range []struct {
		name    string
		change  func(*machine)
		blocker string
	}{
		{"none", func(*machine) {}, ""},
		{"release 0.4", func(m *machine) { m.previous = true }, "node 3 runs release 0.4: restart it on release 0.5"},
		{"release 0.4, leaving", func(m *machine) { m.previous, m.record.Marks = true, leaving }, "runs release 0.4, and still has replicas"},
		{"release 0.4, having left", func(m *machine) { m.previous, m.record.Marks, m.replicas = true, leaving, 0 }, ""},
		{"the previous release with no replicas", func(m *machine) { m.previous, m.replicas = true, 0 }, "restart it"},
		{"down", func(m *machine) { m.down = true }, "node 3 does not answer"},
		{"down and drained", func(m *machine) { m.down, m.record.Draining = true, true }, "node 3 does not answer"},
		{"down and decommissioned", func(m *machine) { m.down, m.record.Marks = true, leaving }, ""},
		{"down and replaced", func(m *machine) { m.down, m.record.ReplacedBy = true, 4 }, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t)
			test.change(c.machines[2])
			report, err := c.finalize()
			if err != nil {
				t.Fatal(err)
			}
			blocked, said := test.blocker != "", strings.Join(report.Blockers, "\n")
			if !strings.Contains(said, test.blocker) || blocked != (said != "") || blocked != (report.Version == 4) {
				t.Errorf("the report is %v", report)
			}
			if blocked && (c.events > 0 || report.Begun) {
				t.Error("a call that was blocked from the start has closed the way back")
			}
		})
	}
}

func TestACrashAtAnyMomentOfFinalizingIsSafeAndARepeatFinishes(t *testing.T) {
	whole := newCluster(t)
	if _, err := whole.finalize(); err != nil || whole.events != 2*(5+1+5) {
		t.Fatalf("finalizing had %d moments, and gave %v", whole.events, err)
	}
	for crashAt := 1; crashAt <= whole.events; crashAt++ {
		t.Run(fmt.Sprint(crashAt), func(t *testing.T) {
			c := newCluster(t)
			c.crashAt = crashAt
			if report, _ := c.finalize(); report.GetVersion() == uint32(version.Latest) && c.stored != version.Latest {
				t.Errorf("the report is %v, and the version is not stored", report)
			}
			c.crashAt = 0
			report, err := c.finalize()
			if err != nil || report.Version != uint32(version.Latest) || slices.ContainsFunc(c.machines, func(m *machine) bool { return m.gate.Active() != version.Latest }) {
				t.Errorf("the repeat gave %v, %v", report, err)
			}
		})
	}
}

func TestANodeThatJoinsDuringFinalizingIsCheckedToo(t *testing.T) {
	for _, previous := range []bool{false, true} {
		c := newCluster(t)
		c.beforeStore = func() { c.add().previous = previous }
		report, err := c.finalize()
		if err != nil || len(report.Nodes) != 6 || (c.stored == version.Oldest) != previous || !report.Begun {
			t.Errorf("with a newcomer on the previous release %t, the report is %v, %v", previous, report, err)
		}
	}
}

// A recovery can rebuild the liveness range from a copy that lacks the version.
func TestFinalizingStoresAVersionThatOnlyTheNodesRemember(t *testing.T) {
	c := newCluster(t)
	for _, m := range c.machines {
		m.gate.Raise(version.Latest)
	}
	c.machines[4].down = true
	if report, err := c.finalize(); err != nil || report.Version != uint32(version.Latest) || c.stored != version.Latest {
		t.Errorf("the report is %v, %v, and version %d is stored", report, err, c.stored)
	}
}

func TestANodeRefusesAStageThatItDoesNotSpeak(t *testing.T) {
	node, _ := newCluster(t).reach(1)
	if got, err := node.Advance(t.Context(), &api.UpgradeStage{Floor: uint32(version.Latest) + 1}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("got %v, %v", got, err)
	}
}
