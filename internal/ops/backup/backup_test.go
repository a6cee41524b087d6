package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const layout = "split b\nsplit empty\nsplit f\nplace b east\n"

// fill writes a group that takes several scans, more lone keys than one import
// takes, and keys at the edges of what is allowed.
func fill(t *testing.T, kv *client.Client) {
	ctx := t.Context()
	for i := range 9 {
		check(t, kv.Put(ctx, fmt.Sprintf("big{1}/%d", i), bytes.Repeat([]byte{byte(i)}, batch.MaxValueBytes)))
	}
	done := make(chan error, batch.MaxImportKeys+1)
	for i := range cap(done) {
		kv.Start(ctx, client.Batch{Then: []client.Op{client.Put(fmt.Sprint("lone", i), nil)}}, func(_ client.Result, err error) { done <- err })
	}
	for range cap(done) {
		check(t, <-done)
	}
	for _, key := range []string{"\x00", "\xff\xff", "a", "a", "a", "gone", strings.Repeat("k", batch.MaxKeyBytes)} {
		check(t, kv.Put(ctx, key, []byte(key)))
	}
	must(kv.Delete(ctx, "gone"))(t)
}

func sameKeys(t *testing.T, got, want []*client.KeyValue) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b *client.KeyValue) bool { return proto.Equal(a, b) }) {
		t.Fatalf("the %d keys restored are not the %d that were backed up", len(got), len(want))
	}
}

// checking is for backup.Verify, which needs no cluster.
var checking = cluster{}.options()

func (c cluster) options() backup.Options {
	return backup.Options{Addrs: c.addrs, Timeout: 10 * time.Second, Patience: time.Minute, Parallel: 2}
}

// once calls act when ready is true, or never if the test ends first.
func once(t *testing.T, ready func() bool, act func()) {
	go func() {
		for !ready() && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		act()
	}()
}

// asOldCommand calls as the commands of 0.2 and 0.3 do, with no release.
func (c cluster) asOldCommand(t *testing.T) api.BackupClient {
	conn := must(grpc.NewClient(c.addrs[0], grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { conn.Close() })
	return api.NewBackupClient(conn)
}

func (c cluster) expectOldCommandsRefused(t *testing.T) {
	ctx, node := t.Context(), c.asOldCommand(t)
	// A follower that is still running needs this to learn of revocations.
	must(node.Describe(ctx, &api.DescribeRequest{AllowCached: true}))(t)
	_, export := must(node.Export(ctx, &api.ExportRequest{}))(t).Recv()
	_, note := node.NoteBackup(ctx, &api.NoteBackupRequest{})
	_, refill := node.ChangeLoss(ctx, &api.Import{Loss: &api.LossChange{}})
	for i, err := range []error{export, note, refill} {
		if !strings.Contains(fmt.Sprint(err), "older than the cluster") {
			t.Errorf("call %d of an earlier release got %v", i, err)
		}
	}
}

func TestARestoreThatIsInterruptedAndRepeated(t *testing.T) {
	ctx, old, dir, other := t.Context(), startNodes(t, "east", ""), t.TempDir(), t.TempDir()
	old.create(layout)
	old.expect(0, "", "backup", other)
	old.expectOldCommandsRefused(t)
	oldKV := old.dial()
	fill(t, oldKV)
	want := everything(t, oldKV)
	old.expect(0, fmt.Sprintf("4 ranges, %d keys", len(want)), "backup", dir)
	old.expect(1, "choose a new or empty directory", "backup", dir)
	check(t, oldKV.Put(ctx, "a", []byte("after the backup")))
	latest := must(oldKV.Get(ctx, "a"))(t)
	old.lost(1, "add --other-cluster", "restore", stored)
	old.lost(1, "add --mixed-moments", "restore", storedFirst, "--other-cluster")
	old.lost(0, "No such keys are lost", "restore", storedFirst, "--other-cluster", "--mixed-moments")
	old.lost(0, "No such keys are lost", "restore", dir)
	old.expect(1, "exists already, and was not changed", "restore", dir)

	fresh := startNodes(t, "east", "")
	conn := must(rpc.Dial(fresh.addrs[0], nil))(t)
	defer conn.Close()
	source := must(backup.Verify(ctx, dir, checking, new(backup.Progress)))(t)
	must(admin.SendInit(ctx, api.NewAdminClient(conn), source.Layout().Proto()))(t)
	brief, interrupt := context.WithCancel(ctx)
	var progress backup.Progress
	once(t, func() bool { return progress.Bytes.Load() > 3<<20 }, interrupt)
	slow := fresh.options()
	slow.BytesPerSecond = 4 << 20
	if _, err := source.Restore(brief, slow, &progress); err == nil {
		t.Fatal("an interrupted restore succeeded")
	}

	if _, err := fresh.asOldCommand(t).Load(ctx, &api.Import{}); !strings.Contains(fmt.Sprint(err), "older than the cluster") {
		t.Errorf("an earlier release's load got %v", err)
	}
	// This is how 0.2's command would open the cluster, with any gaps reading as absent.
	if _, err := api.NewBackupClient(conn).FinishRestore(ctx, &api.FinishRestoreRequest{}); !strings.Contains(fmt.Sprint(err), "older than the nodes") {
		t.Errorf("a caller that marks no gaps got %v", err)
	}

	const partial = "only part of"
	fresh.expectRefusal(partial, "get", "--timeout=1s", "a")
	fresh.expectRefusal(partial, "put", "--timeout=1s", "a", "too soon")
	fresh.expect(3, "not ready", "status", "--check")
	fresh.expect(1, partial, "backup", t.TempDir())
	fresh.expect(1, "holds part of backup "+source.ID, "restore", other)
	get := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("a")}}}}}
	if resp := must(api.NewKVClient(conn).Do(ctx, &api.Request{Batch: get}))(t); !strings.Contains(resp.Error.GetMessage(), partial) {
		t.Fatalf("a half-restored cluster answered %v", resp)
	}

	fresh.expect(0, "restored backup "+source.ID, "restore", dir)
	kv := fresh.dial()
	sameKeys(t, everything(t, kv), want)
	about := must(api.NewBackupClient(conn).Describe(ctx, &api.DescribeRequest{}))(t)
	if policies := about.Placement.Policies; len(policies) != 1 || string(policies[0].Prefix) != "b" {
		t.Errorf("the policies are %v", policies)
	}
	fresh.expect(0, "4 ranges", "backup", t.TempDir())

	check(t, kv.Put(ctx, "a", []byte("new")))
	must(kv.Delete(ctx, "lone7"))(t)
	fresh.expect(0, "already, and was not changed", "restore", dir)
	fresh.expect(3, "", "get", "lone7")
	// Revisions are also far above those that the old cluster gave out after the backup.
	if a := must(kv.Get(ctx, "a"))(t); a.Version != 4 || a.CreateRevision != latest.CreateRevision || a.ModRevision < latest.ModRevision+1e9 {
		t.Errorf("the key is %v, and in the old cluster %v", a, latest)
	}
	forged := &api.Import{Kvs: []*api.KeyValue{{Key: []byte("empty"), Version: 1, CreateRevision: 2, ModRevision: 2}}}
	resp := must(api.NewKVClient(conn).Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Import{Import: forged}}}}}))(t)
	if _, err := api.NewBackupClient(conn).Load(ctx, forged); err == nil || resp.Error == nil {
		t.Errorf("after the restore, an import gave %v and %v", err, resp)
	}
}

