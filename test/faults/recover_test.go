//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// recoveryPlan is the part of recover's JSON that the tests read.
type recoveryPlan struct {
	Ranges []struct {
		System bool
		Start  string
		Newest *struct {
			Node     int
			OldFiles string `json:"old_files"`
		}
		Damaged []struct{ Start, End string }
	}
	Conflicts []struct{ File string }
}

func (c estate) recoveryPlan(t *testing.T) (plan recoveryPlan) {
	t.Helper()
	c.within(t, 30*time.Second, func(context.Context) error {
		out, err := c.runCLI("recover", "--json")
		if err == nil {
			err = json.Unmarshal([]byte(out), &plan)
		}
		return err
	})
	return plan
}

// lostIDs returns the argument of --lost for the given machines.
func (c estate) lostIDs(t *testing.T, machines ...lab.NodeID) string {
	var ids []string
	for _, id := range machines {
		ids = append(ids, c.firstID(t, c.Nodes[id-1]))
	}
	slices.SortFunc(ids, func(a, b string) int { return strings.Compare(fmt.Sprintf("%9s", a), fmt.Sprintf("%9s", b)) })
	return strings.Join(ids, ",")
}

func (c estate) startAll(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	for _, id := range ids {
		check(t, c.Start(c.ctx, id))
	}
}

func (c estate) expectRefused(t *testing.T, why string, args ...string) {
	t.Helper()
	if out, err := c.runCLI(args...); err == nil || !strings.Contains(out, why) {
		t.Fatalf("%v gave %v, want a refusal with %q:\n%s", args, err, why, out)
	}
}

func (c estate) confirmRecovery(t *testing.T, args ...string) {
	t.Helper()
	began := time.Now()
	out := must(c.runCLI(append([]string{"recover", "--confirm"}, args...)...))(t)
	t.Logf("recovered in %v:\n%s", round(time.Since(began)), out)
}

// letFollowersHear outlasts the ticks on which the slowest followers get an entry.
func (c estate) letFollowersHear(t *testing.T) { c.hold(t, time.Second) }

// TestThreeWipedDisksOfFiveAreRecovered follows docs/backup.md. One survivor has missed a
// split and the last writes, and the other has those writes only in its log.
func TestThreeWipedDisksOfFiveAreRecovered(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	c.writeEverywhere(t, "older")
	c.letFollowersHear(t)
	c.killAll(t, 5)
	const splitOff = "east/{00000040}/mark"
	must(c.runCLI("range", "split", "east/{00000040}"))(t)
	must(c.runCLI("put", splitOff, "right half"))(t)
	written := c.writeEverywhere(t, "newer")
	c.letFollowersHear(t)
	c.killAll(t, 1, 2, 3, 4)
	// A survivor that hears no leader cannot learn what it has missed.
	for id := range lab.NodeID(3) {
		check(t, c.Wipe(c.ctx, id+1))
	}
	c.startAll(t, 1, 2, 3, 4, 5)

	lost := c.lostIDs(t, 1, 2, 3)
	c.within(t, 30*time.Second, func(context.Context) error {
		out, err := c.runCLI("recover")
		if err == nil && !strings.Contains(out, "rebuild 34 ranges with: --lost "+lost+" --confirm") {
			err = fmt.Errorf("the plan is:\n%s", out)
		}
		return err
	})
	c.expectRefused(t, "recover by themselves if it returns", "recover", "--confirm", "--lost", c.lostIDs(t, 1, 2))
	c.expectRefused(t, "is running, so it is not lost", "recover", "--confirm", "--lost", c.lostIDs(t, 1, 2, 3, 4))

	// The command gives up after its first step each time, and a survivor crashes in between.
	for range 2 {
		c.expectRefused(t, "safe to repeat", "recover", "--confirm", "--lost", lost, "--max-wait", "1ns")
	}
	c.killAll(t, 4)
	c.startAll(t, 4)
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", lost)
		return err
	})
	written.expect(t)
	if got := must(c.runCLI("get", splitOff))(t); strings.TrimSpace(got) != "right half" {
		t.Errorf("%s reads %q", splitOff, got)
	}
	c.awaitCheck(t)
	must(c.runCLI("range", "split", "west/{00002000}"))(t)
	c.writeEverywhere(t, "recovered").expect(t)
}

