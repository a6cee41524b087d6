package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// crampedFS has room for the log and the engine, and none for saved files.
type crampedFS struct {
	vfs.FS
	// honest means that it shows that beforehand, and would let a copy take its reserve.
	honest bool
	// room is what an honest one has above its reserve.
	room uint64
}

func (fs crampedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !fs.honest {
		return fs.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: disk.MaxReserve + fs.room}, nil
}

func (fs crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !fs.honest && strings.Contains(name, ".history") {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestACopyThatCannotBeSavedWaitsForRoomAndRaisesAnAlarm(t *testing.T) {
	for name, meet := range map[string]func(c *site, first, second *node){
		"a replica that stops": func(c *site, first, second *node) { _ = c.offerRange(theRange, first, second) },
		"one that is removed":  func(_ *site, first, second *node) { second.Lifecycle.Forget(withoutNode(first, second)) },
	} {
		for room, honest := range map[string]bool{" at the reserve": true, " with no free block": false} {
			t.Run(name+room, func(t *testing.T) {
				eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
					second := c.forkUnnoticed(first)
					roomy := second.loop.FS
					second.loop.FS = crampedFS{FS: roomy, honest: honest}
					meet(c, first, second)
					if c.advance(3 * time.Second); second.Monitor.Status().Unsaved != 1 {
						t.Errorf("the node reports %d unsaved copies", second.Monitor.Status().Unsaved)
					}
					second.loop.FS = roomy
					c.advance(2 * time.Second)
					files := second.keptFiles()
					if len(files) == 0 || !strings.HasSuffix(files[0], ".history") || len(second.valuesIn(files[:1], "z")) != 1 || second.Monitor.Status().Unsaved > 0 {
						t.Errorf("with room, the node keeps %v and reports %d unsaved copies", files, second.Monitor.Status().Unsaved)
					}
				})
			})
		}
	}
}

func TestACopyIsSavedIfItFitsOnceItIsCompressed(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
		const size = 64 << 10
		c.result(first.write("large", strings.Repeat("x", size)))
		second := c.forkUnnoticed(first)
		second.loop.FS = crampedFS{FS: second.loop.FS, honest: true, room: size / 4}
		_ = c.offerRange(theRange, first, second)
		c.advance(3 * time.Second)
		if kept, unsaved := second.keptValues("large"), second.Monitor.Status().Unsaved; len(kept) == 0 || unsaved > 0 {
			t.Errorf("%d copies have the large value, and %d are unsaved", len(kept), unsaved)
		}
	})
}

// stopTrusting restarts the nodes without the flag.
func (c *site) stopTrusting(nodes ...*node) {
	for _, n := range nodes {
		n.loop.TrustDisk = false
		c.boot(n, c.image(n))
	}
	c.advance(10 * time.Second)
}

func TestDroppingTheFlagErasesNoFork(t *testing.T) {
	meetings := map[string]func(c *site, from, to *node){"a snapshot": func(c *site, from, to *node) { _ = c.offerRange(theRange, from, to) }}
	maps.Copy(meetings, lineagelessMeetings)
	for name, meet := range meetings {
		t.Run(name, func(t *testing.T) {
			c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
			second := c.forkUnnoticed(first)
			c.stopTrusting(second)
			meet(c, first, second)
			if kept := second.keptValues("z"); !slices.Contains(kept, "last") {
				t.Errorf("the kept values are %v", kept)
			}
		})
	}
}

func TestAForkIsRuledOutOnceAllVotersRunTogetherWithNoTrustedDisk(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
	absent := c.other(holder)
	c.halt(absent)
	if c.stopTrusting(c.around(absent)...); !holder.Lifecycle.MayFork() {
		t.Error("a fork was ruled out while a voter was away")
	}
	c.stopTrusting(absent)
	c.boot(holder, c.image(holder))
	if holder.Lifecycle.MayFork() || holder.Replicas.Get(theRange).Lineage.Empty() {
		t.Errorf("a fork is possible: %t, and the lineage is %v", holder.Lifecycle.MayFork(), holder.Replicas.Get(theRange).Lineage)
	}
}

func TestALastWriteStaysInTheLogUntilItHasBeenSaved(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
		second := c.forkUnnoticed(first)
		second.stalled[loop.ChoreLane] = true
		second.Lifecycle.Forget(withoutNode(first, second))
		if c.advance(time.Second); second.Replicas.Count() == 0 {
			t.Error("the replica has gone before its last write is in a file")
		}
	})
}

