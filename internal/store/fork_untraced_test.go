package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

func (n *node) untracedPath(name string) string {
	return n.loop.FS.PathJoin(n.loop.FS.PathDir(n.loop.LogDir), lifecycle.UntracedName, name)
}

// untracedFiles returns the paths of everything that the node has saved without an alarm.
func (n *node) untracedFiles() (paths []string) {
	names, err := n.loop.FS.List(n.untracedPath(""))
	if !errors.Is(err, fs.ErrNotExist) {
		n.cluster.must(err)
	}
	for _, name := range names {
		paths = append(paths, n.untracedPath(name))
	}
	return paths
}

// tailValues returns what the writes in a file of tails have put at the key.
func (n *node) tailValues(data []byte, key string) (values []string) {
	for lines := json.NewDecoder(bytes.NewReader(data)); lines.More(); {
		var line struct{ Change json.RawMessage }
		var change api.Change
		n.cluster.must(lines.Decode(&line))
		n.cluster.must(protojson.Unmarshal(line.Change, &change))
		for _, put := range change.Puts {
			if string(put.Key) == key {
				values = append(values, string(put.Value))
			}
		}
	}
	return values
}

// lacksAlarm returns an error unless the node's status shows a kept copy.
func (n *node) lacksAlarm() error {
	if n.Monitor.Status().Conflicts == 0 {
		return errors.New("the node's status shows no kept copy")
	}
	return nil
}

// fillUntraced gives the node as many untraced copies as release 0.3 would take.
func (n *node) fillUntraced() {
	n.cluster.must(disk.MakeDir(n.loop.FS, n.untracedPath("")))
	for i := range 1024 {
		n.cluster.must(disk.WriteFile(n.loop.FS, n.untracedPath(fmt.Sprint(i, ".history")), nil))
	}
}

// forkUnnoticed gives "z" two histories, of which the first has the later term and the longer log. It returns a halted node of
// each. The second has applied the value "second", and has logged "last" without learning of its commit. No node knows of the restored disk.
func (c *site) forkUnnoticed(first *node) (second *node) {
	second, restored := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(restored)
	c.passLeases(8, first, restored)
	c.result(first.write("z", "first"))
	c.halt(first)

	c.boot(second, missed)
	c.boot(restored, rolledBack)
	second.Peers.SetDraining(true)
	c.advance(5 * time.Second)
	for _, value := range []string{"second", "last"} {
		c.result(c.holderAmong(restored).write("z", value))
	}
	c.halt(restored)
	c.advance(5 * time.Second)
	return second
}

// withoutNode returns the next descriptor of from's range, if it removed the other node.
func withoutNode(from, gone *node) *ranges.Descriptor {
	return without(*from.Replicas.Get(theRange).State.Desc, gone)
}

func without(desc ranges.Descriptor, gone *node) *ranges.Descriptor {
	desc.Generation++
	desc.Replicas = slices.DeleteFunc(slices.Clone(desc.Replicas), func(r ranges.Replica) bool { return r.Node == gone.loop.Node })
	return &desc
}

// lineagelessMeetings are the ways in which from's history replaces to's replica with nothing to compare it by.
var lineagelessMeetings = map[string]func(c *site, from, to *node){
	"a snapshot from release 0.2": func(c *site, from, to *node) {
		from.Replicas.Get(theRange).Lineage = replica.Lineage{}
		// The sender must not have to send it again.
		outcome := errors.New("the snapshot is still on its way")
		to.ReceiveSnapshot(bytes.NewReader(from.urgentSnapshot(from.Replicas.Get(theRange).State, to)), func(err error) { outcome = err })
		c.advance(time.Second)
		c.must(outcome)
	},
	"a removal that is read in the directory": func(c *site, from, to *node) {
		to.Lifecycle.Forget(withoutNode(from, to))
		c.advance(time.Second)
		if to.Replicas.Count()+to.Lifecycle.Leftovers.Count() > 0 {
			c.t.Error("the replica is still there")
		}
	},
}

