package backup_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/ledger"
)

// withoutRange returns a copy of the backup in dir, as it would be if the adjacent ranges with the given starts had been down.
func withoutRange(t *testing.T, dir string, starts ...string) string {
	m := must(backup.Verify(t.Context(), dir, checking, new(backup.Progress)))(t).Manifest
	i := slices.IndexFunc(m.Pieces, func(p backup.Piece) bool { return string(p.Start) == starts[0] })
	m.ID += "-partial"
	m.Missing = []backup.Gap{{Start: m.Pieces[i].Start, End: m.Pieces[i+len(starts)-1].End}}
	m.Pieces = slices.Delete(m.Pieces, i, i+len(starts))
	body, partial := must(json.Marshal(m))(t), filepath.Join(t.TempDir(), "partial")
	check(t, os.CopyFS(partial, os.DirFS(dir)))
	writeDocument(t, partial, "manifest", body)
	return partial
}

func writeDocument(t *testing.T, dir, name string, body []byte) {
	writeFile(t, dir, name, fmt.Appendf(nil, "leasekeeper backup 2 %x\n%s", sha256.Sum256(body), body))
}

func writeFile(t *testing.T, dir, name string, content []byte) {
	path := filepath.Join(dir, name)
	check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
}

// lost runs one of the commands under "lost", as expect does.
func (c cluster) lost(code int, want string, args ...string) {
	c.t.Helper()
	if got, out := command(c.t.Context(), "", append([]string{"lost"}, c.flags(args...)...)...); got != code || !strings.Contains(out, want) {
		c.t.Fatalf("lost %q exited %d, want %d and %q:\n%s", args, got, code, want, out)
	}
}

var shops = []ledger.Merchant{{Region: "east", Number: 1}, {Region: "east", Number: 2}, {Region: "east", Number: 3}}

// expectLostOnEveryAPI asks about a merchant whose keys are lost.
func (c cluster) expectLostOnEveryAPI(t *testing.T, m ledger.Merchant) {
	t.Helper()
	ctx, kv, key := t.Context(), c.dial(), fmt.Sprintf("east/{%08d}/x", m.Number)
	_, get := kv.Get(ctx, key)
	_, scan := kv.Scan(ctx, client.Prefix("east/"), client.ScanOptions{})
	_, balance := ledger.New(kv).Balance(ctx, m)
	_, post := ledger.New(kv).Post(ctx, m, ledger.Posting{ID: "first", Amount: 7})
	for i, err := range []error{get, scan, kv.Put(ctx, key, nil), balance, post} {
		if !errors.Is(err, client.ErrKeysLost) {
			t.Errorf("call %d of the Go client gave %v", i, err)
		}
	}
	conn := must(rpc.Dial(c.addrs[0], nil))(t)
	defer conn.Close()
	read := &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}}
	if resp, err := api.NewKVClient(conn).Do(ctx, read); resp.GetError().GetCode() != api.Code_CODE_KEYS_LOST {
		t.Errorf("gRPC gave %v, %v", resp, err)
	}
	_, etcdRead := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), CountOnly: true})
	_, etcdWrite := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(key)})
	for _, err := range []error{etcdRead, etcdWrite} {
		if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "are lost") {
			t.Errorf("etcd's API gave %v", err)
		}
	}
	if resp, err := api.NewLedgerClient(conn).Balance(ctx, &api.BalanceRequest{Merchant: servedMerchant(m)}); !strings.Contains(fmt.Sprint(err), "keys-lost") {
		t.Errorf("the ledger's service gave %v, %v", resp, err)
	}
	c.expect(1, "leasekeeper lost list", "get", key)
}

func servedMerchant(m ledger.Merchant) *api.Merchant {
	return &api.Merchant{Region: m.Region, Number: m.Number}
}

func TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased(t *testing.T) {
	ctx, earlier, whole, again := t.Context(), t.TempDir(), t.TempDir(), t.TempDir()
	// Each cluster has a subtest, at whose end it stops.
	t.Run("the whole cluster", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.create("split east/\nsplit f\n")
		c.postToThoseBehind(t, "first")
		c.expect(0, "made backup", "backup", earlier)
		c.postToThoseBehind(t, "second")
		kv := c.dial()
		for _, m := range shops {
			must(ledger.New(kv).Post(ctx, m, ledger.Posting{ID: "first", Amount: 7}))(t)
		}
		// These take several imports.
		for i := range 5 {
			check(t, kv.Put(ctx, fmt.Sprint("east/{00000001~big}/", i), make([]byte, batch.MaxValueBytes)))
		}
		check(t, errors.Join(kv.Put(ctx, "a", []byte("sound")), kv.Put(ctx, "z", []byte("sound"))))
		c.expect(0, "made backup", "backup", whole)
	})
	partial := withoutRange(t, whole, "east/")

	t.Run("restored with a gap", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.expect(1, "add --partial", "restore", partial)
		c.expect(0, "are unavailable until", "restore", "--partial", partial)
		c.expectLostOnEveryAPI(t, shops[0])
		c.expect(0, "sound", "get", "a")
		c.expect(3, `the keys in ["east/", "f") are lost`, "status", "--check")

		c.lost(0, "Nothing was changed", "restore", whole)
		c.lost(0, "Nothing was changed", "release", "--prefix", "east/{00000003}")
		c.expectLostOnEveryAPI(t, shops[2])
		c.lost(0, `"released":true`, "release", "--prefix", "east/{00000003}", "--confirm", "--json")
		must(ledger.New(c.dial()).Post(ctx, shops[2], ledger.Posting{ID: "later", Amount: 5}))(t)
		c.expectGroupsOfOneMoment(t, earlier, whole)
		c.expect(0, "which the cluster had lost", "backup", again)
	})

	t.Run("restored from a backup of that", func(t *testing.T) {
		c := startNodes(t, "east", "")
		c.expect(0, "are unavailable until", "restore", again)
		c.expectLostOnEveryAPI(t, shops[1])
		c.lost(0, `"start":"east/","end":"east/{00000003}"}`, "list", "--json")
		if code, out := command(ctx, "", "range", "split", "--addr", c.addrs[0], "east/{00000002}"); code != 0 {
			t.Fatal(out)
		}
		c.lost(0, "so they stay lost", "restore", again)
		c.lost(1, "add --other-cluster", "restore", whole)
		c.lost(0, "so they stay lost", "restore", "--other-cluster", partial, "--confirm")
		c.lost(2, "choose all of it", "restore", "--other-cluster", whole, "--prefix", "east/{00000001}/", "--confirm")
		c.lost(0, "Nothing was changed", "restore", "--other-cluster", whole)
		c.expectLostOnEveryAPI(t, shops[0])

		// This is what an interruption leaves of a group that takes several imports.
		head := keys.NewSet(keys.Span{Start: []byte("east/"), End: []byte("east/{00000001~big}/4")})
		must(must(backup.Verify(ctx, whole, checking, new(backup.Progress)))(t).Refill(ctx, head, c.options(), new(backup.Progress)))(t)
		c.expect(0, "", "put", "east/{00000001~big}/0-later", "1")
		c.lost(1, "add --survivors", "restore", "--other-cluster", whole, "--confirm")
		c.expect(0, "", "delete", "east/{00000001~big}/0-later")

		c.lost(0, "Restored", "restore", "--other-cluster", whole, "--confirm")
		c.lost(0, "No such keys are lost", "restore", "--other-cluster", whole, "--confirm")
		kv := c.dial()
		for i, want := range []int64{7, 7, 5} {
			if got := must(ledger.New(kv).Balance(ctx, shops[i]))(t); got != want {
				t.Errorf("%v has %d, want %d", shops[i], got, want)
			}
		}
		for i := range 5 {
			must(kv.Get(ctx, fmt.Sprint("east/{00000001~big}/", i)))(t)
		}
		if _, out := command(ctx, "", c.flags("status")...); strings.Contains(out, "lost") {
			t.Errorf("the status is still:\n%s", out)
		}
	})
}
