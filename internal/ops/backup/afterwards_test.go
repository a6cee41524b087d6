package backup_test

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// addFive sends a write whose request ID is the same for the same time.
func addFive(t *testing.T, c cluster, at time.Time) *api.Response {
	conn := must(rpc.Dial(c.addrs[0], nil))(t)
	defer conn.Close()
	return must(api.NewKVClient(conn).Do(t.Context(), &api.Request{
		Id:    &api.RequestID{UnixMilli: at.UnixMilli(), Nonce: make([]byte, batch.NonceBytes)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte("balance"), Delta: 5}}}}},
	}))(t)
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
