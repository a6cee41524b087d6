package backup_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/rules/txn"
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
		c.create("split b\nsplit d\n")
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
		c.expect(0, "restored", "restore", "--partial", withoutRange(t, plain, "b", "d"))
		c.expect(0, "", "put", "--", "a", "-101011")
		source := must(must(backup.OpenContinuous(ctx, underLoad, checking))(t).VerifyAt(ctx, time.Now().Add(time.Hour), checking, new(backup.Progress)))(t)
		defer source.Close()
		must(source.Refill(ctx, keys.NewSet(keys.Span{Start: []byte("b")}), c.options(), new(backup.Progress)))(t)
		expectWhole(t, c)

		if resp := addFive(t, c, time.Unix(0, source.IDsBefore).Add(-time.Millisecond)); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
			t.Errorf("an ID that the later backup may have got %v", resp)
		}
		c.expect(0, "", "put", "balance", "0")
		c.lost(1, "add --other-cluster", "restore", stored)
	})
	t.Run("a partial backup", func(t *testing.T) {
		// The range of the key a is missing. Only it knows whether 10 was paid, and the part in e shows that 100 was.
		parts := slices.Concat(transferOf(10, map[string]api.Standing{"a": 0, "b{1}/x": txn.Prepared}),
			transferOf(100, map[string]api.Standing{"a": 0, "c": txn.Prepared, "e": txn.Committed}),
			transferOf(1000, map[string]api.Standing{"b{1}/x": txn.Prepared, "c": txn.Prepared}))
		partial := withoutRange(t, backup.WithPartsInPieces(t, plain, parts), "")
		c := startNodes(t, "east", "")
		var said string
		for shard := range 8 {
			// No flag may change which keys are loaded, since a repeat goes on from the last of them.
			code, out := command(ctx, "", c.flags("restore", "--partial", "--mixed-moments", partial, fmt.Sprintf("--shard=%d/8", shard))...)
			if said += out; code != 0 {
				t.Fatal(said)
			}
		}
		if strings.Count(said, "in key group") != 1 || !strings.Contains(said, `among ["a" "b{1}"]`) {
			t.Errorf("the shards said:\n%s", said)
		}
		c.expect(1, "are lost", "get", "b{1}/x")
		c.lost(0, "so they stay lost", "restore", partial, "--prefix=b{1}", "--confirm")
		c.lost(0, "Restored 3 keys", "restore", partial, "--mixed-moments", "--confirm")
		for key, want := range map[string]string{"b{1}/x": "1000", "c": "1100"} {
			c.expect(0, want, "get", key)
		}
		if resp := addFive(t, c, time.Now()); resp.Error != nil {
			t.Errorf("a new write got %v", resp.Error)
		}
	})
}

// transferOf returns the records of a transaction that adds an amount to each key. A key whose standing is zero has none.
func transferOf(amount int64, legs map[string]api.Standing) (parts []*txn.Record) {
	var groups [][]byte
	for _, key := range slices.Sorted(maps.Keys(legs)) {
		groups = append(groups, keys.Group([]byte(key)))
	}
	id := txn.IDOf(&api.RequestID{UnixMilli: time.Now().Add(-time.Minute).UnixMilli(), Nonce: fmt.Append(nil, amount)})
	for key, standing := range legs {
		r := &txn.Record{Age: txn.Age{ID: id}, Standing: standing, Group: keys.Group([]byte(key)), Groups: groups, Time: 1}
		if r.Open() {
			r.Part = &api.Part{Commuting: true, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: amount}}}}}}
		}
		if standing != 0 {
			parts = append(parts, r)
		}
	}
	return parts
}
