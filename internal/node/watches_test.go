package node

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestANodeServesHundredsOfWatches(t *testing.T) {
	stream := value(pb.NewWatchClient(newCluster(t)[0].conn()).Watch(t.Context()))
	create := &pb.WatchCreateRequest{Key: []byte("{1}/setting"), StartRevision: 1000}
	var refusal error
	for i := 0; i < 200 && refusal == nil; i++ {
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Its error comes from Recv.
		resp, err := stream.Recv()
		if refusal = err; resp.GetCanceled() {
			refusal = errors.New(resp.CancelReason)
		}
	}
	if refusal != nil {
		must(t, mentions(refusal.Error(), "limit of 128 feeds"))
	}
	known.Failure(t, "few-watches", refusal)
}
