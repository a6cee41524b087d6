package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// reconfigure returns in the turn in which the holder applies the step.
func (c *site) reconfigure(holder *node, change ranges.Step) {
	c.t.Helper()
	var outcome []error
	holder.Replicas.Reconfigure(theRange, holder.Replicas.Get(theRange).State.Desc.Generation, change, func(err error) { outcome = append(outcome, err) })
	c.await("a change of members", func() bool { return len(outcome) > 0 })
	c.must(outcome[0])
}

func (c *site) remove(holder, leaver *node) {
	c.t.Helper()
	c.advance(time.Second)
	c.reconfigure(holder, ranges.Step{Kind: ranges.EnterJoint, Outgoing: leaver.loop.Node})
	c.reconfigure(holder, ranges.Step{Kind: ranges.LeaveJoint})
}

// withLogOf gives an earlier image of a node's disk the node's present log.
func (c *site) withLogOf(n *node, image vfs.FS) vfs.FS {
	c.must(image.RemoveAll("log"))
	_, err := vfs.Clone(n.loop.FS, image, "log", "log")
	c.must(err)
	return image
}

// The power fails as soon as the holder reports the voter gone. Of the three voters that
// are left two return, which were no majority of the four.
func TestAVoterThatIsReportedGoneIsNotNeededAfterAPowerCut(t *testing.T) {
	c, holder := newSite(t, voters(4)...)
	leaver, survivors := c.around(holder)[0], c.around(holder)[1:]
	flushed := []vfs.FS{c.image(survivors[0]), c.image(survivors[1])}
	c.remove(holder, leaver)
	// The two are slow to sync whatever follows the change.
	listed, resumeAt := true, c.now.Add(200*time.Millisecond)
	c.await("the voter to be reported gone", func() bool {
		for _, n := range survivors {
			n.stalled[loop.LogLane] = c.now.Before(resumeAt)
		}
		holder.Replicas.Reports(func(all []stats.Report) { _, listed = all[0].Desc.On(leaver.loop.Node) })
		return !listed
	})
	c.halt(holder, leaver)
	for i, n := range survivors {
		c.boot(n, c.withLogOf(n, flushed[i]))
	}
	c.advance(5 * time.Second)
	c.await("a holder", func() bool { return slices.ContainsFunc(survivors, (*node).serving) })
}
