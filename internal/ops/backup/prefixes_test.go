package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ops/backup"
)

func TestABackupOfAPrefixDecidesTheTransactionsThatCrossItsEdge(t *testing.T) {
	var dir string
	parent := t.TempDir()
	var before int64
	t.Run("backup", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.create("split eu/b\n")
		c.expect(0, "made partial", "backup", "--prefix=zz/", filepath.Join(parent, "other"))
		kv, acknowledged := c.dial(), new(atomic.Int64)
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		part := func(op client.Op) client.Part { return client.Part{Batch: client.Batch{Then: []client.Op{op}}} }
		for i := range 8 {
			writers.Go(func() {
				for ctx.Err() == nil {
					a, b, c := client.Add(fmt.Sprint("eu/a", i), 1), client.Add(fmt.Sprint("eu/b", i), -1), client.Put(fmt.Sprint("us/", i), []byte("secret"))
					if _, err := kv.Transact(ctx, part(a), part(b), part(c)); err == nil {
						acknowledged.Add(1)
					}
				}
			})
		}
		for try := 0; ; try++ {
			dir, before = filepath.Join(parent, fmt.Sprint(try)), acknowledged.Load()
			c.expect(0, "only the keys under eu/", "backup", "--prefix=eu/", dir)
			v := must(backup.Verify(t.Context(), dir, checking, new(backup.Progress)))(t)
			if len(v.Undecided) > 0 || len(v.Pieces) != 2 || bytes.Contains(bytes.Join(v.Poll.Votes, nil), []byte("secret")) || try == 500 {
				t.Fatalf("backup %d has %d ranges, %d undecided parts and the votes %q", try, len(v.Pieces), len(v.Undecided), v.Poll.Votes)
			}
			if len(v.Poll.Votes) > 0 && before > 0 {
				return
			}
		}
	})
	sums := func(t *testing.T, c cluster) (a, b int64) {
		kv := c.dial()
		read := func(key string) int64 {
			result := must(kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Get(key)}}))(t)
			if len(result.Ops[0].Kvs) == 0 {
				return 0
			}
			return must(strconv.ParseInt(string(result.Ops[0].Kvs[0].Value), 10, 64))(t)
		}
		for i := range 8 {
			a, b = a+read(fmt.Sprint("eu/a", i)), b+read(fmt.Sprint("eu/b", i))
		}
		if a != -b || a < before {
			t.Errorf("the keys add up to %d and %d, and %d transactions had been acknowledged", a, b, before)
		}
		return a, b
	}
	var restored int64
	t.Run("restore", func(t *testing.T) {
		c := startNodes(t, "east", "")
		for shard := range 2 {
			c.expect(0, "", "restore", "--partial", dir, "--shard="+strconv.Itoa(1-shard)+"/2")
		}
		c.expect(1, "are lost", "get", "us/1")
		restored, _ = sums(t, c)
	})
	t.Run("lost restore", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.expect(0, "restored", "restore", "--partial", filepath.Join(parent, "other"))
		c.lost(0, "Restored", "restore", dir, "--prefix=eu/", "--confirm")
		if a, _ := sums(t, c); a != restored {
			t.Errorf("%d transactions are in the keys, and a restore had %d", a, restored)
		}
	})
}
