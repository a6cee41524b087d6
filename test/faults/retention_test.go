//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// Small accounts and an archived one are retired while their holder is killed and their range splits.
// The cluster is then rebuilt from a backup, which has only the pointers.
func TestRetiredEntriesOutlastAKillASplitAndARestore(t *testing.T) {
	c := newClusterOf(t, 5, 3)
	kv, cold, backup := c.connect(t), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	books, large := ledger.New(kv), ledger.Merchant{Region: "east", Number: 1}
	var posts []ledger.MerchantPosting
	for n := range 8000 {
		m := large
		if n%2 == 1 {
			m.Number = uint32(2 + n/2%40)
		}
		posts = append(posts, ledger.MerchantPosting{Merchant: m, Posting: ledger.Posting{ID: fmt.Sprint(n), Amount: int64(n), Data: []byte(rand.Text())}})
	}
	for _, outcome := range must(books.PostEach(c.ctx, posts))(t) {
		check(t, outcome.Err)
	}
	must(books.Archive(c.ctx, large, 500))(t)
	statements := func() string {
		return must(c.runCLI("ledger", "statement", "east/1", "--csv"))(t) + must(c.runCLI("ledger", "statement", "east/30", "--csv"))(t)
	}
	want, holder := statements(), must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Get(large.String())}}))(t).Node

	must(c.runCLI("ledger", "retention", "set", "east/", "--hot", "1s", "--cold", cold))(t)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{lab.NodeID(holder)}}))
	must(c.runCLI("range", "split", "east/{00000020"))(t)
	c.within(t, time.Minute, func(ctx context.Context) error {
		left := 0
		for found, err := range kv.All(ctx, client.Prefix("east/"), client.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return err
			} else if key := string(found.Key); strings.Contains(key, "}/e/") || strings.Contains(key, "~e/blocks/") {
				left++
			}
		}
		if left != 41 {
			return fmt.Errorf("%d entries and blocks are left, and not only each account's newest", left)
		}
		return nil
	})
	if statements() != want {
		t.Fatal("a statement has changed")
	}
	check(t, c.Start(c.ctx, lab.NodeID(holder)))

	must(c.runCLI("backup", backup))(t)
	c.loseEverything(t)
	c.begin(t, "restore", backup, "--nodes=5").finish(t)
	check(t, os.Rename(cold, cold+".away"))
	must(c.ledger(t).Post(c.ctx, large, ledger.Posting{ID: "after the restore", Amount: 0}))(t)
	if out, err := c.runCLI("ledger", "statement", "east/30"); err == nil || !strings.Contains(out, "cold-unavailable") {
		t.Errorf("with no objects, a statement gets %v", err)
	}
	check(t, os.Rename(cold+".away", cold))
	for _, outcome := range must(c.ledger(t).PostEach(c.ctx, posts[:200]))(t) {
		if outcome.Err != nil || !outcome.Value.Repeat {
			t.Fatalf("a repeat gets %+v", outcome)
		}
	}
	if regexp.MustCompile(`.*after the restore.*\n`).ReplaceAllString(statements(), "") != want {
		t.Error("the restore has changed a statement")
	}
	must(c.runCLI("ledger", "reconcile", "--all"))(t)
}