// TestRangesThatLostAMajorityAreRecoveredWhileOthersServe also brings the lost nodes back,
// with intact disks on which they are still a majority.
func TestRangesThatLostAMajorityAreRecoveredWhileOthersServe(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 15, 10*identityRanges)
	kv, keys := c.connect(t), c.spreadKeys(10*identityRanges)
	putEach := func(keys []string, value string) {
		var puts sync.WaitGroup
		for _, key := range keys {
			puts.Go(func() {
				if err := kv.Put(c.ctx, key, []byte(value)); err != nil {
					t.Errorf("%s: %v", key, err)
				}
			})
		}
		puts.Wait()
	}
	expectEach := func(keys []string, value string) {
		t.Helper()
		for _, key := range keys {
			if got := must(kv.Get(c.ctx, key))(t); string(got.Value) != value {
				t.Fatalf("%s reads %v, want %q", key, got, value)
			}
		}
	}
	putEach(keys, "before")
	c.letFollowersHear(t)
	var three []lab.NodeID
	for _, n := range c.sharers(t) {
		three = append(three, n.ID)
	}
	var down, up []string
	for i, voters := range c.machines(t, false) {
		// The ranges are listed in key order, and so are these.
		if key := slices.Sorted(slices.Values(keys))[i]; slices.ContainsFunc(three, func(id lab.NodeID) bool { return !slices.Contains(voters, id) }) {
			up = append(up, key)
		} else {
			down = append(down, key)
		}
	}
	c.killAll(t, three...)
	putEach(up, "meanwhile")
	if plan := c.recoveryPlan(t); len(plan.Ranges) != len(down) {
		t.Fatalf("the plan has %d ranges, and %d are down", len(plan.Ranges), len(down))
	}

	read, write := c.slowest(t, kv, up[:20], func() { c.confirmRecovery(t, "--lost", c.lostIDs(t, three...)) })
	t.Logf("%d ranges were down. The others' slowest read took %v, and their slowest write %v", len(down), round(read), round(write))
	if max(read, write) > 3*time.Second {
		t.Error("the recovery held up healthy ranges")
	}
	expectEach(down, "before")
	expectEach(up[20:], "meanwhile")
	putEach(down, "after")

	c.startAll(t, three...)
	for _, id := range three {
		for _, key := range down {
			// Whether or not it can answer yet, it must never answer from its old disk.
			if out, err := c.runCLI("get", "--addr", c.Nodes[id-1].Addr, "--timeout", "1s", key); err == nil && strings.TrimSpace(out) != "after" {
				t.Fatalf("machine %d reads %s as %q", id, key, out)
			}
		}
		c.awaitNewID(t, c.Nodes[id-1])
	}
	c.awaitCheck(t)
	expectEach(down, "after")
}

func TestRangesWithNoCopyAtAllStartEmptyOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 12, identityRanges)
	keys := slices.Sorted(slices.Values(c.writeEverywhere(t, "before").keys()))
	c.letFollowersHear(t)
	// Every replica of the liveness range goes, and every replica of one user range.
	users := c.machines(t, false)
	lost := c.machines(t, true)[0]
	unshared := func(voters []lab.NodeID) []lab.NodeID {
		return slices.DeleteFunc(slices.Clone(voters), func(id lab.NodeID) bool { return slices.Contains(lost, id) })
	}
	lost = append(lost, unshared(slices.MinFunc(users, func(a, b []lab.NodeID) int { return len(unshared(a)) - len(unshared(b)) }))...)
	sentBefore := idFrom(time.Now())
	c.killAll(t, lost...)
	expect := func(ofGone string) {
		t.Helper()
		for i, key := range keys {
			want, timeout := "before", "10s"
			if len(unshared(users[i])) == 0 {
				want, timeout = ofGone, "1s"
			}
			if got, _ := c.runCLI("get", "--timeout", timeout, key); !strings.Contains(got, want) {
				t.Fatalf("%s gives %q, want %q", key, got, want)
			}
		}
	}
	c.confirmRecovery(t, "--lost", c.lostIDs(t, lost...))
	expect("'leasekeeper status' shows what is down")
	c.confirmRecovery(t, "--lost", c.lostIDs(t, lost...), "--create-empty")
	expect("are lost")
	for _, id := range lost {
		check(t, c.Wipe(c.ctx, id))
	}
	c.startAll(t, lost...)
	c.awaitOnlyLostKeys(t)
	expect("are lost")
	must(c.runCLI("lost", "release", "--confirm"))(t)
	expect("not found")
	// The range cannot know whether keys that come back from a backup have this write.
	emptied := keys[slices.IndexFunc(users, func(voters []lab.NodeID) bool { return len(unshared(voters)) == 0 })]
	c.within(t, time.Minute, func(ctx context.Context) error {
		resp, err := api.NewKVClient(dialNode(t, c.Nodes[c.IDs(lost...)[0]-1])).Do(ctx, addUnder(sentBefore, emptied, 5))
		if resp.GetError().GetCode() != api.Code_CODE_ID_TOO_OLD {
			return fmt.Errorf("a write from before the recovery got %v: %w", resp, err)
		}
		return nil
	})
	must(c.runCLI("put", emptied, "new"))(t)
	c.awaitCheck(t)
}

