package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/cli"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/testkit/s3test"
)

// follow starts 'backup --follow'. The function that it returns stops that at once, and gives its output.
func (c cluster) follow(args ...string) (stop func() string) {
	return c.followExpecting(0, append(args, "--stop-wait=0")...)
}

// followExpecting is follow for a command that may save the last writes, and must then exit with the given code.
func (c cluster) followExpecting(wantCode int, args ...string) (stop func() string) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	output := make(chan string, 1)
	go func() {
		code, out := command(ctx, "", c.flags(append([]string{"backup", "--follow"}, args...)...)...)
		if code != wantCode {
			c.t.Errorf("following %q exited %d:\n%s", args, code, out)
		}
		output <- out
	}()
	stop = sync.OnceValue(func() string {
		interrupt()
		return <-output
	})
	c.t.Cleanup(func() { stop() })
	return stop
}

// awaitPresent returns a backup's windows, once it can restore the time of this call.
func awaitPresent(t *testing.T, location string) []backup.Window {
	t.Helper()
	for now := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		var out strings.Builder
		var checked struct {
			To      time.Time
			Windows []backup.Window
		}
		if cli.Run(t.Context(), []string{"restore", "--check", "--json", location}, strings.NewReader(""), &out, io.Discard) == 0 {
			check(t, json.Unmarshal([]byte(out.String()), &checked))
		}
		if checked.To.After(now) {
			return checked.Windows
		}
		if time.Since(now) > 2*time.Minute || t.Failed() {
			t.Fatalf("the backup has not reached %v: %s", now, &out)
		}
	}
}

// quietMoment returns a time that no write is close to, as an argument for restore.
func quietMoment() string {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return "--at=" + time.Now().Format(time.RFC3339Nano)
}

func TestARestoreToJustBeforeABadDeploy(t *testing.T) {
	ctx, old, dir := t.Context(), startNodes(t, "east", ""), t.TempDir()
	old.create(layout)
	kv := old.dial()
	var entries client.Batch
	for i := range 400 {
		entries.Then = append(entries.Then, client.Put(fmt.Sprintf("b{1}/%03d", i), []byte("in the base")))
	}
	must(kv.Do(ctx, entries))(t)
	write := func(value string, keys ...string) {
		for _, key := range keys {
			check(t, kv.Put(ctx, key, []byte(value)))
		}
	}
	write("in the base", "a", "gone", "z")

	stopFirst, stopSecond := old.follow(dir, "--shard=0/2"), old.follow(dir, "--shard=1/2")
	awaitPresent(t, dir)
	old.expect(1, "is kept by 2 shards", "backup", "--follow", dir)
	old.expect(1, "already has", "backup", dir)
	write("in the log", "a", "c", "d", "empty", "y")
	stopFirst()
	stopSecond()

	// Nothing is following, and these are saved later from the nodes' history.
	must(kv.Delete(ctx, "gone"))(t)
	old.expect(0, "deleted 400 keys", "delete", "--prefix", "b{1}/")
	write("after a delete of its span", "b{1}/007")
	want, at := everything(t, kv), quietMoment()
	write("by the bad deploy", "a", "b{1}/008", "gone", "new", "z")
	stopFirst, stopSecond = old.follow(dir, "--shard=0/2"), old.follow(dir, "--shard=1/2")
	if windows := awaitPresent(t, dir); len(windows) != 1 || strings.Contains(stopFirst()+stopSecond(), "taking a base") {
		t.Errorf("it did not go on from where it had stopped: %v", windows)
	}

	fresh := startNodes(t, "east", "")
	fresh.expect(2, "RFC 3339", "restore", dir, "--at=yesterday")
	fresh.expect(1, "nothing as early", "restore", dir, "--at=2020-01-01T00:00:00Z")
	fresh.expect(1, "not continuous", "restore", stored, "--at=2020-01-01T00:00:00Z")
	fresh.expect(0, fmt.Sprintf(" %d keys", len(want)), "restore", "--check", dir, at)
	fresh.expect(0, "opens once", "restore", dir, at, "--shard=1/2")
	fresh.expect(1, "holds part of backup", "restore", dir, "--shard=0/2")
	fresh.expect(0, "restored", "restore", dir, at, "--shard=0/2")
	sameKeys(t, everything(t, fresh.dial()), want)
	fresh.expect(0, "", "put", "a", "after the restore")
	fresh.expect(1, "is a backup of cluster", "backup", "--follow", dir, "--shard=0/2")

	segment := filepath.Join(dir, "log-1", "000000000003")
	check(t, os.Truncate(segment, must(os.Stat(segment))(t).Size()-1))
	fresh.expect(1, "000000000003: the file is damaged", "restore", "--check", dir)
}

