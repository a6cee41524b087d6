package backup_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/testkit/s3test"
)

// together runs a command as each of the given shards at once. All must succeed, and say want.
func (c cluster) together(shards, want string, args ...string) {
	c.t.Helper()
	var running sync.WaitGroup
	for shard := range strings.FieldsSeq(shards) {
		running.Go(func() {
			if code, out := command(c.t.Context(), "", append(c.flags(args...), "--shard", shard)...); code != 0 || !strings.Contains(out, want) {
				c.t.Errorf("shard %s of %q exited %d, want 0 and %q:\n%s", shard, args, code, want, out)
			}
		})
	}
	if running.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
}

func TestMachinesShareABackupAndItsRestore(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create(layout)
	kv := old.dial()
	for _, key := range []string{"a", "b", "c", "empty2", "z"} {
		check(t, kv.Put(t.Context(), key, make([]byte, 200_000)))
	}
	old.together("0/3 1/3 2/3", "4 ranges, 5 keys", "backup", "--parallel=1", dir)
	if left := must(os.ReadDir(dir))(t); len(left) != 4 {
		t.Errorf("the backup has %v, and not a manifest and a file from each shard", left)
	}
	old.expect(2, "from 0 to N-1", "backup", "--shard=3/3", t.TempDir())

	// Shard 0 is run again, and finds the report that shard 1 made for the last run.
	first, again := must(backup.Verify(t.Context(), dir, checking, new(backup.Progress)))(t), t.TempDir()
	writeFile(t, again, "shards/member-1-of-2", nil)
	reported := must(json.Marshal(slices.Concat(first.Pieces[1:2], first.Pieces[3:])))(t)
	writeDocument(t, again, "shards/report-1", fmt.Appendf(nil, `{"backup": %q, "ranges": %s}`, first.ID, reported))
	old.expect(1, "for an earlier run", "backup", "--shard=0/2", again)
	if left := must(os.ReadDir(again))(t); len(left) > 0 {
		t.Errorf("after a shard that had reported, shard 0 left %v", left)
	}

	for _, stopped := range []int{0, 1} {
		dir := t.TempDir()
		var running sync.WaitGroup
		for index := range 2 {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			opts, progress := old.options(), new(backup.Progress)
			opts.Shard, opts.BytesPerSecond = backup.Shard{Index: index, Count: 2}, 1000
			once(t, func() bool { return index == stopped && progress.Bytes.Load() > 0 }, interrupt)
			running.Go(func() {
				_, err := backup.Take(ctx, dir, opts, progress)
				if err == nil || index == 0 && stopped == 1 && !strings.Contains(err.Error(), "shard 1/2: it has stopped") {
					t.Errorf("when shard %d was interrupted, shard %d got %v", stopped, index, err)
				}
			})
		}
		running.Wait()
		if left := must(os.ReadDir(dir))(t); len(left) > 0 {
			t.Errorf("when shard %d was interrupted, they left %v", stopped, left)
		}
	}

	fresh := startNodes(t, "east", "")
	for _, name := range []string{"data-00", "data-01", "data-02"} {
		path := filepath.Join(dir, name)
		check(t, os.Rename(path, path+".moved"))
		fresh.expect(1, name+" is missing", "restore", dir, "--shard=0/4")
		check(t, os.Rename(path+".moved", path))
	}
	fresh.expect(1, "waiting for 'leasekeeper init'", "status")
	// Five shards have only four ranges between them.
	fresh.together("0/5 1/5 2/5 4/5", "opens once", "restore", dir)
	fresh.expect(0, "finished too: [3]", "restore", dir, "--shard=1/5")
	fresh.expect(0, "finished too: [0 1 2]", "restore", dir, "--shard=3/4")
	fresh.expectRefusal("only part of", "get", "--timeout=1s", "a")
	fresh.expect(0, "restored backup", "restore", dir, "--shard=3/5")
	sameKeys(t, everything(t, fresh.dial()), everything(t, kv))
	fresh.expect(0, "already, and was not changed", "restore", dir, "--shard=0/5")
}

func TestABackupInAFailingBucket(t *testing.T) {
	server, old := s3test.Start(t), startNodes(t, "east", "")
	const monday, tuesday = s3test.URL + "/books/monday", s3test.URL + "/books/tuesday"
	at := func(url string) objects.Store {
		return must(objects.At(url, objects.Limits{Timeout: time.Minute, MaxWait: time.Minute}))(t)
	}
	old.create(layout)
	kv := old.dial()
	// One range takes more than one part of an upload.
	for i := range 10 {
		value := make([]byte, batch.MaxValueBytes)
		must(rand.Read(value))(t)
		check(t, kv.Put(t.Context(), fmt.Sprint("big{1}/", i), value))
	}
	check(t, kv.Put(t.Context(), "z", nil))

	server.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.URL.Query().Get("partNumber") == "2" {
			s3test.Refuse(http.StatusForbidden, "QuotaExceeded")(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	})
	old.expect(1, "403 QuotaExceeded", "backup", monday)
	if left, open := must(at(monday).List(t.Context()))(t), server.OpenUploads(t); len(left)+open > 0 {
		t.Errorf("a backup that failed left %v, and %d open uploads", left, open)
	}
	old.expect(1, monday+" has no manifest", "restore", "--check", monday)

	server.Inject(s3test.EveryOther(s3test.LoseAnswer))
	old.expect(0, "11 keys", "backup", monday)
	old.expect(1, `already has "data-00"`, "backup", monday)
	server.Inject(nil)
	old.expect(0, "is whole", "restore", "--check", monday)
	old.together("0/2 1/2", "11 keys", "backup", tuesday)

	// Of two commands that both find a place empty, one succeeds.
	codes := make(chan int)
	for range 2 {
		go func() {
			code, _ := command(t.Context(), "", old.flags("backup", s3test.URL+"/contested")...)
			codes <- code
		}()
	}
	if first, second := <-codes, <-codes; first+second != 1 {
		t.Errorf("two rivals exited %d and %d", first, second)
	}
	old.expect(0, "is whole", "restore", "--check", s3test.URL+"/contested")

	// A backup of 0.2 can be copied into a bucket with any tool.
	for _, file := range must(os.ReadDir(storedSecond))(t) {
		check(t, at(s3test.URL+"/copied").Put(t.Context(), file.Name(), must(os.ReadFile(storedSecond+"/"+file.Name()))(t)))
	}
	old.expect(0, "is whole", "restore", "--check", s3test.URL+"/copied")

	server.Inject(s3test.EveryOther(s3test.BreakHalfway))
	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored backup", "restore", tuesday)
	sameKeys(t, everything(t, fresh.dial()), everything(t, kv))
}
