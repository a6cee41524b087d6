package compat

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestEtcdctl(t *testing.T) {
	for _, step := range []struct {
		args, input string
		fails       bool
		want        string
	}{
		{args: "endpoint health", want: "is healthy"},
		{args: "put ctl/{1}/a one", want: "OK\n"},
		{args: "put ctl/{2}/a two", want: "OK\n"},
		{args: "put ctl/{1}/a three --prev-kv", want: "OK\nctl/{1}/a\none\n"},
		{args: "get ctl/ --prefix --order DESCEND", want: "ctl/{2}/a\ntwo\nctl/{1}/a\nthree\n"},
		{args: "get ctl/ --prefix --limit 1 -w json", want: `"more":true,"count":2`},
		{args: "txn", input: "value(\"ctl/{1}/a\") = \"three\"\n\nput ctl/{1}/b four\nget ctl/{1}/b\n\n\n", want: "SUCCESS\n\nOK\n\nctl/{1}/b\nfour\n"},
		{args: "txn", input: "\nput ctl/{1}/a three\nget ctl/{2}/a\n\n\n", want: "SUCCESS\n\nOK\n\nctl/{2}/a\ntwo\n"},
		{args: "put ctl/missing --ignore-value", fails: true, want: "etcdserver: key not found"},
		{args: "get ctl/{1}/a --rev 1", fails: true, want: "old revisions are not supported"},
		{args: "watch ctl/{1}/a --prev-kv", fails: true, want: "prev_kv is not supported"},
		{args: "lease grant 10", fails: true, want: "key leases are not supported"},
		{args: "compaction 1", fails: true, want: "compaction is not supported"},
		{args: "del ctl/ --prefix", want: "3\n"},
	} {
		cmd := exec.CommandContext(bounded(t), "etcdctl", append(strings.Fields(step.args), "--endpoints", strings.Join(ours.Addrs, ","))...)
		cmd.Stdin = strings.NewReader(step.input)
		if out, err := cmd.CombinedOutput(); (err != nil) != step.fails || !strings.Contains(string(out), step.want) {
			t.Errorf("etcdctl %s: got %q (%v), want %q", step.args, out, err, step.want)
		}
	}
}

