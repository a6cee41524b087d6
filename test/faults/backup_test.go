//go:build faults

package faults

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

var backupMB = flag.Int("backup-mb", 200, "how much data TestBackupAndRestoreInBulk uses")

// job is a backup or a restore that is under way.
type job struct {
	*exec.Cmd
	out   bytes.Buffer
	began time.Time
}

func (c cluster) begin(t *testing.T, args ...string) *job {
	j := &job{Cmd: exec.CommandContext(c.ctx, binary, append(args, "--addr", strings.Join(c.Addrs(), ","))...), began: time.Now()}
	j.Stdout, j.Stderr = &j.out, &j.out
	check(t, j.Start())
	return j
}

func (j *job) finish(t *testing.T) {
	t.Helper()
	if err := j.Wait(); err != nil {
		t.Fatalf("%v: %v\n%s", j.Args[1:], err, &j.out)
	}
	lines := strings.Split(strings.TrimSpace(j.out.String()), "\n")
	t.Logf("%v: %s", round(time.Since(j.began)), lines[len(lines)-1])
}

// loseEverything leaves the nodes running on empty directories.
func (c cluster) loseEverything(t *testing.T) {
	for _, id := range c.IDs() {
		check(t, c.Wipe(c.ctx, id))
	}
	for _, id := range c.IDs() {
		check(t, c.Start(c.ctx, id))
	}
}

// receipts is a record of acknowledged posts that can be read while it grows.
type receipts struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (r *receipts) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.buf.Write(p)
}

func (r *receipts) soFar() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return bytes.Clone(r.buf.Bytes())
}

func TestALedgerBackedUpThroughFailuresReconciles(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	var acknowledged receipts
	traffic, abandon := c.load(t, workload.Night, &acknowledged)
	c.hold(t, 8*time.Second)

	before := acknowledged.soFar()
	// A post takes some ten times the room of its receipt, so this outlasts the faults.
	backup := c.begin(t, "backup", dir, "--timeout=2s", fmt.Sprint("--rate=", len(before)))
	c.hold(t, time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{1}}))
	c.hold(t, time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Pause, Nodes: []lab.NodeID{2}}))
	if _, err := os.Stat(filepath.Join(dir, "manifest")); err == nil {
		t.Fatal("the backup was over before the faults")
	}
	backup.finish(t)
	var plain, stored int64
	for _, piece := range readManifest(t, dir).Pieces {
		plain, stored = plain+piece.Size, stored+piece.Bytes
	}
	t.Logf("%d bytes were compressed to %d", plain, stored)
	abandon()
	if report := traffic.Wait(); report.Wrong > 0 {
		t.Fatal(report.Problems.Err())
	}

	check(t, c.Heal(c.ctx))
	c.loseEverything(t)
	killed := c.begin(t, "restore", dir, "--nodes=9", "--rate=100kB")
	c.hold(t, 8*time.Second)
	check(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the restore was over before it was killed")
	}
	restore := c.begin(t, "restore", dir)
	c.hold(t, time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{3}}))
	restore.finish(t)
	// A node that missed the end has cached a cluster that is closed.
	check(t, c.Start(c.ctx, 3))

	books := c.ledger(t)
	found := must(workload.Verify(c.ctx, books, bytes.NewReader(before), workload.DefaultTimeout, func(int64) {}))(t)
	check(t, found.Err())
	t.Logf("all %d posts acknowledged before the backup are there", found.Posts)

	// Merchants that were first written during the backup must be whole too.
	var audits errgroup.Group
	audits.SetLimit(256)
	merchants := map[ledger.Merchant]bool{}
	for line := range bytes.Lines(acknowledged.soFar()) {
		var post struct {
			Region   string
			Merchant uint32
		}
		if json.Unmarshal(line, &post) != nil {
			continue // The last line may be unfinished.
		}
		if m := (ledger.Merchant{Region: post.Region, Number: post.Merchant}); !merchants[m] {
			merchants[m] = true
			audits.Go(func() error {
				_, err := books.Reconcile(c.ctx, m)
				return err
			})
		}
	}
	check(t, audits.Wait())
	t.Logf("all %d merchants that were ever posted to reconcile", len(merchants))
	check(t, c.AwaitHome(c.ctx, *userRanges))
}

// A tenth of the data is one key group.
//
//lanes:disk
func TestBackupAndRestoreInBulk(t *testing.T) {
	const valueBytes, batchKeys = 256, 1000
	c, dir := newCluster(t), t.TempDir()
	dial := func() *client.Client {
		kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{Timeout: time.Minute}))(t)
		t.Cleanup(func() { check(t, kv.Close()) })
		return kv
	}
	kv := dial()
	var writes errgroup.Group
	writes.SetLimit(48)
	for n := range *backupMB * 1e6 / ((valueBytes + 40) * batchKeys) {
		merchant := n * 7919 % c.Merchants
		if n%10 == 0 {
			merchant = 0
		}
		writes.Go(func() error {
			var b client.Batch
			for i := range batchKeys {
				value := make([]byte, valueBytes)
				rand.Read(value)
				b.Then = append(b.Then, client.Put(fmt.Sprintf("%s/{%08d}/e/%012d", lab.Regions[3*merchant/c.Merchants], merchant, n*batchKeys+i), value))
			}
			_, err := kv.Do(c.ctx, b)
			return err
		})
	}
	check(t, writes.Wait())
	digest := func(kv *client.Client) []byte {
		sum := sha256.New()
		for found, err := range kv.All(c.ctx, client.Span{}, client.ScanOptions{}) {
			check(t, err)
			sum.Write(must(found.MarshalVT())(t))
		}
		return sum.Sum(nil)
	}
	want := digest(kv)

	c.begin(t, "backup", dir).finish(t)
	c.begin(t, "backup", t.TempDir(), "--node-rate=100GB").finish(t)
	c.begin(t, "restore", "--check", dir).finish(t)
	c.loseEverything(t)
	c.begin(t, "restore", dir, "--nodes=9").finish(t)
	if !bytes.Equal(digest(dial()), want) {
		t.Error("the restored keys, values, versions or revisions differ")
	}
}
