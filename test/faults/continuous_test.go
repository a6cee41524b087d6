//go:build faults

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// follow starts a continuous backup, and returns a function that kills it.
func (c cluster) follow(t *testing.T, dir string) (kill func()) {
	j := c.begin(t, "backup", "--follow", dir)
	kill = func() {
		_ = j.Process.Kill() // It may have been killed already.
		_ = j.Wait()
	}
	t.Cleanup(func() {
		if kill(); t.Failed() {
			t.Logf("the continuous backup said:\n%s", &j.out)
		}
	})
	return kill
}

func (c cluster) restorable(dir string) ([]backup.Window, error) {
	var checked struct{ Windows []backup.Window }
	out, err := exec.CommandContext(c.ctx, binary, "restore", "--check", "--json", dir).Output()
	if err != nil {
		return nil, fmt.Errorf("checking the backup: %w: %s", err, out)
	}
	err = json.Unmarshal(out, &checked)
	return checked.Windows, err
}

// awaitSaved returns the backup's windows once it can restore the time of this call.
func (c cluster) awaitSaved(t *testing.T, dir string) (windows []backup.Window) {
	t.Helper()
	now := time.Now()
	c.within(t, time.Minute, func(context.Context) (err error) {
		if windows, err = c.restorable(dir); err == nil && windows[len(windows)-1].To.Before(now) {
			err = fmt.Errorf("the backup has only %v", windows)
		}
		return err
	})
	return windows
}

func (c cluster) awaitBackupAge(t *testing.T, want string, holds func(seconds float64) bool) {
	t.Helper()
	c.within(t, time.Minute, func(ctx context.Context) error {
		metrics, err := c.Nodes[len(c.Nodes)-1].Metrics(ctx)
		if err != nil {
			return err
		}
		age, err := metrics.Sum("leasekeeper_backup_age_seconds")
		if err == nil && !holds(age) {
			err = fmt.Errorf("the backup's age is %v s, want %s", age, want)
		}
		return err
	})
}

func TestLosingEveryMachineLosesAtMostFifteenSeconds(t *testing.T) {
	t.Parallel()
	const atRisk = 15 * time.Second
	c, dir := newClusterOf(t, 5, 30), t.TempDir()
	var acknowledged receipts
	loading, abandon := context.WithCancel(c.ctx)
	defer abandon()
	// The other regions' ranges are idle, which holds marks back the longest.
	cfg := workload.Config{Merchants: c.Merchants, Region: "east", Rate: 300, Profile: workload.Night, Seed: newSeed(t, "posts"), Acknowledged: &acknowledged}
	traffic := must(workload.Start(loading, c.ledger(t), cfg))(t)
	kill := c.follow(t, dir)
	c.awaitSaved(t, dir)
	c.hold(t, 3*time.Second)
	posts := acknowledged.soFar()
	c.hold(t, atRisk)
	c.awaitBackupAge(t, "under 15 s", func(age float64) bool { return age > 0 && age < atRisk.Seconds() })

	kill()
	lostAt := time.Now()
	abandon()
	traffic.Wait()
	c.loseEverything(t)
	lost := lostAt.Sub(must(c.restorable(dir))(t)[0].To)
	if t.Logf("the last %v were lost", round(lost)); lost > atRisk {
		t.Errorf("that is over %v", atRisk)
	}
	c.begin(t, "restore", dir, "--nodes=5", "--at", lostAt.Format(time.RFC3339Nano)).finish(t)
	posts = posts[:bytes.LastIndexByte(posts, '\n')+1]
	found := must(workload.Verify(c.ctx, c.ledger(t), bytes.NewReader(posts), workload.DefaultTimeout, func(int64) {}))(t)
	if check(t, found.Err()); found.Posts == 0 {
		t.Error("no post was checked")
	}
}

func TestAContinuousBackupStartsAgainAfterARecovery(t *testing.T) {
	t.Parallel()
	c, dir := newEstate(t, 5, 3), t.TempDir()
	kill := c.follow(t, dir)
	check(t, c.connect(t).Put(c.ctx, "balance", []byte("before")))
	c.awaitSaved(t, dir)

	c.killAll(t, 1, 2, 3)
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, 1, 2, 3))
		return err
	})
	check(t, c.connect(t).Put(c.ctx, "balance", []byte("after")))
	if windows := c.awaitSaved(t, dir); len(windows) < 2 {
		t.Errorf("the log goes on across the recovery: %v", windows)
	}

	// Of two commands for one shard, whichever is second with a segment stops.
	kill()
	stopped := make(chan *job, 2)
	rivals := []*job{c.begin(t, "backup", "--follow", dir), c.begin(t, "backup", "--follow", dir)}
	for _, j := range rivals {
		go func() {
			_ = j.Wait() // Its output says why it ended.
			stopped <- j
		}()
	}
	if j := <-stopped; !strings.Contains(j.out.String(), "another command is following") {
		t.Errorf("one of two rivals said:\n%s", &j.out)
	}
	for _, j := range rivals {
		_ = j.Process.Kill() // One has ended already.
	}
	<-stopped

	c.awaitBackupAge(t, "it to go on rising", func(age float64) bool { return age > 12 })
	must(c.runCLI("backup", "--forget"))(t)
	c.awaitBackupAge(t, "0", func(age float64) bool { return age == 0 })
}
