package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// halfOf returns the snapshot of a half that the node's range would have had, if it had split at key in the given entry.
func halfOf(n *node, key string, born replica.Position, to *node) []byte {
	st := n.Replicas.Get(theRange).State
	st.Desc = new(*st.Desc)
	st.Desc.ID, st.Desc.Span.Start = 70, []byte(key)
	st.Desc.Generation += 2
	st.Born, st.Applied = born, replica.Position{Index: st.Applied.Index + 200, Term: st.Applied.Term + 5}
	return n.urgentSnapshot(st, to)
}

// Only the first half's snapshot shows the conflict. The node restarts before a later one comes, which makes it look merely behind.
func TestAForkThatWasNoticedOutlastsARestart(t *testing.T) {
	for name, notice := range map[string]func(c *site, n *node){
		"a leader is offered the first half": func(c *site, n *node) {
			if c.offer(n, halfOf(c.other(n), "m", replica.Position{Index: 2, Term: 1}, n)) == nil {
				c.t.Fatal("the snapshot was installed")
			}
		},
		"the copy waits for room": func(c *site, n *node) {
			n.loop.FS = crampedFS{FS: n.loop.FS}
			n.Lifecycle.StopForked(n.Replicas.Get(theRange))
			c.advance(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, n := newSite(t, voters(3)...)
			c.result(n.write("z", "acknowledged"))
			later := halfOf(c.other(n), "t", replica.Position{Index: 100, Term: 5}, n)
			notice(c, n)
			c.halt(c.around(n)...)
			c.boot(n, c.image(n))
			if c.offer(n, later) == nil {
				t.Error("the later half was installed")
			}
			if kept, status := n.keptValues("z"), n.Monitor.Status(); !slices.Equal(kept, []string{"acknowledged"}) || status.Forked != 1 {
				t.Errorf("the node keeps %v, and has stopped %d replicas", kept, status.Forked)
			}
		})
	}
}

func TestAReplicaThatHasReplacedAStoppedOneOutlastsARestart(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	n := c.other(holder)
	n.Lifecycle.StopForked(n.Replicas.Get(theRange))
	c.advance(time.Second)
	c.choose(holder)
	c.await("a snapshot", func() bool { return n.Replicas.Count() > 0 })
	c.boot(n, c.image(n))
	if c.advance(time.Second); n.Replicas.Count() != 1 || n.Monitor.Status().Forked > 0 {
		t.Errorf("the node has %d replicas, and has stopped %d", n.Replicas.Count(), n.Monitor.Status().Forked)
	}
}