// An ID that is dated ahead is still current after the recovery, so only the backup can show that it was used.
func TestAWriteIsNotRepeatedInARangeThatStartedEmptyAndWasRefilled(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 12, identityRanges)
	key := slices.Min(c.writeEverywhere(t, "0").keys())
	add := func(id *api.RequestID, through lab.NodeID) (resp *api.Response) {
		t.Helper()
		kv := api.NewKVClient(dialNode(t, c.Nodes[through-1]))
		c.within(t, time.Minute, func(ctx context.Context) (err error) {
			resp, err = kv.Do(ctx, addUnder(id, key, 5))
			if resp.GetResult() == nil && resp.GetError().GetCode() != api.Code_CODE_ID_TOO_OLD {
				return fmt.Errorf("the write got %v: %w", resp, err)
			}
			return nil
		})
		return resp
	}
	ids := []*api.RequestID{idFrom(time.Now()), idFrom(time.Now().Add(5 * time.Minute))}
	for _, id := range ids {
		add(id, 1)
	}
	saved := filepath.Join(t.TempDir(), "backup")
	must(c.runCLI("backup", saved))(t)
	c.letFollowersHear(t)

	lost := c.machines(t, false)[0]
	c.killAll(t, lost...)
	c.confirmRecovery(t, "--lost", c.lostIDs(t, lost...), "--create-empty")
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("lost", "restore", saved, "--confirm")
		return err
	})
	for _, id := range ids {
		resp := add(id, c.IDs(lost...)[0])
		if got := strings.TrimSpace(must(c.runCLI("get", key))(t)); got != "10" {
			t.Fatalf("two writes of 5 made %s, after a repeat got %v", got, resp)
		}
	}
}

// awaitOnlyLostKeys waits until lost keys are the one reason why the check fails.
func (c estate) awaitOnlyLostKeys(t *testing.T) {
	t.Helper()
	c.within(t, settleTimeout, func(context.Context) error {
		var status struct{ Problems []string }
		out, err := c.runCLI("status", "--json")
		if err == nil {
			err = json.Unmarshal([]byte(out), &status)
		}
		if err != nil || len(status.Problems) == 0 || slices.ContainsFunc(status.Problems, func(p string) bool { return !strings.Contains(p, "are lost") }) {
			return fmt.Errorf("the status is %s: %w", out, err)
		}
		return nil
	})
}

// editFiles changes each file of a dead node that has the given bytes, from their last occurrence.
func editFiles(t *testing.T, n lab.Node, pattern string, marker []byte, edit func(data []byte, at int) []byte) {
	t.Helper()
	edited := false
	for _, path := range must(filepath.Glob(filepath.Join(n.Dir, pattern)))(t) {
		data := must(os.ReadFile(path))(t)
		if at := bytes.LastIndex(data, marker); at >= 0 {
			check(t, os.WriteFile(path, edit(data, at), 0o600))
			edited = true
		}
	}
	if !edited {
		t.Fatalf("no file %s in %s has %q", pattern, n.Dir, marker)
	}
}

func zeroFrom(data []byte, at int) []byte {
	clear(data[at:])
	return data
}

// logMarker is repeated, so that one copy lies whole within a sector of the log.
const logMarker = "a write to look for in the log;"

// TestAClusterWhoseLogsAreAllDamagedIsRecoveredFromItsOldFiles leaves no node that could admit another.
func TestAClusterWhoseLogsAreAllDamagedIsRecoveredFromItsOldFiles(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "only in the logs")
	c.letFollowersHear(t)
	must(c.runCLI("put", "last", logMarker+logMarker))(t)
	c.letFollowersHear(t)
	c.killAll(t, c.IDs()...)
	for _, n := range c.Nodes {
		editFiles(t, n, "log/*.seg", []byte(logMarker), zeroFrom)
	}
	c.startAll(t, c.IDs()...)
	for _, n := range c.Nodes {
		c.awaitOutput(t, n, "can no longer be the node")
	}
	for _, r := range c.recoveryPlan(t).Ranges {
		if r.Newest == nil || r.Newest.OldFiles == "" {
			t.Fatalf("the range at %q would be rebuilt from %+v", r.Start, r.Newest)
		}
	}
	c.confirmRecovery(t, "--lost", c.lostIDs(t, c.IDs()...))
	written.expect(t)
	c.awaitCheck(t)
}

