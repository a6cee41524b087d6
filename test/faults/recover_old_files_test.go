//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// Node 3's old files have the last write, so they are chosen until their damage comes to light.
func TestDamageThatARecoveryFindsInOldFilesReachesItsNextPlan(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	kv, value := c.connect(t), make([]byte, 64<<10)
	rand.Read(value)
	check(t, kv.Put(c.ctx, "east/{1}/large", value))
	check(t, kv.Put(c.ctx, "east/{2}/small", nil))
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	must(c.runCLI("put", "--timeout", "30s", "east/{3}/last", "1"))(t)
	c.letFollowersHear(t)
	check(t, c.Stop(c.ctx, 3)) // A clean stop puts the keys in tables.
	must(c.FlipBit(c.ctx, 3, value[1000:1032]))(t)
	check(t, os.WriteFile(filepath.Join(c.Nodes[2].Dir, "log", "MANIFEST"), bytes.Repeat([]byte{0xff}, 64), 0o600))
	for _, id := range []lab.NodeID{1, 2} {
		check(t, c.Wipe(c.ctx, id))
	}
	c.startAll(t, c.IDs()...)
	c.awaitOutput(t, c.Nodes[2], "can no longer be the node")
	// The command stops at damage that its plan did not list, and a repeat confirms the new plan.
	c.within(t, 90*time.Second, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--max-wait", "20s", "--lost", c.lostIDs(t, 1, 2, 3))
		return err
	})
	if !bytes.Equal(must(c.connect(t).Get(c.ctx, "east/{1}/large"))(t).Value, value) {
		t.Error("the value has changed")
	}
}
