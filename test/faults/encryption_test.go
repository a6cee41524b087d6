//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// contents returns every file under the directories, by its path.
func contents(t *testing.T, dirs ...string) map[string][]byte {
	all := map[string][]byte{}
	for _, dir := range dirs {
		check(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
			if err == nil && e.Type().IsRegular() {
				all[path], err = os.ReadFile(path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // Its node has just removed it.
			}
			return err
		}))
	}
	return all
}

func filesWith(t *testing.T, marker string, dirs ...string) (paths []string) {
	for path, content := range contents(t, dirs...) {
		if bytes.Contains(content, []byte(marker)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// awaitKey returns once every node has all its files under its newest data key, and that under the given key.
func (c cluster) awaitKey(t *testing.T, key crypt.Key) {
	t.Helper()
	c.within(t, time.Minute, func(context.Context) error {
		var report struct {
			Nodes []struct {
				Key         string
				Earlier     string `json:"earlier_bytes"`
				Unencrypted string `json:"unencrypted_bytes"`
			}
		}
		out, err := c.runCLI("keys", "status", "--json")
		if err = errors.Join(err, json.Unmarshal([]byte(out), &report)); err != nil {
			return err
		}
		for _, n := range report.Nodes {
			if n.Key != key.ID().String() || n.Earlier != "0" || n.Unencrypted != "0" || len(report.Nodes) != len(c.Nodes) {
				return fmt.Errorf("the keys are %s", out)
			}
		}
		return nil
	})
}

func TestAClusterIsEncryptedAndRotatedUnderLoadAndNoFileShowsItsData(t *testing.T) {
	c, backups, keyFile := newClusterOf(t, 5, 30), t.TempDir(), filepath.Join(t.TempDir(), "key")
	var dirs []string
	for _, n := range c.Nodes {
		dirs = append(dirs, n.Dir)
	}
	newKey := func() crypt.Key {
		key := crypt.NewKey()
		check(t, os.WriteFile(keyFile, key[:], 0o600))
		return key
	}
	// The marker is in a range's boundary, the audit log, a key and a value.
	marker, kv := rand.Text(), c.connect(t)
	check(t, kv.Put(c.ctx, "east/~"+marker, []byte(marker)))
	must(c.runCLI("range", "split", "east/~"+marker))(t)
	var acknowledged receipts
	traffic := must(workload.Start(c.ctx, c.ledger(t), workload.Config{
		Merchants: c.Merchants, Rate: 300, Profile: workload.Night, Seed: newSeed(t, "posts"), Acknowledged: &acknowledged,
	}))(t)
	if len(filesWith(t, marker, dirs...)) < len(dirs) {
		t.Fatal("the marker cannot be found even without encryption")
	}

	key := newKey()
	t.Setenv("LEASEKEEPER_KEY_FILE", keyFile)
	for _, id := range c.IDs() {
		check(t, errors.Join(c.Stop(c.ctx, id), c.Start(c.ctx, id)))
		must(c.Await(c.ctx, c.Formed()))(t)
	}
	c.awaitKey(t, key)
	key = newKey()
	must(c.runCLI("keys", "rotate"))(t)
	// The power fails while the files are being rewritten.
	check(t, errors.Join(c.Inject(c.ctx, lab.Fault{Kind: lab.PowerLoss, Nodes: []lab.NodeID{2}}), c.Start(c.ctx, 2)))
	c.follow(t, backups)
	check(t, kv.Put(c.ctx, "east/~"+marker, []byte("again "+marker)))
	traffic.Stop()
	check(t, traffic.Wait().Err())
	c.awaitSaved(t, backups)
	must(c.scrub(t))(t)

	// A segment of the log is rewritten once the log has left it, which a restart brings about at once.
	for _, id := range c.IDs() {
		check(t, c.Stop(c.ctx, id))
	}
	n, before := c.Nodes[0], contents(t, c.Nodes[0].Dir)
	for _, env := range []string{"LEASEKEEPER_KEY_COMMAND=", "LEASEKEEPER_KEY_COMMAND=echo " + strings.Repeat("ab", 32)} {
		start := exec.CommandContext(c.ctx, binary, "start", "--dir", n.Dir, "--addr", n.Addr, "--region", n.Region)
		start.Env = append(os.Environ(), "LEASEKEEPER_KEY_FILE=", env)
		if out, err := start.CombinedOutput(); err == nil || !strings.Contains(string(out), "encrypted with key "+key.ID().String()) {
			t.Errorf("with %s, the node said: %v\n%s", env, err, out)
		}
	}
	if !maps.EqualFunc(before, contents(t, n.Dir), bytes.Equal) {
		t.Error("a start without the key changed the directory")
	}
	c.startNodes(t, c.IDs()...)
	c.awaitKey(t, key)
	if found := filesWith(t, marker, append(dirs, backups)...); len(found) > 0 {
		t.Errorf("these files have the marker: %v", found)
	}
	for command, want := range map[string]string{"backup " + t.TempDir(): "the cluster is encrypted", "restore --check " + backups: "encrypted with key"} {
		keyless := exec.CommandContext(c.ctx, binary, append(strings.Fields(command), "--addr", n.Addr)...)
		keyless.Env = append(os.Environ(), "LEASEKEEPER_KEY_FILE=")
		if out, err := keyless.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s said: %v\n%s", command, err, out)
		}
	}

	c.loseEverything(t)
	c.begin(t, "restore", backups, "--nodes=5").finish(t)
	if got, err := c.runCLI("get", "east/~"+marker); !strings.Contains(got, "again "+marker) {
		t.Errorf("the restored cluster has %q, %v", got, err)
	}
	found := must(workload.Verify(c.ctx, c.ledger(t), bytes.NewReader(acknowledged.soFar()), workload.DefaultTimeout, func(int64) {}))(t)
	if check(t, found.Err()); found.Posts == 0 {
		t.Error("no post was checked")
	}
}
