package compat

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// anySize lifts gRPC's limit of 4 MiB, as etcd's client does.
var anySize = grpc.MaxCallRecvMsgSize(1 << 30)

func TestLargeAnswersAreEtcds(t *testing.T) {
	d, ctx := newDuel(t), bounded(t)
	// 9 MB in each of two ranges, so three pages each.
	for i := range 60 {
		group := groups[i%2*3]
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s%02d", group, i), Value: []byte(strings.Repeat(string(rune('A'+i*7%60)), 300_000))}
		must(d.send(ctx, group, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}))(t)
	}
	for _, end := range []string{"d", "\x00"} {
		for _, r := range []*pb.RangeRequest{
			{}, {Limit: 20}, {Limit: 45}, {CountOnly: true},
			{SortOrder: pb.RangeRequest_DESCEND}, {SortOrder: pb.RangeRequest_DESCEND, Limit: 20},
			{SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_ASCEND, Limit: 3, KeysOnly: true},
		} {
			r.Key, r.RangeEnd = []byte(groups[0]), []byte(end)
			if _, err := d.send(ctx, "", &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}); err != nil {
				t.Fatalf("%v: %.500v", r, err)
			}
		}
	}

	filtered := &pb.RangeRequest{Key: []byte(groups[0]), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(groups[0])), MinModRevision: -1, Limit: 16}
	must(d.send(ctx, groups[0], &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: filtered}}))(t)

	everything := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 50}
	stream, merged := must(d.ours.RangeStream(ctx, everything))(t), new(pb.RangeResponse)
	for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
		proto.Merge(merged, must(chunk, err)(t).RangeResponse)
	}
	want := must(d.theirs.Range(ctx, everything, anySize))(t)
	if err := d.align("", want, merged); err != nil || !proto.Equal(want, merged) {
		t.Errorf("the stream has %d of %d keys, and etcd %d of %d: %v", len(merged.Kvs), merged.Count, len(want.Kvs), want.Count, err)
	}

	kv := connect(t, ours)
	_, err := kv.Txn(ctx).Then(clientv3.OpPut(groups[0], ""), clientv3.OpGet(groups[0], clientv3.WithPrefix())).Commit()
	if status.Code(err) != codes.InvalidArgument || must(kv.Get(ctx, groups[0]))(t).Count != 0 {
		t.Errorf("a transaction whose read does not fit must be refused and undone, and got %v", err)
	}

	del := &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true}
	if _, err := d.send(ctx, "", &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: del}}); err != nil {
		t.Fatalf("%.500v", err)
	}
}

func TestDeleteGoesPastOneBatchsLimit(t *testing.T) {
	kv, ctx := connect(t, ours), bounded(t)
	const txns, each = 90, 128
	for i := range txns {
		var puts []clientv3.Op
		for j := range each {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("many/{1}/%d/%d", i, j), ""))
		}
		must(kv.Txn(ctx).Then(puts...).Commit())(t)
	}
	if deleted := must(kv.Delete(ctx, "many/{1}", clientv3.WithPrefix()))(t).Deleted; deleted != txns*each {
		t.Errorf("deleted %d of %d keys", deleted, txns*each)
	}
}

func TestResultPastTheLimitIsRefused(t *testing.T) {
	kv, ctx := connect(t, ours), bounded(t)
	const count = 64
	for i := range count {
		must(kv.Put(ctx, fmt.Sprintf("huge/%02d", i), strings.Repeat(fmt.Sprintf("%02d", count-i), 1<<19)))(t)
	}
	prefix := clientv3.WithPrefix()
	for _, err := range []error{errorOf(kv.Get(ctx, "huge/", prefix)), errorOf(kv.Delete(ctx, "huge/", prefix, clientv3.WithPrevKV()))} {
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "limit") {
			t.Errorf("got %v, want a refusal that names the limit", err)
		}
	}
	least := must(kv.Get(ctx, "huge/", prefix, clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend), clientv3.WithLimit(1)))(t)
	if string(least.Kvs[0].Key) != "huge/63" || !least.More || least.Count != count {
		t.Errorf("the least value is in %q, of %d keys", least.Kvs[0].Key, least.Count)
	}
	must(kv.Delete(ctx, "huge/", prefix))(t)
}

func TestLargeRequestsMeetEtcdsLimit(t *testing.T) {
	d, ctx := newDuel(t), bounded(t)
	const limit = 3 << 19
	key := []byte(groups[0])
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	txn := func(size int, op *pb.RequestOp) *pb.RequestOp {
		r := &pb.TxnRequest{Failure: []*pb.RequestOp{op}}
		padding := &pb.Compare_Value{Value: make([]byte, 1<<19)}
		for _, value := range []*pb.Compare_Value{{Value: make([]byte, 1<<20-100)}, padding} {
			r.Compare = append(r.Compare, &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: value})
		}
		padding.Value = make([]byte, len(padding.Value)+size-proto.Size(r))
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
	}
	const tooLarge = "etcdserver: request is too large"
	for name, test := range map[string]struct {
		op   *pb.RequestOp
		want string
	}{
		"a write with room for etcd's header": {txn(limit-18, put), "TxnResponse"},
		"a write with none":                   {txn(limit-16, put), tooLarge},
		"a read past the limit":               {txn(limit+1000, get), "TxnResponse"},
		"a put with no room":                  {&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: make([]byte, limit-len(key))}}}, tooLarge},
		"a delete past the limit":             {&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: make([]byte, limit)}}}, tooLarge},
	} {
		if got, err := d.send(ctx, groups[0], test.op); got != test.want {
			t.Errorf("%s: got %q, want %q: %.300v", name, got, test.want, err)
		}
	}
}
