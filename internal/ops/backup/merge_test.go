package backup_test

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/client"
)

// The base has the two ranges apart, and the log has one deleted span that crosses both.
func TestARestoreFollowsADeleteAcrossRangesThatHaveMerged(t *testing.T) {
	ctx, old, dir := t.Context(), startNodes(t, "east", ""), t.TempDir()
	old.create(layout)
	kv := old.dial()
	for _, group := range []string{"b{1}", "b{2}", "b{3}"} {
		var entries client.Batch
		for i := range 400 {
			entries.Then = append(entries.Then, client.Put(fmt.Sprintf("%s/%03d", group, i), []byte("in the base")))
		}
		must(kv.Do(ctx, entries))(t)
		old.expect(0, "now starts at", "range", "split", group)
	}
	// A backup keeps ranges from being sealed for a while, so this waits for that too.
	stop := old.follow(dir)
	awaitPresent(t, dir)
	old.expect(0, "is now part of", "range", "merge", "b{2}", "--timeout=1m")
	old.expect(0, "is now part of", "range", "merge", "b{3}", "--timeout=1m")
	old.expect(0, "no range starts at", "range", "merge", "b{3}")
	old.expect(0, "deleted 1199 keys", "delete", "--from", "b{1}/001", "--to", "b{4}")
	check(t, kv.Put(ctx, "b{2}/007", []byte("after the delete")))
	want, at := everything(t, kv), quietMoment()
	awaitPresent(t, dir)
	stop()

	fresh := startNodes(t, "east", "")
	for shard := range 3 {
		fresh.expect(0, "", "restore", dir, at, fmt.Sprintf("--shard=%d/3", shard))
	}
	sameKeys(t, everything(t, fresh.dial()), want)
}
