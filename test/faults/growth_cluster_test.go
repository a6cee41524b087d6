//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	// plannedWait is the longest that planned work may make a request wait.
	plannedWait = 400 * time.Millisecond
	// busyWait is the most that a want of CPU excuses. No failure may keep a range from its callers for longer.
	busyWait = drill.UserLimit
	// moveTimeout bounds a wait for a node's worth of replicas.
	moveTimeout = 6 * time.Minute
)

// living is a cluster under checked traffic, which its operator is changing.
type living struct {
	cluster
	admin   api.AdminClient
	kv      *client.Client
	traffic *workload.Run
	planned []span
}

// span is a stretch of planned work.
type span struct {
	name     string
	from, to time.Time
}

// newLiving checks the traffic when the test ends.
func newLiving(t *testing.T) *living {
	c := &living{cluster: newCluster(t)}
	conn := must(rpc.Dial(c.Nodes[0].Addr, nil))(t)
	t.Cleanup(func() { check(t, conn.Close()) })
	c.admin = api.NewAdminClient(conn)
	c.kv = must(client.Dial(c.ctx, c.Addrs(), client.Options{}))(t)
	t.Cleanup(func() { check(t, c.kv.Close()) })
	c.traffic, _ = c.load(t, workload.Day, nil)
	t.Cleanup(func() {
		c.traffic.Stop()
		report := c.traffic.Wait()
		for _, s := range c.planned {
			worst := report.WorstBetween(s.from, s.to)
			t.Logf("%s took %v, and the worst wait was %v", s.name, round(s.to.Sub(s.from)), round(worst))
			switch {
			case worst > busyWait:
				t.Errorf("%s made a request wait %v, and even on a busy machine the limit is %v", s.name, worst, busyWait)
			case worst > plannedWait:
				known.Failure(t, "waits-without-spare-cpu", fmt.Errorf("%s made a request wait %v, and the limit is %v", s.name, worst, plannedWait))
			}
		}
		t.Log(report)
		if err := report.Err(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// plan does work that must make no request wait long.
func (c *living) plan(name string, work func()) {
	from := time.Now()
	work()
	c.planned = append(c.planned, span{name, from, time.Now()})
}

// command runs the program as an operator would.
func (c *living) command(t *testing.T, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, moveTimeout)
	defer cancel()
	args = append(args, "--addr", strings.Join(c.Addrs(), ","))
	if out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out[max(0, len(out)-2000):])
	}
}

// until returns once lacking has nothing to say.
func (c *living) until(t *testing.T, lacking func() string) {
	t.Helper()
	for began := time.Now(); ; c.hold(t, 500*time.Millisecond) {
		switch what := lacking(); {
		case what == "":
			return
		case time.Since(began) > moveTimeout:
			t.Fatalf("after %v: %s", moveTimeout, what)
		}
	}
}

// nodeID returns the cluster's ID for whatever now runs as a node of the lab.
func (c *living) nodeID(t *testing.T, n lab.Node) (id uint32) {
	c.until(t, func() string {
		status, err := c.admin.Status(c.ctx, &api.StatusRequest{})
		for _, each := range status.GetNodes() {
			if each.Node.Addr == n.Addr && each.Vitals != nil {
				id = max(id, each.Node.Id)
			}
		}
		if id == 0 {
			return fmt.Sprintf("no node answers at %s (%v)", n.Addr, err)
		}
		return ""
	})
	return id
}

// ranges lists those of a space that overlap [start, end).
func (c *living) ranges(t *testing.T, space api.Space, start, end string) (all []*api.ReplicaView) {
	req := &api.RangesRequest{Space: space, Start: []byte(start), End: []byte(end)}
	for {
		page := must(c.admin.Ranges(c.ctx, req))(t)
		if all, req.Resume = append(all, page.Ranges...), page.Resume; len(req.Resume) == 0 {
			return all
		}
	}
}

// added counts the replicas that have ever been added to a range.
func (c *living) added(t *testing.T) (n int) {
	for _, r := range c.ranges(t, api.Space_SPACE_USER, "", "") {
		n += int(r.Range.NextReplicaId) - 1 - placement.Replicas
	}
	return n
}

// awaitEven waits until every range has five replicas on the given number of nodes
// and its lease at home, and each region's nodes have like shares of both.
func (c *living) awaitEven(t *testing.T, staying int) (shares string) {
	t.Helper()
	c.until(t, func() string {
		status, err := c.admin.Status(c.ctx, &api.StatusRequest{})
		if err != nil {
			return err.Error()
		}
		replicas, leases, total, working := map[string][]uint64{}, map[string][]uint64{}, uint64(0), 0
		for _, n := range status.Nodes {
			total += n.Vitals.GetReplicas()
			if region := n.Node.Region; n.Mark == api.NodeMark_NODE_MARK_NONE && n.Vitals.GetCaughtUp() {
				replicas[region], leases[region] = append(replicas[region], n.Vitals.Replicas), append(leases[region], n.Vitals.Leases)
				working++
			}
		}
		shares = fmt.Sprintf("replicas %v, leases %v", replicas, leases)
		user, system := status.User, status.System
		// The keeper evens out load as well, which may leave counts of leases apart.
		if working != staying || total != placement.Replicas*(user.Total+system.Total) || user.AtHome != user.Total ||
			user.UnderReplicated+system.UnderReplicated > 0 || !alike(replicas, 20) || !alike(leases, 4) {
			return fmt.Sprintf("%s; user ranges: %v; system ranges: %v", shares, user, system)
		}
		return ""
	})
	return shares
}

// alike reports whether each region's counts are within one part in the given number.
func alike(byRegion map[string][]uint64, parts uint64) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(byRegion)), func(counts []uint64) bool {
		return slices.Max(counts)-slices.Min(counts) > max(3, slices.Max(counts)/parts)
	})
}

// fill writes values that do not compress, and returns a check that they are still there.
func (c *living) fill(t *testing.T, count, size int, key func(int) string) (verify func()) {
	value := make([]byte, size)
	rand.Read(value)
	each := func(do func(key string) error) {
		var all errgroup.Group
		all.SetLimit(8)
		for i := range count {
			all.Go(func() error { return do(key(i)) })
		}
		check(t, all.Wait())
	}
	each(func(key string) error { return c.kv.Put(c.ctx, key, value) })
	return func() {
		each(func(key string) error {
			found, err := c.kv.Get(c.ctx, key)
			if err == nil && !slices.Equal(found.Value, value) {
				return fmt.Errorf("%s has lost its value", key)
			}
			return err
		})
	}
}

// tableBytes returns the disk space of a node's keys and values.
func tableBytes(n lab.Node) (total int64) {
	// Compactions delete files during the walk.
	_ = filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, _ error) error {
		if filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