func TestWhatHasNoLineageDestroysNothingOfAnotherHistory(t *testing.T) {
	for name, meet := range lineagelessMeetings {
		t.Run(name, func(t *testing.T) {
			eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
				second := c.forkUnnoticed(first)
				meet(c, first, second)
				if got := second.keptValues("z"); !slices.Equal(got, []string{"second", "last"}) {
					t.Errorf("the saved values are %v", got)
				}
				c.must(second.lacksAlarm())
			})
		})
	}
}

// The other history has split the range, so its snapshot replaces only some of the copy's keys.
func TestASnapshotOfAHalfWithNoLineageDestroysNothingOfAnotherHistory(t *testing.T) {
	for name, id := range map[string]ranges.ID{"the range itself": theRange, "its right half": rightHalf} {
		t.Run(name, func(t *testing.T) {
			c, first := newSiteIn(t, api.Space_SPACE_USER, version.V2, false)
			second, restored := c.splitThenRestore(api.Space_SPACE_USER, first)
			c.writeSecondHistory(api.Space_SPACE_USER, second, restored)
			first.Replicas.Get(id).Lineage = replica.Lineage{}
			c.must(c.offerRange(id, first, second))
			c.advance(time.Second)
			if a, z := second.keptValues("a"), second.keptValues("z"); len(a) != 1 || !slices.Equal(z, []string{"second"}) {
				t.Errorf("the kept values are %v and %v", a, z)
			}
			c.must(second.lacksAlarm())
		})
	}
}

func TestWordOfARemovalFromThePreviousReleaseDestroysNothingOfAnotherHistory(t *testing.T) {
	c, first := newSiteIn(t, api.Space_SPACE_USER, version.V2, false)
	second := c.removeThenRestore(first)
	first.Replicas.Get(theRange).Lineage = replica.Lineage{}
	c.advance(20 * time.Second)
	if got := second.keptValues("z"); !slices.Equal(got, []string{"second"}) || second.Replicas.Count() > 0 {
		t.Errorf("the kept values are %v, and the node has %d replicas", got, second.Replicas.Count())
	}
}

// By its position, the second history's copy is a part of the log that the recovery continues.
func TestARecoveryOfAnUnnoticedForkDestroysNothingOfTheOtherHistory(t *testing.T) {
	for name, onSecond := range map[string]bool{"the rebuilt range sends a snapshot": false, "the node rebuilds it from other files": true} {
		t.Run(name, func(t *testing.T) {
			c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, true)
			second := c.forkUnnoticed(first)
			if onSecond {
				c.recoverOnto(second, first, false, second)
			} else {
				c.halt(second)
				c.boot(first, c.image(first))
				c.advance(2 * peer.WitnessWait)
				c.recoverFrom(first, false, second)
				c.boot(second, c.image(second))
			}
			c.advance(20 * time.Second)
			if live, saved := c.copiesOf("z", second), second.keptValues("z"); !slices.Equal(live, []string{"first", "last"}) || !slices.Equal(saved, []string{"last"}) {
				t.Errorf("the key's kept values are %v, and all its copies %v", saved, live)
			}
		})
	}
}

func TestAnyNumberOfUntracedCopiesIsSaved(t *testing.T) {
	for name, meet := range lineagelessMeetings {
		t.Run(name, func(t *testing.T) {
			eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
				second := c.forkUnnoticed(first)
				second.fillUntraced()
				meet(c, first, second)
				if kept := second.keptValues("z"); !slices.Equal(kept, []string{"second", "last"}) {
					t.Errorf("the kept values are %v", kept)
				}
			})
		})
	}
}

