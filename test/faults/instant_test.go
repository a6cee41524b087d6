//go:build faults

package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/testkit/instant"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const instantNodes, instantRanges = 5, 60

// probes is how many keys are written once, before any backup.
const probes = 30

func (c cluster) probeValues(t *testing.T, kv *client.Client) (values [][]byte) {
	for _, key := range c.spreadKeys(probes) {
		values = append(values, must(kv.Get(c.ctx, key))(t).Value)
	}
	return values
}

// disturbance is what happens to a cluster while one backup is made.
type disturbance struct {
	name string
	// before and during may be nil. Faults are healed, and nodes started, after the backup.
	before, during func(*testing.T, cluster)
	// pinned means that during waits for the copy to begin, and that the backup must keep that instant.
	pinned bool
	// outlasted means that the backup must still be running when during returns.
	outlasted bool
	// rate, if set, makes the copy slower than usual.
	rate string
}

func onOneNode(kind lab.Kind) func(*testing.T, cluster) {
	return func(t *testing.T, c cluster) {
		f := lab.Fault{Kind: kind, Nodes: []lab.NodeID{lab.NodeID(1 + rand.N(instantNodes))}}
		t.Log(f)
		check(t, c.Inject(c.ctx, f))
	}
}

// holdUpTo waits for a random time. Like the choice of a node, it is logged, so that a failure can be set up again.
func (c cluster) holdUpTo(t *testing.T, most time.Duration) {
	t.Helper()
	drawn := rand.N(most)
	t.Logf("waiting %v", drawn)
	c.hold(t, drawn)
}

func TestABackupIsOneInstantThroughSplitsMovesAndWrongClocks(t *testing.T) {
	t.Parallel()
	var changes sync.WaitGroup
	defer changes.Wait()
	judgeBackups(t,
		disturbance{name: "no fault"},
		disturbance{name: "skewed clocks", before: func(t *testing.T, c cluster) {
			check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: []lab.NodeID{1, 4}, By: 240 * time.Millisecond}))
			check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: []lab.NodeID{2, 3}, By: -240 * time.Millisecond}))
		}},
		disturbance{name: "splits and moves", before: func(t *testing.T, c cluster) {
			for i := range 12 {
				place := lab.Regions[i%5%len(lab.Regions)] + "/~instant/"
				changes.Go(func() {
					if _, err := c.runCLI("range", "split", "--key", fmt.Sprintf("%slink-%d/%d", place, i%5, 1+i/5)); err != nil {
						t.Error(err)
					}
				})
			}
			changes.Go(func() {
				if _, err := c.runCLI("node", "drain", "2"); err != nil {
					t.Error(err)
				}
			})
			c.holdUpTo(t, 200*time.Millisecond) // So that the cut falls among them.
		}, during: func(*testing.T, cluster) { changes.Wait() }},
	)
}

func TestABackupIsOneInstantThroughFailovers(t *testing.T) {
	t.Parallel()
	judgeBackups(t,
		disturbance{name: "a node dies", during: onOneNode(lab.Kill)},
		disturbance{name: "a node has just been paused", before: onOneNode(lab.Pause)},
		disturbance{name: "a node is cut off", during: onOneNode(lab.Isolate)},
	)
}

func TestABackupIsOneInstantThroughFreezesAndRestarts(t *testing.T) {
	t.Parallel()
	judgeBackups(t,
		disturbance{name: "every node restarts", outlasted: true, during: func(t *testing.T, c cluster) {
			c.hold(t, time.Second)
			check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: c.IDs()}))
			c.startDead(t)
		}},
		disturbance{name: "a machine freezes and thaws", during: func(t *testing.T, c cluster) {
			onOneNode(lab.FreezeMachine)(t, c)
			c.hold(t, 2*time.Second)
			check(t, c.Heal(c.ctx))
		}},
	)
}

func decommissionLast(wait string) func(*testing.T, cluster) {
	return func(t *testing.T, c cluster) {
		must(c.runCLI("node", "decommission", wait, estate{cluster: c}.firstID(t, c.Nodes[len(c.Nodes)-1])))(t)
	}
}

// The cut falls among the moves.
func TestABackupIsOneInstantWhileReplicasMove(t *testing.T) {
	t.Parallel()
	newClusterOf(t, instantNodes+1, instantRanges).judgeBackups(t, disturbance{
		name: "a node is being decommissioned", rate: "10kB",
		before: decommissionLast("--wait=false"), during: decommissionLast("--max-wait=1m"),
	})
}

// Each pin must outlast its replica, and the snapshots that go in beside it. The probes are 150 kB,
// of which 64 KiB may be read at once, so the copy takes over the minute that the moves are allowed.
func TestABackupKeepsItsInstantThroughAWholeDecommission(t *testing.T) {
	t.Parallel()
	newClusterOf(t, instantNodes+1, instantRanges).judgeBackups(t, disturbance{
		name: "a node is decommissioned", pinned: true, outlasted: true, rate: "1300B",
		during: decommissionLast("--max-wait=1m"),
	})
}