func TestACleanStopSavesEveryAcknowledgedWrite(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create(layout)
	kv := old.dial()
	stop := old.followExpecting(0, dir, "--stop-wait=1m")
	awaitPresent(t, dir)
	for _, key := range []string{"a", "z"} {
		check(t, kv.Put(t.Context(), key, []byte("just before the stop")))
	}
	out := stop()

	saved := must(backup.OpenContinuous(t.Context(), dir, backup.Options{Timeout: time.Minute, Patience: time.Minute}))(t)
	windows := must(saved.Check(t.Context(), backup.Options{}, new(backup.Progress)))(t)
	if want := "saved through " + windows[0].To.Format(backup.TimeLayout); !strings.Contains(out, want) {
		t.Errorf("it did not say %q:\n%s", want, out)
	}
	fresh := startNodes(t, "east", "")
	fresh.expect(0, "The backup's last moment is", "restore", dir)
	sameKeys(t, everything(t, fresh.dial()), everything(t, kv))

	stop = old.followExpecting(1, dir, "--stop-wait=1ns")
	awaitPresent(t, dir)
	if out := stop(); !strings.Contains(out, "may lack the last writes") || !strings.Contains(out, "saved through") {
		t.Errorf("a stop that ran out of time said:\n%s", out)
	}
}

func TestAContinuousBackupOutlastsAnOutageOfItsBucket(t *testing.T) {
	const location = s3test.URL + "/continuous"
	server, old := s3test.Start(t), startNodes(t, "east", "")
	old.create(layout)
	kv := old.dial()
	stop := old.follow(location)
	awaitPresent(t, location)

	refused := make(chan struct{}, 1)
	server.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		s3test.Refuse(http.StatusForbidden, "AccessDenied")(w, r, server)
		if r.Method == http.MethodPut && len(refused) == 0 {
			refused <- struct{}{}
		}
	})
	check(t, kv.Put(t.Context(), "a", []byte("during the outage")))
	<-refused
	server.Inject(nil)
	if windows := awaitPresent(t, location); len(windows) != 1 {
		t.Errorf("the windows are %v:\n%s", windows, stop())
	}
	stop()

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "The backup's last moment is", "restore", location)
	sameKeys(t, everything(t, fresh.dial()), everything(t, kv))
}

func TestReleasingLostKeysStartsANewBase(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.expect(0, "are unavailable until", "restore", "--partial", withoutRange(t, stored, "b"))
	stop := old.follow(dir)
	awaitPresent(t, dir)
	old.lost(0, `"released":true`, "release", "--confirm", "--json")
	old.expect(0, "", "put", "c", "after the release")
	windows := awaitPresent(t, dir)
	if out := stop(); len(windows) != 2 || !strings.Contains(out, "the log has a gap") {
		t.Fatalf("the windows are %v:\n%s", windows, out)
	}
	old.expect(0, "which the cluster had lost", "restore", "--check", dir, "--at", windows[0].To.Format(backup.TimeLayout))
	old.expect(0, "is whole", "restore", "--check", dir, "--at", windows[1].From.Format(backup.TimeLayout))
}

func TestAContinuousBackupNamesTheKeyThatItNeeds(t *testing.T) {
	c, dir := startNodes(t, "east", ""), t.TempDir()
	c.create(layout)
	stop := c.follow(dir, "--key-command=echo "+strings.Repeat("ab", 32))
	for len(must(filepath.Glob(filepath.Join(dir, "continuous")))(t)) == 0 && !t.Failed() {
		time.Sleep(20 * time.Millisecond)
	}
	stop()
	c.expect(1, "it is encrypted with key", "restore", "--check", dir, "--key-command=echo "+strings.Repeat("cd", 32))
}
