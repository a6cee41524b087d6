package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// withParts returns a continuous backup whose base is the backup in dir, and whose log adds the given records.
func withParts(t *testing.T, dir string, parts []*txn.Record) string {
	m, to := must(backup.Verify(t.Context(), dir, checking, new(backup.Progress)))(t), t.TempDir()
	check(t, os.CopyFS(filepath.Join(to, "base-000001"), os.DirFS(dir)))
	at, began := clock.Timestamp(m.Instant.Add(time.Second).UnixMicro()), m.Began.Format(time.RFC3339Nano)
	writeDocument(t, to, "continuous", fmt.Appendf(nil, `{"id": "id", "cluster": %q, "shards": 1}`, m.Cluster))
	writeDocument(t, to, "events/finished-000001", fmt.Appendf(nil, `{"number": 1, "anchors": [1], "timestamp": %d, "began": %q}`, at, began))
	var records []backuplog.Record
	for _, r := range parts {
		records = append(records, backuplog.Record{Kind: backuplog.Part, Key: r.Group, Time: at, Data: append(r.ID[:], r.Encode()...)})
	}
	header := backuplog.Header{Place: backuplog.Place{Backup: "id", Number: 1}, Mark: backuplog.Mark{Time: at, UnixMilli: at.UnixMilli()}}
	writeFile(t, to, "log-0/"+backuplog.Name(1), must(backuplog.Encode(header, records))(t))
	return to
}

// transfers returns a transfer from the key a for each way in which a backup can find one. Their amounts are powers of ten.
func transfers() (parts []*txn.Record) {
	amount := int64(1)
	for i, c := range []struct {
		from, to  api.Standing
		payee     string
		recovered bool
	}{
		{txn.Committed, txn.Prepared, "b{1}/x", false},
		{txn.Prepared, txn.Prepared, "b{1}/x", false},
		{txn.Refused, txn.Prepared, "b{1}/x", false},
		{txn.Committed, txn.Fenced, "c", false},
		{txn.Prepared, txn.Fenced, "d", false},
		{txn.Prepared, txn.Prepared, "z", true},
	} {
		groups := [][]byte{[]byte("a"), keys.Group([]byte(c.payee))}
		leg := func(standing api.Standing, key string, delta int64) {
			r := &txn.Record{Standing: standing, Group: keys.Group([]byte(key)), Groups: groups, Time: 1}
			r.ID = txn.IDOf(&api.RequestID{UnixMilli: time.Now().UnixMilli(), Nonce: []byte{byte(i)}})
			if r.Open() {
				r.Part = &api.Part{Commuting: true, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta}}}}}}
			}
			if c.recovered {
				r.Epoch, r.ExpectedEpochs = 7, []uint64{7, 7}
			}
			if standing != txn.Refused {
				parts = append(parts, r)
			}
		}
		leg(c.from, "a", -amount)
		leg(c.to, c.payee, amount)
		amount *= 10
	}
	return parts
}

func TestBothKindsOfRestoreFinishTheSameTransactions(t *testing.T) {
	ctx, plain := t.Context(), t.TempDir()
	t.Run("backup", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.create("split b\n")
		kv := c.dial()
		for key, sum := range map[string]int64{"a": -1001, "b{1}/w": 5, "b{1}/x": 0, "b{1}/y": 5, "e": 5} {
			must(kv.Do(ctx, client.Batch{Then: []client.Op{client.Add(key, sum)}}))(t)
		}
		c.expect(0, "made backup", "backup", plain)
	})
	underLoad := withParts(t, plain, transfers())
	expectWhole := func(t *testing.T, c cluster) {
		var got string
		for _, kv := range everything(t, c.dial()) {
			got += fmt.Sprintf("%s=%s ", kv.Key, kv.Value)
		}
		if want := "a=-101011 b{1}/w=5 b{1}/x=11 b{1}/y=5 c=1000 e=5 z=100000 "; got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
	t.Run("restore", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.expect(0, "restored", "restore", underLoad)
		expectWhole(t, c)
	})
	t.Run("lost restore", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.expect(0, "restored", "restore", "--partial", withoutRange(t, plain, "b"))
		c.expect(0, "", "put", "--", "a", "-101011")
		source := must(must(backup.OpenContinuous(ctx, underLoad, checking))(t).VerifyAt(ctx, time.Now().Add(time.Hour), checking, new(backup.Progress)))(t)
		defer source.Close()
		must(source.Refill(ctx, keys.NewSet(keys.Span{Start: []byte("b")}), c.options(), new(backup.Progress)))(t)
		expectWhole(t, c)

		var unfenced, unrelated error
		if resp := addFive(t, c, time.Unix(0, source.IDsBefore).Add(-time.Millisecond)); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
			unfenced = fmt.Errorf("an ID that the later backup may have got %v", resp)
		}
		known.Failure(t, "ids-of-a-later-backup", unfenced)
		if code, out := command(ctx, "", append([]string{"lost"}, c.flags("restore", stored)...)...); code == 0 {
			unrelated = fmt.Errorf("another cluster's backup gave: %s", out)
		}
		known.Failure(t, "any-backup-fits-a-restored-cluster", unrelated)
	})
}