func TestNodeClient(t *testing.T) {
	cmd := exec.CommandContext(bounded(t), "node", append([]string{"testdata/etcd3/check.js"}, ours.Addrs...)...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestGoClientsSTMLosesNoUpdate(t *testing.T) {
	const key, writers, each = "stm/{1}/n", 8, 20
	kv, ctx := connect(t, ours), bounded(t)
	must(kv.Put(ctx, key, "0"))(t)
	increment := func(stm concurrency.STM) error {
		n, err := strconv.Atoi(stm.Get(key))
		stm.Put(key, strconv.Itoa(n+1))
		return err
	}
	var group errgroup.Group
	group.SetLimit(writers)
	for range writers * each {
		group.Go(func() error {
			_, err := concurrency.NewSTM(kv, increment, concurrency.WithIsolation(concurrency.RepeatableReads), concurrency.WithAbortContext(ctx))
			return err
		})
	}
	must(0, group.Wait())(t)
	if got := must(kv.Get(ctx, key))(t).Kvs[0]; string(got.Value) != fmt.Sprint(writers*each) || got.Version != writers*each+1 {
		t.Errorf("after %d increments the key is %v", writers*each, got)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestRefusalsSayWhyAndChangeNothing(t *testing.T) {
	kv, ctx := connect(t, ours), bounded(t)
	const a, b = "refused/{1}/a", "refused/{2}/b"
	old := must(kv.Put(ctx, a, "old"))(t).Header.Revision
	must(kv.Put(ctx, a, "new"))(t)
	txn := func(ops ...clientv3.Op) error { return errorOf(kv.Txn(ctx).Then(ops...).Commit()) }
	write, prefix := clientv3.OpPut(a, "changed"), clientv3.WithPrefix()
	unbounded := clientv3.Compare(clientv3.Version(a), ">", 0).WithRange("\x00")
	for name, c := range map[string]struct {
		err  error
		code codes.Code
		want string
	}{
		"two groups, nested":       {txn(clientv3.OpTxn(nil, []clientv3.Op{write, clientv3.OpPut(b, "")}, nil)), codes.InvalidArgument, "one key group"},
		"a lone read of groups":    {txn(clientv3.OpGet("refused/", prefix)), codes.InvalidArgument, "key group"},
		"a lone delete of groups":  {txn(clientv3.OpDelete("refused/", prefix)), codes.InvalidArgument, "key group"},
		"a compare with no end":    {errorOf(kv.Txn(ctx).If(unbounded).Then(write).Commit()), codes.InvalidArgument, "one key group"},
		"a value past the limit":   {errorOf(kv.Put(ctx, a, strings.Repeat("x", 1<<20+1))), codes.InvalidArgument, "the limit is 1048576"},
		"an old revision":          {errorOf(kv.Get(ctx, a, clientv3.WithRev(old))), codes.Unimplemented, "old revisions"},
		"a revision in a txn":      {txn(write, clientv3.OpGet(a, clientv3.WithRev(old))), codes.Unimplemented, "old revisions"},
		"a revision across groups": {errorOf(kv.Get(ctx, "refused/", prefix, clientv3.WithRev(1<<40))), codes.Unimplemented, "old revisions"},
		"a put with a lease":       {errorOf(kv.Put(ctx, a, "changed", clientv3.WithLease(1))), codes.Unimplemented, "key leases"},
		"a grant":                  {errorOf(kv.Grant(ctx, 10)), codes.Unimplemented, "key leases"},
		"compaction":               {errorOf(kv.Compact(ctx, old)), codes.Unimplemented, "compaction"},
	} {
		if status.Code(c.err) != c.code || !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("%s: got %v, want %v about %q", name, c.err, c.code, c.want)
		}
	}
	if event := <-kv.Watch(ctx, a, clientv3.WithPrevKV()); !event.Canceled || !strings.Contains(fmt.Sprint(event.Err()), "prev_kv is not supported") {
		t.Errorf("a watch got %v", event.Err())
	}
	if _, err := kv.Get(ctx, a, clientv3.WithRev(1<<40)); !errors.Is(err, rpctypes.ErrFutureRev) {
		t.Errorf("a future revision got %v", err)
	}
	if _, err := kv.Put(ctx, a, strings.Repeat("x", 1600<<10)); !errors.Is(err, rpctypes.ErrRequestTooLarge) {
		t.Errorf("a request past etcd's limit got %v", err)
	}
	if kvs := must(kv.Get(ctx, "refused/", prefix))(t).Kvs; len(kvs) != 1 || string(kvs[0].Value) != "new" {
		t.Errorf("the refusals left %v", kvs)
	}
}

func TestATxnAcrossGroupsRunsOneBranchAndGivesEachGroupsRevision(t *testing.T) {
	kv, ctx := connect(t, ours), bounded(t)
	const a, b = "across/{1}/a", "west/across/{2}/b"
	create := func() *clientv3.TxnResponse {
		return must(kv.Txn(ctx).If(clientv3.Compare(clientv3.Version(b), "=", 0)).
			Then(clientv3.OpPut(a, "then"), clientv3.OpPut(b, "then")).Else(clientv3.OpPut(a, "else"), clientv3.OpGet(b)).Commit())(t)
	}
	first, second := create(), create()
	if !first.Succeeded || second.Succeeded {
		t.Fatalf("the first gave %v, and the second %v", first, second)
	}
	if wrote, read := first.Responses[1].GetResponsePut(), second.Responses[1].GetResponseRange(); wrote.Header.Revision != read.Kvs[0].ModRevision {
		t.Errorf("the put was answered with %v, and the key is %v", wrote, read)
	}
	if !must(kv.Txn(ctx).Else(clientv3.OpPut(a, "never"), clientv3.OpPut(b, "never")).Commit())(t).Succeeded {
		t.Error("a Txn with no compare failed")
	}
	if got := must(kv.Get(ctx, a))(t).Kvs[0]; string(got.Value) != "else" || got.Version != 2 {
		t.Errorf("%s is %v", a, got)
	}
}