func TestACopyThatIsOnlyBehindRaisesNoAlarmOnceAllItsVotersRun(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, holder *node) {
		behind, other := c.around(holder)[0], c.around(holder)[1]
		c.result(holder.write("z", "early"))
		c.advance(15 * time.Second)
		c.halt(behind)
		missed := c.image(behind)
		c.passLeases(2, holder, other)
		c.result(holder.write("z", "late"))
		c.halt(holder, other)
		c.boot(behind, missed)
		c.advance(2 * peer.WitnessWait)
		lineagelessMeetings["a snapshot from release 0.2"](c, holder, behind)
		for _, n := range []*node{behind, holder, other} {
			if len(behind.keptFiles()) != 1 {
				t.Errorf("before node %d starts, the alarm is for %v", n.loop.Node, behind.keptFiles())
			}
			c.boot(n, c.image(n))
			c.advance(3 * time.Second)
		}
		if saved := behind.valuesIn(behind.untracedFiles(), "z"); behind.lacksAlarm() == nil || !slices.Equal(saved, []string{"early"}) {
			t.Errorf("the alarm is for %v, and the untraced values are %v", behind.keptFiles(), saved)
		}
	})
}

// The holder crashes before it has recorded how far the other voter had written, so it never refuses that voter's restored disk.
func TestALastWriteIsReportedThoughNoNodeCanRefuseTheRestoredDisk(t *testing.T) {
	c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
	second, restored := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	c.advance(2 * time.Second)
	rolledBack, unflushed := c.image(restored), c.image(first)
	c.result(first.write("z", "last"))
	c.halt(first)
	c.boot(second, c.image(second))
	c.boot(restored, rolledBack)
	c.advance(5 * time.Second)
	c.result(c.holderAmong(second, restored).write("a", "second"))
	c.boot(first, c.withLogOf(first, unflushed))
	c.advance(15 * time.Second)

	if saved := first.valuesIn(slices.Concat(first.keptFiles(), first.untracedFiles()), "z"); !slices.Contains(saved, "last") {
		t.Fatalf("the saved values are %v", saved)
	}
	known.Failure(t, "restore-from-the-last-moment", first.lacksAlarm())
}

func TestAMajorityOfOldDisksMakesAForkPossibleAgain(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
	c.stopTrusting(c.nodes...)
	c.halt(c.around(holder)...)
	for i, old := range c.around(holder) {
		holder.Lifecycle.Doubt(old.loop.Node)
		if c.advance(5 * time.Second); holder.Lifecycle.MayFork() != (i == 1) {
			t.Errorf("with %d old disks of three, a fork is possible: %t", i+1, holder.Lifecycle.MayFork())
		}
	}
}

func TestACopyThatIsTooOldToTraceIsNotSavedOnceAForkIsRuledOut(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
	c.result(holder.write("z", "early"))
	c.stopTrusting(c.nodes...)
	holder = c.holderAmong(c.nodes...)
	behind, other := c.around(holder)[0], c.around(holder)[1]
	c.halt(behind)
	c.result(holder.write("z", "late"))
	c.passLeases(replica.MaxLineage+1, holder, other)
	c.halt(holder, other)
	c.boot(behind, c.image(behind))
	c.advance(2 * peer.WitnessWait)
	if c.must(c.offerRange(theRange, holder, behind)); len(behind.keptFiles()) > 0 {
		t.Errorf("the node keeps %v", behind.keptFiles())
	}
}

func TestACopyThatIsTooOldToTraceRaisesAnAlarmWhileDisksAreTrusted(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
	c.result(holder.write("z", "early"))
	c.advance(15 * time.Second)
	behind, other := c.around(holder)[0], c.around(holder)[1]
	c.halt(behind)
	c.result(holder.write("z", "late"))
	c.passLeases(replica.MaxLineage+1, holder, other)
	c.halt(holder, other)
	c.boot(behind, c.image(behind))
	c.advance(2 * peer.WitnessWait)
	c.must(c.offerRange(theRange, holder, behind))
	for _, n := range c.around(behind) {
		c.boot(n, c.image(n))
	}
	c.advance(5 * time.Second)
	c.must(behind.lacksAlarm())
}