// Every node has a bad block under its pins, which is blanked and refilled during the copy.
func TestABackupIsOneInstantWhileReplicasAreRefilled(t *testing.T) {
	t.Parallel()
	var values [][]byte
	judgeBackups(t, disturbance{
		name: "bad blocks are repaired", outlasted: true, rate: "20kB",
		before: func(t *testing.T, c cluster) {
			values = c.probeValues(t, c.connect(t))
			c.hold(t, deferredApplyTime)
			for _, id := range c.IDs() {
				c.whileStopped(t, func(lab.Node) {}, id)
			}
		},
		during: func(t *testing.T, c cluster) {
			for i, n := range c.Nodes {
				flipValue(t, n, values[probes-1-3*i]) // These are among the last to be copied.
			}
			must(c.scrub(t))(t)
			for _, n := range c.Nodes {
				if c.metric(t, "refills_total", n) == 0 {
					t.Errorf("node %d has refilled nothing", n.ID)
				}
			}
		},
	})
}

func (c cluster) startDead(t *testing.T) {
	for _, n := range must(c.Lab.Cluster())(t).Nodes {
		if _, state, _ := n.Process(); state != lab.Running {
			check(t, c.Start(c.ctx, n.ID))
		}
	}
}

// judgeBackups makes a backup under each disturbance, and then restores and checks each.
func judgeBackups(t *testing.T, disturbances ...disturbance) {
	newClusterOf(t, instantNodes, instantRanges).judgeBackups(t, disturbances...)
}

func (c cluster) judgeBackups(t *testing.T, disturbances ...disturbance) {
	c.putAll(t, c.spreadKeys(probes), 5000) // At the rate below, each copy then takes seconds.
	values := c.probeValues(t, c.connect(t))
	traffic := c.startInstantTraffic(t)
	dirs, floors := make([]string, len(disturbances)), make([]instant.Floor, len(disturbances))
	for i, d := range disturbances {
		c.hold(t, time.Second)
		if d.before != nil {
			d.before(t, c)
		}
		dirs[i], floors[i] = t.TempDir(), traffic.Floor()
		command := c.begin(t, "backup", dirs[i], "--timeout=2s", "--parallel=2", "--rate="+cmp.Or(d.rate, "80kB"))
		var copying time.Time
		if d.pinned {
			copying = c.awaitCopy(t, dirs[i])
		}
		if d.during != nil {
			c.holdUpTo(t, 60*time.Millisecond) // The cut and its marks come at about this time.
			d.during(t, c)
			t.Logf("%s: that was over after %v", d.name, round(time.Since(command.began)))
			if _, err := os.Stat(filepath.Join(dirs[i], "manifest")); err == nil && d.outlasted {
				t.Fatalf("%s: the backup was over too soon", d.name)
			}
		}
		command.finish(t)
		if d.pinned {
			saved := must(backup.Verify(c.ctx, dirs[i], backup.Options{Timeout: time.Minute, Patience: time.Minute}, new(backup.Progress)))(t)
			if saved.Instant.After(copying) {
				t.Errorf("%s: the backup lost its pins, and began again at %v", d.name, saved.Instant)
			}
		}
		check(t, c.Heal(c.ctx))
		c.startDead(t)
	}
	traffic.Stop()

	for i, d := range disturbances {
		c.loseEverything(t)
		c.begin(t, "restore", dirs[i], fmt.Sprint("--nodes=", len(c.Nodes))).finish(t)
		kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{}))(t)
		if !slices.EqualFunc(c.probeValues(t, kv), values, bytes.Equal) {
			t.Errorf("%s: a value from before the backup has changed", d.name)
		}
		steps, err := traffic.Check(c.ctx, kv, floors[i])
		if err = errors.Join(err, kv.Close()); err != nil {
			t.Errorf("%s: %v", d.name, err)
		} else {
			t.Logf("%s: the restored cluster has %d steps, and none is out of order", d.name, steps)
		}
	}
}

// awaitCopy returns a time by which a backup had chosen its instant, which it does before it makes a data file.
func (c cluster) awaitCopy(t *testing.T, dir string) time.Time {
	c.within(t, settleTimeout, func(context.Context) error {
		if len(must(filepath.Glob(filepath.Join(dir, "data*")))(t)) == 0 {
			return errors.New("the backup has no data file")
		}
		return nil
	})
	return time.Now()
}

func (c cluster) startInstantTraffic(t *testing.T) *instant.Traffic {
	cfg := instant.Config{
		Regions: lab.Regions[:],
		Dial: func(ctx context.Context) (*client.Client, error) {
			return client.Dial(ctx, c.Addrs(), client.Options{})
		},
		Split: func(_ context.Context, key string) error {
			_, err := c.runCLI("range", "split", "--key", key)
			return err
		},
	}
	ctx, cancel := context.WithTimeout(c.ctx, settleTimeout)
	defer cancel()
	traffic := must(instant.Start(ctx, cfg))(t)
	t.Cleanup(traffic.Stop)
	return traffic
}
