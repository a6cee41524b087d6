package node

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

var storeAs = flag.String("store", "", "write a cluster's directories to this file under testdata")

// storedPort is below the kernel's ports and above lab.FreePort's. Nodes opened from a
// stored directory call their old addresses, where no other test must be listening.
const storedPort = 32600

func stopAll(nodes []*testNode) {
	var stopping sync.WaitGroup
	for _, n := range nodes {
		stopping.Go(n.stop)
	}
	stopping.Wait()
}

func nodesIn(t *testing.T, dir string) (nodes []*testNode) {
	for i := range 5 {
		n := newNode(t)
		n.cfg.Dir, n.cfg.Moved = filepath.Join(dir, fmt.Sprint(i+1)), true
		nodes = append(nodes, n)
	}
	return nodes
}

// passForOriginal migrates a stored directory, and hides that it is a copy. It then needs no confirmation,
// so its ranges wait for all five voters, as after a real migration, and start no epoch that could leave a slow one out.
func (n *testNode) passForOriginal() {
	dir, err := datadir.Open(datadir.Options{FS: vfs.Default, Path: n.cfg.Dir, Region: n.cfg.Region, Migrate: true})
	must(n.t, err)
	must(n.t, errors.Join(dir.ProveCurrent(), dir.Close()))
}

func dialAll(t *testing.T, nodes []*testNode) *client.Client {
	for _, n := range nodes {
		n.awaitPage("/readyz", "200 OK")
	}
	kv, err := client.Dial(t.Context(), []string{nodes[0].cfg.Addr}, client.Options{})
	must(t, err)
	t.Cleanup(func() { kv.Close() })
	return kv
}

// listing has every key, value, version and revision.
func listing(t *testing.T, kv *client.Client) string {
	var text strings.Builder
	for found, err := range kv.All(t.Context(), client.Span{}, client.ScanOptions{}) {
		must(t, err)
		fmt.Fprintf(&text, "%q %q %d %d %d\n", found.Key, found.Value, found.Version, found.CreateRevision, found.ModRevision)
	}
	return text.String()
}

// Each of these files is what some release left on five nodes' disks.
func TestStoredDirectoriesAreServed(t *testing.T) {
	if *storeAs != "" {
		storeCluster(t, filepath.Join("testdata", *storeAs))
	}
	t.Parallel()
	archives, _ := filepath.Glob("testdata/format-*.zip")
	if len(archives) == 0 {
		t.Fatal("no cluster is stored")
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) { serveStored(t, path) })
	}
}

// An operator may move to new machines and migrate in one step. The confirmation starts an epoch, and a
// slow node of format 1 that misses it saves its copies, so this says nothing about alarms.
func TestConfirmedCopiesOfStoredDirectoriesAreMigratedAndServed(t *testing.T) {
	t.Parallel()
	dir := unzip(t, filepath.Join("testdata", "format-1.zip"))
	want, err := os.ReadFile(filepath.Join(dir, "keys"))
	must(t, err)
	nodes := nodesIn(t, dir)
	for _, n := range nodes {
		n.cfg.Migrate, n.cfg.TrustDisk = true, true
	}
	startAll(nodes)
	kv := dialAll(t, nodes)
	if got := listing(t, kv); got != string(want) {
		t.Errorf("the cluster has\n%s\nand had\n%s", got, want)
	}
	must(t, kv.Put(t.Context(), "a", nil))
}

func unzip(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	return dir
}

func serveStored(t *testing.T, path string) {
	dir := unzip(t, path)
	want, err := os.ReadFile(filepath.Join(dir, "keys"))
	must(t, err)

	nodes := nodesIn(t, dir)
	for _, n := range nodes {
		n.passForOriginal()
	}
	startAll(nodes)
	kv := dialAll(t, nodes)
	if got := listing(t, kv); got != string(want) {
		t.Errorf("the cluster has\n%s\nand had\n%s", got, want)
	}
	for _, key := range []string{"a", "m{1}/count", "z"} {
		must(t, kv.Put(t.Context(), key, nil))
	}
	policies, err := api.NewAdminClient(nodes[0].conn()).ListPlacement(t.Context(), &api.ListPlacementRequest{})
	if err != nil || len(policies.Policies) != 1 {
		t.Errorf("the policies are %v, %v", policies, err)
	}
	// Four nodes could hide that the fifth had set its files aside, or lost its cache.
	for _, n := range nodes {
		if log := n.logged(); strings.Contains(log, "old_files=") || strings.Contains(log, "cannot read") {
			t.Errorf("the node in %s did not open whole", n.cfg.Dir)
		}
		for line := range strings.Lines(n.logged()) {
			// A busy machine can make a node stall or lag for a moment, whatever it has stored.
			slow := strings.Contains(line, "the disk makes no progress") || strings.Contains(line, "slower than the rest of its region")
			if strings.Contains(line, "level=ERROR") && !slow {
				t.Errorf("the node in %s logged %s", n.cfg.Dir, line)
			}
		}
	}
}

// storeCluster leaves the directories as a crash would: some writes and a split are
// only in the log.
func storeCluster(t *testing.T, path string) {
	ctx, dir, flushed := t.Context(), t.TempDir(), t.TempDir()
	nodes := nodesIn(t, dir)
	for i, n := range nodes {
		n.cfg.Addr = fmt.Sprintf("127.0.0.1:%d", storedPort+i)
	}
	write := func(kv *client.Client, round string) {
		for _, key := range []string{"a", "\x00\xff", "gone " + round, "z", "z " + round} {
			must(t, kv.Put(ctx, key, []byte(round)))
		}
		_, err := kv.Do(ctx, client.Batch{If: []client.Condition{client.Missing("m{1}/" + round)}, Then: []client.Op{
			client.Add("m{1}/count", 7), client.Put("m{1}/"+round, []byte("#"), client.InValue(0, 1, 4)),
		}})
		must(t, err)
		_, err = kv.DeleteRange(ctx, client.Prefix("gone"))
		must(t, err)
	}

	startAll(nodes)
	nodes[0].awaitPage("/readyz", "init")
	_, err := admin.SendInit(ctx, api.NewAdminClient(nodes[0].conn()), &api.InitRequest{
		Nodes: 5, SplitKeys: [][]byte{[]byte("m")}, Policies: []*api.PlacementPolicy{{Prefix: []byte("m"), Regions: []string{"east"}}},
	})
	must(t, err)
	write(dialAll(t, nodes), "flushed")
	stopAll(nodes)
	must(t, os.CopyFS(flushed, os.DirFS(dir)))

	startAll(nodes)
	kv := dialAll(t, nodes)
	write(kv, "logged")
	eventually(t, func() error {
		_, err := api.NewAdminClient(nodes[0].conn()).Split(ctx, &api.SplitRequest{Key: []byte("y")})
		return err
	})
	write(kv, "split")
	must(t, os.WriteFile(filepath.Join(dir, "keys"), []byte(listing(t, kv)), 0o600))
	stopAll(nodes)
	for _, n := range nodes {
		engine := filepath.Join(filepath.Base(n.cfg.Dir), "state")
		must(t, os.RemoveAll(filepath.Join(dir, engine)))
		must(t, os.Rename(filepath.Join(flushed, engine), filepath.Join(dir, engine)))
	}

	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	must(t, errors.Join(w.AddFS(os.DirFS(dir)), w.Close(), os.MkdirAll("testdata", 0o755)))
	must(t, os.WriteFile(path, archive.Bytes(), 0o644))
}