// One range is copied slowly while its only group is rewritten and the next one splits.
func TestALargeGroupIsAtomicWhileWrittenAndSplit(t *testing.T) {
	ctx, old, dir := t.Context(), startNodes(t, "east", ""), t.TempDir()
	old.create("split c\n")
	kv := old.dial()
	for i := range 16 {
		check(t, kv.Put(ctx, fmt.Sprintf("b{1}/m%02d", i), make([]byte, batch.MaxValueBytes)))
	}
	for _, key := range []string{"c", "d", "e"} {
		check(t, kv.Put(ctx, key, nil))
	}
	count := func() {
		must(kv.Do(ctx, client.Batch{Then: []client.Op{client.Add("b{1}/a", 1), client.Add("b{1}/z", 1)}}))(t)
	}
	count()

	opts, progress, taken := old.options(), new(backup.Progress), make(chan error, 1)
	opts.Parallel, opts.BytesPerSecond = 1, 8<<20
	go func() {
		_, err := backup.Take(ctx, dir, opts, progress)
		taken <- err
	}()
	for progress.Bytes.Load() == 0 && len(taken) == 0 {
		count()
	}
	if code, out := command(ctx, "", "range", "split", "--addr", old.addrs[0], "--key", "d"); code != 0 {
		t.Fatal(out)
	}
	for len(taken) == 0 {
		count()
	}
	check(t, <-taken)

	fresh := startNodes(t, "west", "")
	fresh.expect(0, "21 keys", "restore", dir)
	all := everything(t, fresh.dial())
	if first, last := all[0], all[17]; !bytes.Equal(first.Value, last.Value) || first.ModRevision != last.ModRevision {
		t.Errorf("keys that were always written together are %v and %v", first, last)
	}
}

func TestBothNeedAnAdminsCertificate(t *testing.T) {
	ca, certs, clientOnly, dir := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	for _, args := range []string{"create-ca", "create-node 127.0.0.1 --certs " + certs, "create-admin --certs " + certs, "create-client --certs " + certs} {
		if code, out := command(t.Context(), "", append(strings.Fields("cert "+args), "--ca", ca)...); code != 0 {
			t.Fatal(out)
		}
	}
	for _, name := range []string{"ca.crt", "client.crt", "client.key"} {
		check(t, os.WriteFile(filepath.Join(clientOnly, name), must(os.ReadFile(filepath.Join(certs, name)))(t), 0o600))
	}
	c := startNodes(t, "west", certs)
	asClient := cluster{t, c.addrs, clientOnly}
	asClient.expect(1, "admin", "restore", "--no-placement", stored)
	c.expect(1, "add --no-placement", "restore", stored)
	c.expect(0, "restored", "restore", "--no-placement", stored)
	asClient.expect(0, "third", "get", "a")
	asClient.expect(1, "admin", "backup", dir)
	c.expect(0, "made backup", "backup", dir)
	continuous := t.TempDir()
	asClient.expect(1, "admin", "backup", "--follow", continuous)
	defer c.follow(continuous)()
	awaitPresent(t, continuous)
}
