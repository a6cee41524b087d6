package main

import (
	"context"
	"math/rand/v2"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// liar makes an honest store look like a faulty one, to show that the checks
// would notice. A nil liar tells the truth.
type liar struct {
	firstAnswers sync.Map // A read, to its first response.
}

func (l *liar) relay(req *api.Request, send func(*api.Request) (*api.Response, error)) (*api.Response, error) {
	if l == nil {
		return send(req)
	}
	lie := rand.IntN(25)
	switch {
	case req.Id == nil:
		resp, err := send(req)
		if err != nil || resp.Result == nil {
			return resp, err
		}
		if first, _ := l.firstAnswers.LoadOrStore(req.Batch.String(), resp); lie < 3 {
			return first.(*api.Response), nil // A stale read.
		}
		return resp, nil
	case lie == 0: // A store that forgets IDs.
		req = proto.CloneOf(req)
		req.Id.Nonce[0]++
	case lie == 1: // A refusal of a write that happened.
		_, _ = send(req)
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
	case lie == 2: // An acknowledgement of half a batch, or of none of it.
		ops := req.Batch.ThenOps
		_, _ = send(&api.Request{Id: req.Id, Batch: batch(ops[:len(ops)/2]...)})
		return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{}}}}, nil
	}
	return send(req)
}

// etcd applies some puts twice.
func (*liar) etcd(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if _, ok := req.(*pb.PutRequest); ok && rand.IntN(2) == 0 {
		_ = invoke(ctx, method, req, reply, conn, options...)
	}
	return invoke(ctx, method, req, reply, conn, options...)
}
