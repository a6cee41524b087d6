package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/ledger"
)

// addFive sends a write whose request ID is the same for the same time. As every caller must, it repeats
// one whose outcome is unknown, which a lease that moves in a new cluster can cause.
func addFive(t *testing.T, c cluster, at time.Time) *api.Response {
	conn := must(rpc.Dial(c.addrs[0], nil))(t)
	defer conn.Close()
	req := &api.Request{
		Id:    &api.RequestID{UnixMilli: at.UnixMilli(), Nonce: make([]byte, batch.NonceBytes)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte("balance"), Delta: 5}}}}},
	}
	resp := must(api.NewKVClient(conn).Do(t.Context(), req))(t)
	if resp.Error.GetCode() == api.Code_CODE_OUTCOME_UNKNOWN {
		return must(api.NewKVClient(conn).Do(t.Context(), req))(t)
	}
	return resp
}

func TestARestoredClusterRefusesRequestIDsFromBeforeIt(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create("split b\n")
	first := time.Now()
	if resp := addFive(t, old, first); resp.Error != nil {
		t.Fatal(resp.Error)
	}
	old.expect(0, "1 key", "backup", dir)

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored", "restore", dir)
	fresh.expect(0, "5", "get", "balance")
	if resp := addFive(t, fresh, first); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("a repeat of a write that the backup has got %v", resp)
	}
	if resp := addFive(t, fresh, time.Now()); resp.Error != nil || resp.Result.Results[0].Number != 10 {
		t.Errorf("a new write got %v, want the sum 10", resp)
	}
}

func TestARestoredClusterRefusesAnIDThatWasDatedAhead(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create("split b\n")
	ahead := time.Now().Add(batch.IDLifetime / 2)
	if resp := addFive(t, old, ahead); resp.Error != nil {
		t.Fatal(resp.Error)
	}
	old.expect(0, "1 key", "backup", dir)

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored", "restore", dir)
	if resp := addFive(t, fresh, ahead); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("the repeat got %v", resp)
	}
	// A client is told from when to date its IDs, and the next backup keeps the refusal.
	fresh.expect(0, "", "put", "other", "1")
	fresh.expect(0, "2 keys", "backup", dir+"/again")
	third := startNodes(t, "east", "")
	third.expect(0, "restored", "restore", dir+"/again")
	if resp := addFive(t, third, ahead); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("after a second restore, the repeat got %v", resp)
	}
	third.expect(0, "5", "get", "balance")
}

// The backup is as one that is taken just after a recovery has cost an archive its last IDs.
func TestNoPostAppliesTwiceAfterARestoreThatLacksItsID(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create("split b\n")
	kv := old.dial()
	whole, harmed := ledger.Merchant{Region: "east", Number: 1}, ledger.Merchant{Region: "east", Number: 2}
	posts := []ledger.Posting{{ID: "first", Amount: 1}, {ID: "second", Amount: 1}}
	for _, m := range []ledger.Merchant{whole, harmed} {
		must(ledger.New(kv).PostAll(t.Context(), m, posts))(t)
		must(ledger.New(kv).Archive(t.Context(), m, 1))(t)
	}
	must(kv.DeleteRange(t.Context(), client.Prefix("east/{00000002~id/")))(t)
	old.expect(0, "made backup", "backup", dir)

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored", "restore", dir)
	l := ledger.New(fresh.dial())
	if r := must(l.Post(t.Context(), whole, posts[0]))(t); r != (ledger.Receipt{Seq: 1, Balance: 1, Repeat: true}) {
		t.Errorf("where the archive is whole, the repeat got %+v", r)
	}
	if r, err := l.Post(t.Context(), harmed, posts[0]); !errors.As(err, new(*ledger.DamageError)) {
		t.Errorf("where it is not, the repeat got %+v and %v", r, err)
	}
}

// The backup was finished a moment ago, so it may have a write whose ID is from any of the next ten minutes.
func TestABackupInFormat1MayHoldIDsThatWereDatedAhead(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(storedFirst)))
	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored", "restore", "--mixed-moments", dir)
	if resp := addFive(t, fresh, time.Now().Add(batch.IDLifetime/2)); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("what may be a repeat got %v", resp)
	}
	// 6117f8f's client takes no advice from a refusal, and dates its IDs like this.
	conn := must(rpc.Dial(fresh.addrs[0], nil))(t)
	defer conn.Close()
	page := must(api.NewKVClient(conn).Locate(t.Context(), &api.LocateRequest{}))(t)
	if resp := addFive(t, fresh, time.UnixMilli(page.UnixMilli)); resp.Error != nil {
		t.Errorf("a write that is dated by the cluster's time got %v", resp.Error)
	}
}
