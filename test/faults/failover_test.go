//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// A scenario turns the holder of the most system ranges into a fault and its victims.
type scenario struct {
	name  string
	fault func(c *lab.Cluster, holder lab.Node) (lab.Fault, []lab.NodeID)
}

var scenarios = []scenario{
	onHolder(lab.Kill), onHolder(lab.Pause), onHolder(lab.Isolate), onHolder(lab.StallDisk),
	{"cut-outbound", func(c *lab.Cluster, holder lab.Node) (lab.Fault, []lab.NodeID) {
		victim := []lab.NodeID{holder.ID}
		return lab.Fault{Kind: lab.Cut, Nodes: victim, To: c.IDs(holder.ID)}, victim
	}},
	{"cut-inbound", func(c *lab.Cluster, holder lab.Node) (lab.Fault, []lab.NodeID) {
		victim := []lab.NodeID{holder.ID}
		return lab.Fault{Kind: lab.Cut, Nodes: c.IDs(holder.ID), To: victim}, victim
	}},
	// One node's leases stay in its region. Only this sends them away from home.
	{"isolate-region", func(c *lab.Cluster, holder lab.Node) (lab.Fault, []lab.NodeID) {
		victims, _ := c.InRegion(holder.Region) // A node's own region exists.
		return lab.Fault{Kind: lab.Isolate, Nodes: victims}, victims
	}},
}

func onHolder(kind lab.Kind) scenario {
	return scenario{string(kind), func(_ *lab.Cluster, holder lab.Node) (lab.Fault, []lab.NodeID) {
		victim := []lab.NodeID{holder.ID}
		return lab.Fault{Kind: kind, Nodes: victim}, victim
	}}
}

func TestFailoverWithNoTraffic(t *testing.T) {
	c := newCluster(t)
	t.Run("idle", c.idle)
	c.drillAll(t)
}

// idle logs what a node costs once its leases have stopped moving.
func (c cluster) idle(t *testing.T) {
	const quiet = 10 * time.Second
	for began := time.Now(); time.Since(began) < settleTimeout; {
		var (
			total lab.Usage
			lines strings.Builder
		)
		for _, n := range must(c.Status(c.ctx, quiet))(t) {
			if n.Usage == nil {
				t.Fatalf("node %d is %s: %s", n.ID, n.State, n.Error)
			}
			total = total.Plus(*n.Usage)
			fmt.Fprintf(&lines, "\nnode %d: %d leases, %.3f cores, %d MB, %.0f renewals/s, %.1f syncs/s",
				n.ID, n.Leases.User, n.Usage.Cores, n.Usage.ResidentBytes/1e6, n.Usage.RenewalsPerSecond, n.Usage.SyncsPerSecond)
		}
		if total.AcquisitionsPerSecond == 0 {
			t.Log(lines.String())
			return
		}
	}
	t.Errorf("with no fault and no traffic, leases did not stay put for %v in %v", quiet, settleTimeout)
}

func TestFailoverUnderLoad(t *testing.T) {
	c := newCluster(t)
	traffic, _ := c.load(t, workload.Day, nil)
	drills := c.drillAll(t)
	traffic.Stop()
	report := traffic.Wait()
	for _, d := range drills {
		t.Logf("worst wait, %s: %v, and %v at the return", d.name,
			round(report.WorstBetween(d.failed, d.restored)), round(report.WorstBetween(d.restored, d.ended)))
	}
	t.Log(report)
	check(t, report.Err())
}

// times are when the parts of one drill began and ended.
type times struct {
	name                    string
	failed, restored, ended time.Time
}

// drillAll runs the scenarios in turn on one cluster, so each meets what the last
// left behind.
func (c cluster) drillAll(t *testing.T) (drills []times) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) { drills = append(drills, c.drill(t, s)) })
	}
	return drills
}

func (c cluster) drill(t *testing.T, s scenario) times {
	// afterwards is for what a fault or a return sets off late.
	const afterwards = 3 * time.Second

	before := c.settle(t)
	fault, victims := s.fault(c.Cluster, must(c.Node(before.Busiest(c.IDs())))(t))
	failure, err := drill.Fail(c.ctx, c.Lab, before, fault, victims...)
	if err == nil {
		t.Logf("%v orphaned %d system and %d user leases: regained in %v and %v", fault,
			failure.Orphaned.System, failure.Orphaned.User, round(failure.Recovery.System), round(failure.Recovery.User))
		c.hold(t, afterwards)
		err = errors.Join(failure.Err(), c.stillLeased())
	}
	if err != nil {
		t.Error(err)
	}
	if failure.Orphaned.System == 0 || failure.Orphaned.User == 0 {
		t.Errorf("the victims held %+v, so this drill does not show both kinds of range recover", failure.Orphaned)
	}

	back := must(drill.Restore(c.ctx, c.Lab))(t)
	t.Logf("after the return: all nodes ready in %v, 99%% of leases home in %v", round(back.Ready), round(back.Home))
	if err := back.Err(); err != nil {
		t.Error(err)
	}
	c.hold(t, afterwards)
	return times{s.name, failure.At, back.At, time.Now()}
}

// stillLeased catches a range that regained a lease, or was not hit, and then lost it.
func (c cluster) stillLeased() error {
	ctx, cancel := context.WithTimeout(c.ctx, drill.UserLimit)
	defer cancel()
	_, err := c.Await(ctx, lab.Counts{User: c.Formed().User, System: c.Formed().System})
	return err
}

// settle waits until every range has a lease at home.
func (c cluster) settle(t *testing.T) lab.Census {
	ctx, cancel := context.WithTimeout(c.ctx, settleTimeout)
	defer cancel()
	return must(c.Await(ctx, c.Formed()))(t)
}
