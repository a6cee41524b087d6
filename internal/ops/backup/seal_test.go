package backup_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestARestoreLoadsOnlyWhatItChecked(t *testing.T) {
	ctx, old := t.Context(), startNodes(t, "east", "")
	old.create("split z\n")
	kv := old.dial()
	// Each backup takes several batches to load, and has the same keys with other values.
	take := func() (dir string, kept []*client.KeyValue) {
		for i := range 6 {
			value := make([]byte, batch.MaxValueBytes)
			must(rand.Read(value))(t)
			check(t, kv.Put(ctx, fmt.Sprint("m{1}/", i), value))
		}
		dir = t.TempDir()
		old.expect(0, "6 keys", "backup", "--parallel=1", dir)
		return dir, everything(t, kv)
	}
	monday, want := take()
	tuesday, _ := take()

	mirror, latest := filepath.Join(t.TempDir(), "mirror"), filepath.Join(t.TempDir(), "latest")
	check(t, os.CopyFS(mirror, os.DirFS(monday)))
	check(t, os.Symlink(monday, latest))
	mirrored, linked := must(backup.Verify(ctx, mirror, checking, new(backup.Progress)))(t), must(backup.Verify(ctx, latest, checking, new(backup.Progress)))(t)
	check(t, os.WriteFile(filepath.Join(mirror, "data-00"), must(os.ReadFile(filepath.Join(tuesday, "data-00")))(t), 0o600))
	check(t, os.Remove(latest))
	check(t, os.Symlink(tuesday, latest))

	fresh := startNodes(t, "east", "")
	conn := must(rpc.Dial(fresh.addrs[0], nil))(t)
	defer conn.Close()
	must(admin.SendInit(ctx, api.NewAdminClient(conn), mirrored.Layout().Proto()))(t)
	if _, err := mirrored.Restore(ctx, fresh.options(), new(backup.Progress)); err == nil {
		t.Fatal("a backup that was written over after its check was restored")
	}
	must(linked.Restore(ctx, fresh.options(), new(backup.Progress)))(t)
	sameKeys(t, everything(t, fresh.dial()), want)
}
