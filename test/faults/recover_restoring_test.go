//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
)

// The restore outlives the recovery, and would go on after keys that the rebuilt range lacks.
func TestARecoveryLeavesNoGapInARestore(t *testing.T) {
	t.Parallel()
	const count = 12
	c, dir := newEstate(t, 5, 3), t.TempDir()
	kv, value := c.connect(t), make([]byte, 1<<20)
	rand.Read(value)
	for i := range count {
		check(t, kv.Put(c.ctx, fmt.Sprint("east/{00000001}/", 100+i), value))
	}
	c.begin(t, "backup", dir).finish(t)
	c.loseEverything(t)
	restore := c.begin(t, "restore", "--nodes=5", "--rate=1MiB", dir)
	c.within(t, 30*time.Second, func(context.Context) error {
		if out, _ := c.runCLI("get", "--timeout=1s", "key"); !strings.Contains(out, "only part of a backup") {
			return errors.New(out)
		}
		return nil
	})
	c.hold(t, 2*time.Second)
	c.killAll(t, 4, 5)
	c.hold(t, 4*time.Second)
	c.killAll(t, 1, 2, 3)
	c.startAll(t, 4, 5)

	var lost []string
	for _, n := range c.Nodes[:3] {
		ids := c.idsOf(t, n)
		lost = append(lost, ids[len(ids)-1])
	}
	if out, err := c.runCLI("recover", "--confirm", "--lost", strings.Join(lost, ",")); err != nil {
		if !strings.Contains(out, "restore again") {
			t.Fatal(out)
		}
		c.startAll(t, 1, 2, 3)
	}
	restore.finish(t)
	found := 0
	for _, err := range c.connect(t).All(c.ctx, client.Span{}, client.ScanOptions{KeysOnly: true}) {
		check(t, err)
		found++
	}
	if found != count {
		t.Errorf("the restore succeeded with %d keys of %d", found, count)
	}
}