// Neither survivor has the whole key group, and each has what the other lacks.
func TestAKeyGroupThatIsDamagedInEverySurvivorIsPutTogether(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	key := func(i int) string { return fmt.Sprint("east/{00000040}/", i) }
	kv, values := c.connect(t), make([][]byte, 7)
	for i := range values {
		values[i] = make([]byte, 64<<10)
		rand.Read(values[i])
		check(t, kv.Put(c.ctx, key(i), values[i]))
	}
	// Followers apply a write only once a later entry tells them of its commit.
	check(t, kv.Put(c.ctx, key(len(values)), nil))
	c.letFollowersHear(t)
	// A clean stop puts the keys in tables.
	for _, id := range c.IDs() {
		check(t, c.Stop(c.ctx, id))
	}
	for id, value := range map[lab.NodeID][]byte{4: values[1], 5: values[5]} {
		editFiles(t, c.Nodes[id-1], "state/*.sst", value[1000:1032], func(data []byte, at int) []byte {
			clear(data[at : at+32])
			return data
		})
	}
	for id := range lab.NodeID(3) {
		check(t, c.Wipe(c.ctx, id+1))
	}
	c.startAll(t, c.IDs()...)
	// The damage comes to light as the copies are read. Until its extent is known, the command may stop and ask again.
	c.recoveryPlan(t)
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, 1, 2, 3))
		return err
	})
	for i, want := range values {
		if !bytes.Equal(must(kv.Get(c.ctx, key(i)))(t).Value, want) {
			t.Errorf("%s has changed", key(i))
		}
	}
	// A repeated confirmation accepts whatever the new plan gives up, so the last key must be looked for too.
	must(kv.Get(c.ctx, key(len(values))))(t)
}

func TestARangeThatIsDamagedOnEveryReplicaLosesOnlyThoseKeys(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "sound")
	const doomed, before, after = "east/{00000040}/doomed", "east/{00000020}/padding", "east/{00000060}/padding"
	kv, values := c.connect(t), map[string][]byte{}
	// These are in the doomed key's group, and in other blocks.
	const beside, unsaved = "east/{00000040}/padding", "east/{00000040}/unsaved"
	for _, key := range []string{before, doomed, beside, after} {
		values[key] = make([]byte, 64<<10)
		rand.Read(values[key])
		check(t, kv.Put(c.ctx, key, values[key]))
	}
	saved := t.TempDir()
	must(c.runCLI("backup", saved))(t)
	must(c.runCLI("put", unsaved, "after the backup"))(t)
	// Followers apply a write only once a later entry tells them of its commit.
	must(c.runCLI("put", "east/{00000070}/later", ""))(t)
	c.letFollowersHear(t)
	// A clean stop puts the keys in tables.
	for _, id := range c.IDs() {
		check(t, c.Stop(c.ctx, id))
	}
	// The other two values each have one good copy, on different machines.
	for key, machines := range map[string][]lab.NodeID{doomed: c.IDs(), before: c.IDs(2), after: c.IDs(4)} {
		for _, id := range machines {
			editFiles(t, c.Nodes[id-1], "state/*.sst", values[key][1000:1032], func(data []byte, at int) []byte {
				// More than one bit, so that no search for the flipped one can mend it.
				clear(data[at : at+32])
				return data
			})
		}
	}
	c.startAll(t, c.IDs()...)
	c.within(t, time.Minute, func(ctx context.Context) error {
		if out, err := c.runCLI("get", "--timeout", "1s", doomed); err == nil {
			t.Fatalf("a key with no good copy reads %.40q", out)
		}
		if plan := c.recoveryPlan(t); len(plan.Ranges) == 0 {
			return fmt.Errorf("the plan is %+v", plan)
		}
		return nil
	})
	c.confirmRecovery(t)
	written.expect(t)
	for _, key := range []string{before, after} {
		if !bytes.Equal(must(kv.Get(c.ctx, key))(t).Value, values[key]) {
			t.Errorf("%s has changed", key)
		}
	}
	c.awaitOnlyLostKeys(t)
	c.killAll(t, c.IDs()...)
	c.startAll(t, c.IDs()...)
	c.awaitOnlyLostKeys(t)
	if _, err := kv.Get(c.ctx, doomed); !errors.Is(err, client.ErrKeysLost) {
		t.Errorf("reading the damaged key gave %v", err)
	}
	must(kv.Get(c.ctx, unsaved))(t)
	c.expectRefused(t, "add --survivors", "lost", "restore", saved, "--confirm")
	survivors := filepath.Join(t.TempDir(), "survivors")
	must(c.runCLI("lost", "restore", saved, "--survivors", survivors, "--confirm"))(t)
	for _, key := range []string{doomed, beside} {
		if !bytes.Equal(must(kv.Get(c.ctx, key))(t).Value, values[key]) {
			t.Errorf("%s was not restored", key)
		}
	}
	if _, err := kv.Get(c.ctx, unsaved); !errors.Is(err, client.ErrNotFound) || !bytes.Contains(must(os.ReadFile(survivors))(t), []byte("after the backup")) {
		t.Errorf("a write from after the backup is not in the file, or reads with %v", err)
	}
	c.awaitCheck(t)
}
