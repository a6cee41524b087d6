//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

var pauseRanges = flag.Int("pause-ranges", 1335, "ranges in TestNoRequestWaitsLongForABackup, whose five nodes each have a replica of every one")

// spreadKeys returns keys that lie evenly over the lab's ranges.
func (c cluster) spreadKeys(count int) (all []string) {
	for i := range count {
		merchant := i * c.Merchants / count
		all = append(all, fmt.Sprintf("%s/{%08d}/probe", lab.Regions[3*merchant/c.Merchants], merchant))
	}
	return all
}

func (c cluster) putAll(t *testing.T, keys []string, valueBytes int) {
	kv := c.connect(t)
	var puts errgroup.Group
	for _, key := range keys {
		value := make([]byte, valueBytes)
		rand.Read(value)
		puts.Go(func() error { return kv.Put(c.ctx, key, value) })
	}
	check(t, puts.Wait())
}

// slowest keeps reading and writing keys until during returns, and gives the longest of each.
func (c cluster) slowest(t *testing.T, kv *client.Client, keys []string, during func()) (read, write time.Duration) {
	var (
		probes sync.WaitGroup
		mu     sync.Mutex
		done   atomic.Bool
	)
	for _, key := range keys {
		probes.Go(func() {
			for !done.Load() {
				began := time.Now()
				err := kv.Put(c.ctx, key, nil)
				written := time.Now()
				if err == nil {
					_, err = kv.Get(c.ctx, key)
				}
				if err != nil {
					t.Error(err)
					return
				}
				mu.Lock()
				read, write = max(read, time.Since(written)), max(write, written.Sub(began))
				mu.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	defer probes.Wait()
	defer done.Store(true)
	during()
	done.Store(true)
	probes.Wait()
	return read, write
}

//lanes:quiet
func TestNoRequestWaitsLongForABackup(t *testing.T) {
	const limit = 400 * time.Millisecond
	c := newClusterOf(t, 5, *pauseRanges)
	kv, keys := c.connect(t), c.spreadKeys(30)
	c.slowest(t, kv, keys, func() { c.hold(t, 2*time.Second) })
	usualRead, usualWrite := c.slowest(t, kv, keys, func() { c.hold(t, 5*time.Second) })
	t.Logf("with no backup the slowest read took %v, and the slowest write %v", usualRead, usualWrite)
	judge := func(name string, during func()) {
		read, write := c.slowest(t, kv, keys, during)
		t.Logf("%s: the slowest read took %v, and the slowest write %v", name, read, write)
		if read > usualRead+limit || write > usualWrite+limit {
			t.Errorf("%s: a request waited over %v", name, limit)
		}
	}

	judge("five backups", func() {
		for range 5 {
			c.begin(t, "backup", t.TempDir()).finish(t)
		}
	})
	judge("a command that dies between its two rounds", func() {
		for _, addr := range c.Addrs() {
			conn := must(rpc.Dial(addr, nil))(t)
			node := api.NewBackupClient(conn)
			name := must(node.Identify(c.ctx, &api.IdentifyRequest{}))(t)
			must(node.Hold(c.ctx, &api.HoldRequest{Epoch: name.Epoch + 1, NodeId: name.NodeId, Process: name.Process}))(t)
			check(t, conn.Close())
		}
		c.hold(t, time.Second)
	})
}

func (c cluster) awaitLogged(t *testing.T, id lab.NodeID, limit time.Duration, text string) {
	t.Helper()
	c.within(t, limit, func(context.Context) error {
		if !strings.Contains(must(must(c.Node(id))(t).Output())(t), text) {
			return fmt.Errorf("node %d has not logged %q", id, text)
		}
		return nil
	})
}

func TestPinsAreReleasedOnAFullDiskAndAfterTheCommandDies(t *testing.T) {
	t.Parallel()
	c, dir := newClusterOf(t, 5, 30), t.TempDir()
	c.putAll(t, c.spreadKeys(30), 100_000)

	slow := c.begin(t, "backup", dir, "--rate=500kB", "--parallel=1")
	c.hold(t, 2*time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.FullDisk, Nodes: []lab.NodeID{1}}))
	c.awaitLogged(t, 1, 2*time.Second, "lost half of its free space")
	slow.finish(t)
	if out := must(c.runCLI("restore", "--check", dir))(t); !strings.Contains(out, "30 keys") {
		t.Error(out)
	}
	check(t, c.Heal(c.ctx))

	killed := c.begin(t, "backup", t.TempDir(), "--rate=100kB")
	c.hold(t, 3*time.Second)
	check(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the backup was over before it was killed")
	}
	for _, id := range c.IDs(1) {
		c.awaitLogged(t, id, 20*time.Second, "the command was silent")
	}
}

func readManifest(t *testing.T, dir string) (m backup.Manifest) {
	_, body, _ := bytes.Cut(must(os.ReadFile(filepath.Join(dir, "manifest")))(t), []byte("\n"))
	check(t, json.Unmarshal(body, &m))
	return m
}

func TestWithRangesDownABackupNamesThemOrSavesTheRest(t *testing.T) {
	t.Parallel()
	const nodes, ranges = 9, 90
	c, dir := newClusterOf(t, nodes, ranges), t.TempDir()
	written := c.spreadKeys(2 * ranges)
	c.putAll(t, written, 10)

	conn := must(rpc.Dial(c.Addrs()[0], nil))(t)
	listed := must(api.NewKVClient(conn).Locate(c.ctx, &api.LocateRequest{Limit: 2 * ranges}))(t).Ranges
	placement := must(api.NewAdminClient(conn).Ranges(c.ctx, &api.RangesRequest{Space: api.Space_SPACE_SYSTEM, Start: []byte(system.Placement), Limit: 1}))(t).Ranges[0].Range
	check(t, conn.Close())
	shared := func(r *api.Range, with []lab.NodeID) (ids []lab.NodeID) {
		for _, member := range r.Replicas {
			if id := lab.NodeID(member.NodeId); slices.Contains(with, id) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	// The three nodes are a majority of the placement range, and of some user range.
	var killed []lab.NodeID
	for i := 0; len(killed) < 3; i++ {
		killed = shared(listed[i].Range, shared(placement, c.IDs()))
	}
	killed = killed[:3]
	var down []*api.Range
	for _, r := range listed {
		if len(shared(r.Range, killed)) == 3 {
			down = append(down, r.Range)
		}
	}
	t.Logf("killing nodes %v takes down %d of %d ranges", killed, len(down), len(listed))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: killed}))

	out, err := c.runCLI("backup", dir, "--max-wait=8s")
	if err == nil || len(must(os.ReadDir(dir))(t)) > 0 || !strings.Contains(out, "add --partial") {
		t.Fatalf("a backup with ranges down gave %v:\n%s", err, out)
	}
	_, refusal, _ := strings.Cut(out, "no backup was made")
	out = must(c.runCLI("backup", dir, "--max-wait=5s", "--partial"))(t)
	t.Log(out)

	manifest := readManifest(t, dir)
	if !manifest.PlacementCached {
		t.Error("the manifest does not say that the placement range was down")
	}
	var missing, want []uint64
	for _, gap := range manifest.Missing {
		if !strings.Contains(refusal, gap.String()) || !strings.Contains(out, gap.String()) {
			t.Errorf("%v is not named:\n%s", gap, refusal)
		}
		for _, id := range gap.Ranges {
			missing = append(missing, uint64(id))
		}
	}
	for _, r := range down {
		want = append(want, r.Id)
	}
	if !slices.Equal(slices.Sorted(slices.Values(missing)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("the manifest lists ranges %v as missing, and %v are down", missing, want)
	}

	c.loseEverything(t)
	if out, err := c.runCLI("restore", dir); err == nil || !strings.Contains(out, manifest.Missing[0].String()) {
		t.Fatalf("restoring a partial backup by default gave %v:\n%s", err, out)
	}
	c.begin(t, "restore", dir, "--partial", fmt.Sprint("--nodes=", nodes)).finish(t)
	kv := c.connect(t)
	written = slices.DeleteFunc(written, func(key string) bool {
		lost := slices.ContainsFunc(down, func(r *api.Range) bool { return keys.Span{Start: r.Start, End: r.End}.Contains([]byte(key)) })
		if _, err := kv.Get(c.ctx, key); errors.Is(err, client.ErrKeysLost) != lost {
			t.Errorf("%s is in a gap: %v, and reading it gave %v", key, lost, err)
		}
		return lost
	})
	must(c.runCLI("lost", "release", "--confirm"))(t)
	var restored []string
	for found, err := range c.connect(t).All(c.ctx, client.Span{}, client.ScanOptions{}) {
		restored = append(restored, string(must(found, err)(t).Key))
	}
	if slices.Sort(written); len(written) == 0 || !slices.Equal(restored, written) {
		t.Errorf("%d keys were restored, and %d were in ranges that were up", len(restored), len(written))
	}
}
