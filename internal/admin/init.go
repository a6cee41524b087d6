package admin

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

const (
	// initChunkBytes keeps each message well under gRPC's limit.
	initChunkBytes = 1 << 20
	// MaxInitBytes has room for 1.3 million split keys of 200 bytes.
	MaxInitBytes = 256 << 20
)

// SendInit calls Init with a request of any size.
func SendInit(ctx context.Context, to api.AdminClient, req *api.InitRequest) (*api.InitResponse, error) {
	stream, err := to.Init(ctx)
	if err != nil {
		return nil, err
	}
	chunk, size := &api.InitRequest{RoundTrips: req.GetRoundTrips(), Nodes: req.GetNodes(), Restore: req.GetRestore()}, 0
	// A failed Send is followed by the real error from CloseAndRecv.
	sendIfFull := func(added int) {
		if size += added; size >= initChunkBytes {
			_ = stream.Send(chunk)
			chunk, size = &api.InitRequest{}, 0
		}
	}
	for _, policy := range req.GetPolicies() {
		chunk.Policies = append(chunk.Policies, policy)
		sendIfFull(policy.SizeVT())
	}
	for _, key := range req.GetSplitKeys() {
		chunk.SplitKeys = append(chunk.SplitKeys, key)
		sendIfFull(len(key))
	}
	_ = stream.Send(chunk)
	return stream.CloseAndRecv()
}

// ReceiveInit reads a whole request that SendInit sent.
func ReceiveInit(stream api.Admin_InitServer) (*api.InitRequest, error) {
	req := &api.InitRequest{}
	for size := 0; size <= MaxInitBytes; {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return req, nil
		}
		if err != nil {
			return nil, err
		}
		size += chunk.SizeVT()
		proto.Merge(req, chunk)
	}
	return nil, status.Errorf(codes.InvalidArgument, "the split keys and policies exceed %d MiB: start with fewer, since ranges split as they grow", MaxInitBytes>>20)
}