// removedWhileAway has a node of five save its copy and lose its only replica, while some other voters are down.
func removedWhileAway(t *testing.T, count int) (c *site, removed *node, away []*node) {
	c, holder := newTrustingSite(t, version.V2, voters(5)...)
	removed, away = c.around(holder)[0], c.around(holder)[1:1+count]
	c.result(holder.write("z", "early"))
	c.advance(5 * time.Second)
	c.halt(away...)
	c.advance(2 * time.Second)
	removed.Lifecycle.Forget(withoutNode(holder, removed))
	c.advance(3 * time.Second)
	return c, removed, away
}

// That this node never needed the voter does not show that no other majority did.
func TestAnAlarmAwaitsEveryVoterThatMayReturn(t *testing.T) {
	c, removed, _ := removedWhileAway(t, 1)
	c.must(removed.lacksAlarm())
}

func TestOnlyAMajorityWithNoSuspicionSpeaksForReplacedVoters(t *testing.T) {
	for _, test := range []struct {
		replaced       int
		suspect, alarm bool
	}{{2, false, false}, {2, true, true}, {3, false, true}} {
		c, removed, away := removedWhileAway(t, test.replaced)
		removed.loop.Replaced = func(id ranges.NodeID) bool {
			return slices.ContainsFunc(away, func(n *node) bool { return n.loop.Node == id })
		}
		removed.loop.Suspects = func(id ranges.NodeID) bool { return test.suspect && id == away[0].loop.Node }
		if c.advance(3 * time.Second); (removed.lacksAlarm() == nil) != test.alarm {
			t.Errorf("with %+v, the alarm is for %v", test, removed.keptFiles())
		}
	}
}

func TestAnAlarmEndsThoughItsVotersAreNoLongerPeers(t *testing.T) {
	c, removed, away := removedWhileAway(t, 2)
	for _, n := range c.around(removed) {
		if slices.Contains(away, n) {
			c.boot(n, c.image(n))
			c.advance(2 * time.Second)
		}
		n.Lifecycle.Forget(withoutNode(n, n))
		c.advance(5 * time.Second)
	}
	if removed.lacksAlarm() == nil {
		t.Errorf("the alarm is for %v", removed.keptFiles())
	}
}

func TestAnAlarmThatAwaitsAVoterEndsOnceThatIsReplaced(t *testing.T) {
	c, holder := newTrustingSite(t, version.V2, voters(5)...)
	others := c.around(holder)
	behind, gone := others[0], others[1]
	c.halt(others[2:]...)
	c.advance(13 * time.Second)
	c.halt(c.nodes...)
	for _, n := range c.around(gone) {
		c.boot(n, c.image(n))
	}
	c.advance(5 * time.Second)
	behind.Lifecycle.Forget(withoutNode(holder, behind))
	for _, replaced := range []bool{false, true} {
		behind.loop.Replaced = func(node ranges.NodeID) bool { return replaced && node == gone.loop.Node }
		if c.advance(3 * time.Second); (behind.lacksAlarm() == nil) == replaced || len(behind.keptFiles())+len(behind.untracedFiles()) != 1 {
			t.Errorf("with the voter replaced %t, the alarm is for %v, and %v are quiet", replaced, behind.keptFiles(), behind.untracedFiles())
		}
	}
}

// The node that has the write is down for all the time that any disk is trusted.
func TestALastWriteIsSavedThoughItsNodeNeverSawATrustedDisk(t *testing.T) {
	c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	second, restored := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	rolledBack, unflushed := c.image(restored), c.image(first)
	c.advance(2 * time.Second)
	c.result(first.write("z", "last"))
	c.halt(first)
	restored.loop.TrustDisk = true
	c.boot(second, c.image(second))
	c.boot(restored, rolledBack)
	c.advance(5 * time.Second)
	c.result(c.holderAmong(second, restored).write("a", "second"))
	c.halt(restored, second)
	c.boot(first, c.withLogOf(first, unflushed))
	c.advance(time.Second)
	first.Lifecycle.HearOfTrust(second.Lifecycle.LatestTrust()) // It comes with the directory's answer.
	first.Lifecycle.Forget(withoutNode(second, first))
	c.advance(time.Second)
	if c.must(first.lacksAlarm()); !slices.Contains(first.keptValues("z"), "last") {
		t.Errorf("the kept values are %v", first.keptValues("z"))
	}
}

