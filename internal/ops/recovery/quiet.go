package recovery

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// deadAfter is how long every survivor must have gone without hearing a node before it may be given up.
// A node that the command cannot reach may still be talking to its peers, and may hold the newest copy.
const deadAfter = 10 * time.Second

// hearing is the last frame that a survivor had from another node.
type hearing struct {
	node, by ranges.NodeID
	ago      time.Duration
}

// lastHeard returns the latest hearing of a node that did not answer the command and has not been
// given up already. It reports false if there has been none within deadAfter.
func (c *Census) lastHeard() (hearing, bool) {
	latest := hearing{ago: deadAfter}
	for _, h := range c.Hosts {
		for id, millis := range h.GetHeardMillisAgo() {
			node, ago := ranges.NodeID(id), time.Duration(millis)*time.Millisecond
			if ago < latest.ago && c.host(node) == nil && !c.barred(node) {
				latest = hearing{node: node, by: h.Node(), ago: ago}
			}
		}
	}
	return latest, latest.ago < deadAfter
}

// signOfLife says why a process that has not listed its copies may be a running node, or is nil.
//
// It does not guess from the way in which a call failed. A node at its limit on connections hangs up
// just as a proxy for a dead machine does, and a paused node is as mute as any other program.
func (c *Census) signOfLife() error {
	if len(c.Occupied) > 0 {
		addr := c.Occupied[0]
		return fmt.Errorf("the process at %s has yet to list its copies (%s), so it may be a node that is serving or has the newest: "+
			"try again, with a longer --timeout if need be, and check that it has this version and certificates of the same authority. "+
			"Stop it only if it is a proxy or another program, or if its files are to be given up", addr, c.Silences[addr])
	}
	if heard, lately := c.lastHeard(); lately {
		return fmt.Errorf("node %d does not answer this command, but node %d heard it %v ago, so it may be running: "+
			"make it reachable from here, or stop it if its files are to be given up. A node is given up only after %v of silence",
			heard.node, heard.by, heard.ago.Round(100*time.Millisecond), deadAfter)
	}
	return nil
}

// LookWhenQuiet is Look, but first gives nodes that have only just stopped the time to count as dead.
// It tells report if it waits.
func LookWhenQuiet(ctx context.Context, opts Options, report func(doing string)) (*Plan, error) {
	plan, err := Look(ctx, opts)
	if err != nil {
		return nil, err
	}
	heard, lately := plan.lastHeard()
	if !lately || !plan.givesUp() || len(plan.Occupied) > 0 {
		return plan, nil
	}
	report(fmt.Sprintf("waiting until node %d has been silent for %v", heard.node, deadAfter))
	if !system.Pause(ctx, deadAfter-heard.ago+lookEvery) {
		return nil, context.Cause(ctx)
	}
	return Look(ctx, opts)
}
