//go:build faults

package faults

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// Machine 3 has the only newer copy, in files that wait for a new ID.
func TestARecoveryRemembersAWaitingNodeThroughRestarts(t *testing.T) {
	t.Parallel()
	for name, waiting := range map[string][]lab.NodeID{"beside members": {3}, "beside others that wait": {3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEstate(t, 5, 3)
			must(c.runCLI("put", raisedKey, "100"))(t)
			c.letFollowersHear(t)
			c.killAll(t, 4, 5)
			must(c.runCLI("put", "--timeout", "30s", raisedKey, "1000"))(t)
			// This takes the write into machine 3's state.
			must(c.runCLI("put", "east/{00000001}/later", ""))(t)
			c.letFollowersHear(t)
			check(t, c.Stop(c.ctx, 3))
			c.killAll(t, 1, 2)
			for _, id := range waiting {
				editFiles(t, c.Nodes[id-1], "log/MANIFEST", nil, func(data []byte, _ int) []byte { return zeroFrom(data, 0) })
			}
			c.startAll(t, 3, 4, 5)
			c.awaitOutput(t, c.Nodes[2], "can no longer be the node")
			c.within(t, 30*time.Second, func(context.Context) error {
				for _, n := range c.Nodes[3:] {
					if saved, _ := os.ReadFile(filepath.Join(n.Dir, "applicants")); bytes.Contains(saved, []byte(c.Nodes[2].Addr)) {
						return nil
					}
				}
				return errors.New("no survivor has saved that machine 3 waits")
			})
			c.killAll(t, 3, 4, 5)
			c.startAll(t, 4, 5)

			lost := c.lostIDs(t, append([]lab.NodeID{1, 2}, waiting...)...)
			c.expectRefused(t, "was waiting for a new ID", "recover", "--confirm", "--lost", lost)
			c.startAll(t, 3)
			c.confirmRecovery(t, "--lost", lost)
			c.awaitValue(t, raisedKey, "1000")
		})
	}
}