func TestWordOfATrustedDiskIsNewsOnlyOnce(t *testing.T) {
	c, n := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	const aside = "a log that was set aside before"
	if n.Lifecycle.StoredMayFork(aside) {
		t.Error("files may be of a fork, though no disk was trusted")
	}
	for _, word := range []struct {
		start ranges.ProcessID
		news  bool
	}{{7, true}, {7, false}, {6, false}, {8, true}} {
		if n.Lifecycle.HearOfTrust(word.start); n.Lifecycle.MayFork() != word.news || !n.Lifecycle.StoredMayFork(aside) {
			t.Errorf("after %+v a fork is possible: %t, and in older files: %t", word, n.Lifecycle.MayFork(), n.Lifecycle.StoredMayFork(aside))
		}
		c.advance(5 * time.Second)
		c.boot(n, c.image(n))
	}
}

func TestASavedCopyIsCompressed(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V2, false)
	const size = 64 << 10
	c.result(holder.write("z", strings.Repeat("x", size)))
	holder.Lifecycle.StopForked(holder.Replicas.Get(theRange))
	c.await("a copy", func() bool { return len(holder.keptFiles()) > 0 })
	info, err := holder.loop.FS.Stat(holder.keptFiles()[0])
	if c.must(err); info.Size() > size/2 {
		t.Errorf("the copy takes %d bytes", info.Size())
	}
}

// lossAfterTwoTrustedStarts restores and trusts the disks of a majority, which are from before an earlier trusted start
// of the given date. The node with the last write is down meanwhile. It hears of their start only if that is relayed.
func lossAfterTwoTrustedStarts(t *testing.T, earlier ranges.ProcessID, relayed bool) error {
	c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	second, restored := c.around(first)[0], c.around(first)[1]
	// Both disks go back, since a peer that had seen later writes would refuse the other.
	rolledBack, secondRolledBack := c.image(restored), c.image(second)
	for _, n := range c.nodes {
		n.Lifecycle.HearOfTrust(earlier)
	}
	c.advance(5 * time.Second)
	c.halt(second)
	unflushed := c.image(first)
	c.advance(2 * time.Second)
	c.result(first.write("z", "last"))
	c.halt(first)
	restored.loop.TrustDisk, second.loop.TrustDisk = true, true
	c.boot(second, secondRolledBack)
	c.boot(restored, rolledBack)
	c.advance(5 * time.Second)
	c.result(c.holderAmong(second, restored).write("a", "second"))
	c.halt(restored, second)
	c.boot(first, c.withLogOf(first, unflushed))
	if c.advance(time.Second); relayed {
		first.Lifecycle.HearOfTrust(second.Lifecycle.LatestTrust())
	}
	first.Lifecycle.Forget(withoutNode(second, first))
	c.advance(time.Second)
	if kept := first.keptValues("z"); !slices.Contains(kept, "last") {
		return fmt.Errorf("the kept values are %v", kept)
	}
	return first.lacksAlarm()
}

func TestALastWriteIsSavedThoughAnEarlierTrustedStartWasDatedAhead(t *testing.T) {
	// The clocks read 1e18.
	for name, earlier := range map[string]ranges.ProcessID{"with the right date": 1, "that was dated ahead": 2e18} {
		if err := lossAfterTwoTrustedStarts(t, earlier, true); err != nil {
			t.Errorf("after a start %s: %v", name, err)
		}
	}
}

func TestALastWriteIsSavedThoughNobodyRelaysWordOfATrustedStart(t *testing.T) {
	// Release 0.3 relays nothing.
	known.Failure(t, "trusted-start-goes-unheard", lossAfterTwoTrustedStarts(t, 1, false))
}

func TestALastWriteIsSavedThoughATrustedStartIsDatedBeforeAnEarlierOne(t *testing.T) {
	// These processes' IDs are small, as if their clocks were far behind.
	known.Failure(t, "trusted-start-dated-behind", lossAfterTwoTrustedStarts(t, 1<<40, true))
}

func TestTrustSettlesOnceTheClockHasPassedItsLatestStart(t *testing.T) {
	c, n := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	n.Lifecycle.HearOfTrust(ranges.ProcessID(c.now.Wall.Add(10 * time.Second)))
	for _, open := range []bool{true, false} {
		if c.advance(9 * time.Second); n.Lifecycle.MayFork() != open {
			t.Errorf("a fork is possible: %t, want %t", !open, open)
		}
	}
}
