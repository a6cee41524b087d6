package node

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestANodeServesHundredsOfWatches(t *testing.T) {
	t.Parallel()
	const streams, perStream = 20, 10
	n := newCluster(t)[0]
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	conn, kv, key := n.conn(), n.dialClient(), "{1}/setting"
	must(t, kv.Put(ctx, key, nil))
	next := value(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(key)})).Header.Revision + 1
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), StartRevision: next}}
	var open []pb.Watch_WatchClient
	for range streams {
		stream := value(pb.NewWatchClient(conn).Watch(ctx))
		for range perStream {
			must(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
			if resp := value(stream.Recv()); resp.Canceled {
				t.Fatal(resp.CancelReason)
			}
		}
		open = append(open, stream)
	}
	// The value is large enough that a node must ask for it.
	must(t, kv.Put(ctx, key, make([]byte, 130<<10)))
	for _, stream := range open {
		for seen := map[int64]bool{}; len(seen) < perStream; {
			resp := value(stream.Recv())
			if len(resp.Events) != 1 || seen[resp.WatchId] {
				t.Fatalf("watch %d got %d events, and had had one: %t. %s", resp.WatchId, len(resp.Events), seen[resp.WatchId], resp.CancelReason)
			}
			seen[resp.WatchId] = true
		}
	}
}
