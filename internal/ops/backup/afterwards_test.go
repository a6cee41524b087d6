package backup_test

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestARestoredClusterRefusesRequestIDsFromBeforeIt(t *testing.T) {
	old, dir := startNodes(t, "east", ""), t.TempDir()
	old.create("split b\n")
	addFive := func(c cluster, at time.Time) *api.Response {
		conn := must(rpc.Dial(c.addrs[0], nil))(t)
		defer conn.Close()
		return must(api.NewKVClient(conn).Do(t.Context(), &api.Request{
			Id:    &api.RequestID{UnixMilli: at.UnixMilli(), Nonce: make([]byte, batch.NonceBytes)},
			Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte("balance"), Delta: 5}}}}},
		}))(t)
	}
	first := time.Now()
	if resp := addFive(old, first); resp.Error != nil {
		t.Fatal(resp.Error)
	}
	old.expect(0, "1 key", "backup", dir)

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored", "restore", dir)
	fresh.expect(0, "5", "get", "balance")
	if resp := addFive(fresh, first); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("a repeat of a write that the backup has got %v", resp)
	}
	if resp := addFive(fresh, time.Now()); resp.Error != nil || resp.Result.Results[0].Number != 10 {
		t.Errorf("a new write got %v, want the sum 10", resp)
	}
}
