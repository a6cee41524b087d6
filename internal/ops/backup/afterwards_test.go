package backup_test

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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
	var twice error
	switch resp := addFive(t, fresh, ahead); {
	case resp.Error.GetCode() == api.Code_CODE_ID_TOO_OLD:
	case resp.Error == nil && resp.Result.Results[0].Number == 10:
		twice = errors.New("the repeat applied again")
	default:
		t.Errorf("the repeat got %v", resp)
	}
	known.Failure(t, "retry-across-restore", twice)
}
