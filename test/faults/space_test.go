//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestSpaceReturnsAfterDeletesWithNoFurtherWrites(t *testing.T) {
	t.Parallel()
	const groups, keysEach, valueBytes = 800, 10, 10 << 10
	const written = groups * keysEach * valueBytes
	c := newClusterOf(t, lab.MinNodes, 3)
	kv := c.connect(t)
	// Every hundredth group stays, so that no table can be dropped whole.
	each := func(skipKept bool, op func(key string) client.Op) {
		var all errgroup.Group
		all.SetLimit(16)
		for g := range groups {
			if skipKept && g%100 == 0 {
				continue
			}
			var b client.Batch
			for k := range keysEach {
				b.Then = append(b.Then, op(fmt.Sprintf("east/{space-%04d}/%d", g, k)))
			}
			all.Go(func() error {
				_, err := kv.Do(c.ctx, b)
				return err
			})
		}
		check(t, all.Wait())
	}
	each(false, func(key string) client.Op {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		return client.Put(key, value)
	})
	c.within(t, 30*time.Second, func(context.Context) error {
		for _, n := range c.Nodes {
			if stored := tableBytes(n); stored < written/2 {
				return fmt.Errorf("node %d has flushed only %d bytes", n.ID, stored)
			}
		}
		return nil
	})

	each(true, client.Delete)
	began := time.Now()
	c.within(t, 100*time.Second, func(context.Context) error {
		for _, n := range c.Nodes {
			if stored := tableBytes(n); stored > written/10 {
				return fmt.Errorf("node %d still has %d MB of tables", n.ID, stored>>20)
			}
		}
		return nil
	})
	t.Logf("the space was free after %v", round(time.Since(began)))
	if page := must(kv.Scan(c.ctx, client.Prefix("east/{space-"), client.ScanOptions{}))(t); len(page.KeyValues) != groups/100*keysEach {
		t.Errorf("%d keys are left", len(page.KeyValues))
	}
}

func TestANodeThatCannotCreateTablesSaysSoAtOnce(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, lab.MinNodes, 3)
	kv, state := c.connect(t), filepath.Join(c.Nodes[0].Dir, "state")
	check(t, os.Rename(state, state+".away"))
	// This fills one write buffer, and leaves room in the next.
	for i := range 80 {
		check(t, kv.Put(c.ctx, fmt.Sprint("east/tables/", i), make([]byte, 512<<10)))
	}
	c.within(t, 10*time.Second, func(context.Context) error {
		if out, err := c.runCLI("status", "--check"); err == nil || !strings.Contains(out, "cannot write its tables") {
			return errors.Join(fmt.Errorf("status says:\n%s", out), err)
		}
		return nil
	})
	check(t, os.Rename(state+".away", state))
	c.within(t, 30*time.Second, func(context.Context) error {
		_, err := c.runCLI("status", "--check")
		return err
	})
}

func TestSizesWithNoUnitAreRefused(t *testing.T) {
	t.Parallel()
	for flag, size := range map[string]string{"--cache": "512", "--memtable": "32"} {
		ctx, cancel := context.WithTimeout(suite, 10*time.Second)
		dir := filepath.Join(t.TempDir(), "node")
		out, err := exec.CommandContext(ctx, binary, "start", "--dir", dir, "--addr", fmt.Sprint("127.0.0.1:", must(lab.FreePort(t.Context(), 1))(t)), flag, size).CombinedOutput()
		cancel()
		if _, made := os.Stat(dir); err == nil || made == nil || !strings.Contains(string(out), flag+" is "+size+" bytes") {
			t.Errorf("%s %s gave %v, and:\n%s", flag, size, err, out)
		}
	}
}