// forgetQuarters splits the range in four, and has the directory tell one node that all four have removed it. It returns that node.
func (c *site) forgetQuarters(holder *node) *node {
	gone := c.other(holder)
	for i, key := range []string{"t", "m", "f"} {
		holder.Replicas.Split(theRange, []byte(key), rightHalf+ranges.ID(i), c.must)
		c.advance(2 * time.Second)
	}
	c.halt(c.around(gone)...)
	for _, e := range gone.Replicas.All() {
		gone.Lifecycle.Forget(without(*e.Desc, gone))
	}
	return gone
}

// Copies that were written together would each find room, however far they then went into the reserve.
func TestUntracedCopiesAreSavedOneAtATime(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, holder *node) {
		gone := c.forgetQuarters(holder)
		// A step runs all the jobs that the workers have been given.
		for saved := 0; saved < 4; saved++ {
			c.await("another copy", func() bool { return len(gone.untracedFiles()) > saved })
			if files := gone.untracedFiles(); len(files) > saved+1 {
				t.Fatalf("one step took the node from %d files to %v", saved, files)
			}
		}
		c.await("the removals", func() bool { return gone.Replicas.Count()+gone.Lifecycle.Leftovers.Count() == 0 })
	})
}

func TestByDefaultNothingUntracedIsSaved(t *testing.T) {
	for name, meet := range lineagelessMeetings {
		t.Run(name, func(t *testing.T) {
			c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
			behind, other := c.around(holder)[0], c.around(holder)[1]
			c.result(holder.write("z", "early"))
			c.halt(behind)
			missed := c.image(behind)
			c.passLeases(2, holder, other)
			c.result(holder.write("z", "late"))
			c.halt(holder, other)
			c.boot(behind, missed)
			c.advance(2 * peer.WitnessWait)
			if meet(c, holder, behind); len(behind.untracedFiles())+behind.Monitor.Status().Conflicts > 0 {
				t.Errorf("the node has saved %v, and keeps %v", behind.untracedFiles(), behind.keptValues("z"))
			}
		})
	}
}

func TestWhatCanBeTracedIsNotSaved(t *testing.T) {
	for name, event := range map[string]func(c *site, holder, other *node){
		"a change of holder":               func(c *site, holder, other *node) { c.passLeases(2, holder, other) },
		"a removal that it applies itself": func(c *site, holder, other *node) { c.remove(holder, other) },
		"word of a removal from its own holder, on release 0.2": func(c *site, holder, other *node) {
			c.advance(time.Second)
			r := holder.Replicas.Get(theRange)
			gone, _ := r.State.Desc.On(other.loop.Node)
			was := r.State.Desc
			r.State.Desc, r.Lineage = withoutNode(holder, other), replica.Lineage{}
			holder.Lifecycle.TellRemoved(r, gone)
			r.State.Desc = was
			c.await("the removal", func() bool { return other.Replicas.Count() == 0 })
		},
		"a removal that the replica has missed, with some leases": func(c *site, holder, other *node) {
			c.halt(other)
			missed := c.image(other)
			c.passLeases(2, holder, c.oldDisk(holder, other))
			c.result(holder.write("z", "late"))
			c.remove(holder, other)
			c.boot(other, missed)
			c.await("the removal", func() bool { return other.Replicas.Count() == 0 })
		},
		"a recovery from a copy with the same writes": func(c *site, holder, other *node) {
			if !holder.loop.Version.Allows(version.RecoveryEpochs) {
				c.t.Skip("this recovery starts an epoch")
			}
			c.halt(c.nodes...)
			c.boot(holder, c.image(holder))
			c.advance(2 * peer.WitnessWait)
			c.recoverFrom(holder, false, other)
			c.boot(other, c.image(other))
			c.await("a snapshot", func() bool { return other.Monitor.Status().SnapshotsInstalled > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, holder *node) {
				c.result(holder.write("z", "early"))
				event(c, holder, c.other(holder))
				c.advance(5 * time.Second)
				for _, n := range c.nodes {
					if files := n.untracedFiles(); len(files) > 0 {
						t.Errorf("node %d has saved %v", n.loop.Node, files)
					}
				}
			})
		})
	}
}
