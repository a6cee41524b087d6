package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
)

func etcdPut(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

// probeEtcd tells one story through etcd's API. Each answer is summed up as
// text, and must start with what docs/etcd.md or etcd's own API leads one to expect.
func (r *run) probeEtcd(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	const g = "west/{etcd}"
	node := r.client.at(anyNode())
	key := func(k string) []byte { return []byte(g + k) }
	show := func(kvs ...*mvccpb.KeyValue) (text string) {
		for _, kv := range kvs {
			if kv != nil {
				text += fmt.Sprintf("%s=%s/%d ", strings.TrimPrefix(string(kv.Key), g), kv.Value, kv.Version)
			}
		}
		return text + "."
	}
	outcome := func(err error, text string) string {
		if err != nil {
			return status.Code(err).String() + ": " + status.Convert(err).Message()
		}
		return text
	}
	put := func(req *pb.PutRequest) string {
		resp, err := node.etcd.Put(ctx, req)
		return outcome(err, show(resp.GetPrevKv()))
	}
	get := func(req *pb.RangeRequest) string {
		if req.Key == nil {
			req.Key, req.RangeEnd = key(""), key("~")
		}
		resp, err := node.etcd.Range(ctx, req)
		return outcome(err, fmt.Sprint(resp.GetCount(), " ", resp.GetMore(), " ", show(resp.GetKvs()...)))
	}
	txn := func(c *pb.Compare, ops ...*pb.RequestOp) string {
		req := &pb.TxnRequest{Success: ops}
		if c != nil {
			req.Compare = []*pb.Compare{c}
		}
		resp, err := node.etcd.Txn(ctx, req)
		return outcome(err, fmt.Sprint(resp.GetSucceeded()))
	}
	expect := func(name, got, want string) {
		r.etcdAnswers.check(strings.HasPrefix(got, want), func() string { return fmt.Sprintf("%s: got %q, want %q", name, got, want) })
	}

	first, err := node.etcd.Put(ctx, &pb.PutRequest{Key: key("b"), Value: []byte("1")})
	old := first.GetHeader().GetRevision()
	expect("put", outcome(err, "."), ".")
	expect("prev_kv of a new key", put(&pb.PutRequest{Key: key("a"), Value: []byte("3"), PrevKv: true}), ".")
	expect("put", put(&pb.PutRequest{Key: key("c"), Value: []byte("2")}), ".")
	expect("ignore_value", put(&pb.PutRequest{Key: key("a"), IgnoreValue: true, PrevKv: true}), "a=3/1 .")
	expect("ignore_value on no key", put(&pb.PutRequest{Key: key("z"), IgnoreValue: true}), "InvalidArgument: etcdserver: key not found")
	expect("ignore_value with a value", put(&pb.PutRequest{Key: key("a"), Value: []byte("x"), IgnoreValue: true}), "InvalidArgument: etcdserver: value is provided")
	expect("empty key", put(&pb.PutRequest{}), "InvalidArgument: etcdserver: key is not provided")
	expect("a lease", put(&pb.PutRequest{Key: key("z"), Lease: 7}), "Unimplemented")
	expect("a value past 1 MiB", put(&pb.PutRequest{Key: key("z"), Value: make([]byte, 1<<20+1)}), "InvalidArgument")
	expect("limit", get(&pb.RangeRequest{Limit: 2}), "3 true a=3/2 b=1/1 .")
	streamed, err := node.etcdRange(ctx, &pb.RangeRequest{Key: key(""), RangeEnd: key("~"), Limit: 2}, true)
	expect("RangeStream", outcome(err, fmt.Sprint(streamed.GetCount(), " ", streamed.GetMore(), " ", show(streamed.GetKvs()...))), "3 true a=3/2 b=1/1 .")
	expect("count_only", get(&pb.RangeRequest{CountOnly: true}), "3 false .")
	expect("keys_only", get(&pb.RangeRequest{KeysOnly: true}), "3 false a=/2 b=/1 c=/1 .")
	expect("by value", get(&pb.RangeRequest{SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_ASCEND, Limit: 2}), "3 true b=1/1 c=2/1 .")
	expect("by creation", get(&pb.RangeRequest{SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_DESCEND}), "3 false c=2/1 a=3/2 b=1/1 .")
	expect("by change", get(&pb.RangeRequest{SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: 1}), "3 true a=3/2 .")
	expect("min_mod_revision", get(&pb.RangeRequest{MinModRevision: old + 1}), "3 false a=3/2 c=2/1 .")
	expect("max_create_revision", get(&pb.RangeRequest{MaxCreateRevision: old}), "3 false b=1/1 .")
	expect("an old revision", get(&pb.RangeRequest{Key: key("b"), Revision: old}), "Unimplemented")
	expect("a future revision", get(&pb.RangeRequest{Key: key("b"), Revision: 1 << 62}), "OutOfRange")
	expect("version of no key", txn(&pb.Compare{Key: key("z"), TargetUnion: &pb.Compare_Version{}}), "true")
	expect("value of no key", txn(&pb.Compare{Key: key("z"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{Value: []byte("x")}}), "false")
	expect("a compare on a span", txn(&pb.Compare{Key: key(""), RangeEnd: key("~"), TargetUnion: &pb.Compare_Version{Version: 1}}), "false")
	expect("one key put twice", txn(nil, etcdPut(g+"z", ""), etcdPut(g+"z", "")), "InvalidArgument: etcdserver: duplicate key")
	both := &pb.TxnRequest{Success: []*pb.RequestOp{etcdPut(g+"z", ""), etcdPut("west/{other}", "")}}
	expect("two groups in a nested transaction", txn(nil, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: both}}), "InvalidArgument")
	expect("129 operations", txn(nil, slices.Repeat([]*pb.RequestOp{etcdPut(g+"z", "")}, 129)...), "InvalidArgument: etcdserver: too many operations")
	expect("a nested transaction", txn(nil, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{etcdPut(g+"d", "4")}}}}), "true")
	deleted, err := node.etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key("a"), RangeEnd: key("c"), PrevKv: true})
	expect("delete", outcome(err, fmt.Sprint(deleted.GetDeleted(), " ", show(deleted.GetPrevKvs()...))), "2 a=3/2 b=1/1 .")
	expect("put", put(&pb.PutRequest{Key: key("a"), Value: []byte("5")}), ".")
	expect("versions start again, and refusals left nothing", get(&pb.RangeRequest{}), "3 false a=5/1 c=2/1 d=4/1 .")
	_, err = node.etcd.Compact(ctx, &pb.CompactionRequest{Revision: old})
	expect("compact", outcome(err, ""), "Unimplemented")
	_, err = pb.NewLeaseClient(node.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 5})
	expect("grant a lease", outcome(err, ""), "Unimplemented")
	_, err = pb.NewClusterClient(node.conn).MemberList(ctx, &pb.MemberListRequest{})
	expect("list members", outcome(err, ""), "Unimplemented")
	watched, err := watchOnce(ctx, pb.NewWatchClient(node.conn), key("a"))
	expect("watch for previous values", outcome(err, fmt.Sprint(watched.GetCanceled(), watched.GetCancelReason() != "")), "true true")
}

func watchOnce(ctx context.Context, c pb.WatchClient, key []byte) (*pb.WatchResponse, error) {
	stream, err := c.Watch(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, PrevKv: true}}}); err != nil {
		return nil, err
	}
	return stream.Recv()
}
