package admin

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	// initChunkBytes keeps each message well under gRPC's limit.
	initChunkBytes = 1 << 20
	// initItemBytes is counted for each key and policy on top of its size, so that a chunk
	// of tiny ones stays under a server's limit on the parts of one message.
	initItemBytes = 8
)

// Limits on a whole request, beside bootstrap.MaxSplits and placement.MaxPolicies. Size
// alone does not bound its memory: an empty key, name or policy is two bytes long, and
// takes 16 to 100 once decoded. At every limit on counts, that comes to about 70 MB.
const (
	// MaxInitBytes has room for 1.3 million split keys of 200 bytes.
	MaxInitBytes = 256 << 20
	// maxRoundTrips has room for every pair of 100 regions, twice over.
	maxRoundTrips = 10_000
	// maxRegionNames lets every policy rank 100 regions.
	maxRegionNames = 100 * placement.MaxPolicies
)

// SendInit calls Init with a request of any size.
func SendInit(ctx context.Context, to api.AdminClient, req *api.InitRequest) (*api.InitResponse, error) {
	stream, err := to.Init(ctx)
	if err != nil {
		return nil, err
	}
	chunk, size := &api.InitRequest{RoundTrips: req.GetRoundTrips(), Nodes: req.GetNodes(), Restore: req.GetRestore(), DryRun: req.GetDryRun()}, 0
	// A failed Send is followed by the real error from CloseAndRecv.
	sendIfFull := func(added int) {
		if size += added + initItemBytes; size >= initChunkBytes {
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

// ReceiveInit reads a whole request that SendInit sent. It stops at the first chunk
// that passes a limit.
func ReceiveInit(stream api.Admin_InitServer) (*api.InitRequest, error) {
	req := &api.InitRequest{}
	var total initTotal
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return req, nil
		}
		if err != nil {
			return nil, err
		}
		total.add(chunk)
		if err := total.check(); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		proto.Merge(req, chunk)
	}
}

// CheckInit returns the error that ReceiveInit would have for req.
func CheckInit(req *api.InitRequest) error {
	var total initTotal
	total.add(req)
	return total.check()
}

// initTotal is what the chunks of a request have held so far.
type initTotal struct{ bytes, splits, policies, regionNames, roundTrips int }

func (t *initTotal) add(chunk *api.InitRequest) {
	t.bytes += chunk.SizeVT()
	t.splits += len(chunk.GetSplitKeys())
	t.policies += len(chunk.GetPolicies())
	t.roundTrips += len(chunk.GetRoundTrips())
	for _, policy := range chunk.GetPolicies() {
		t.regionNames += len(policy.GetRegions())
	}
}

func (t *initTotal) check() error {
	switch {
	case t.bytes > MaxInitBytes:
		return fmt.Errorf("the split keys and policies exceed %d MiB: start with fewer, since ranges split as they grow", MaxInitBytes>>20)
	case t.splits > bootstrap.MaxSplits:
		return fmt.Errorf("there are more than the limit of %d split keys: start with fewer, since ranges split as they grow", bootstrap.MaxSplits)
	case t.policies > placement.MaxPolicies:
		return fmt.Errorf("there are more than the limit of %d policies: use fewer, with shorter prefixes", placement.MaxPolicies)
	case t.regionNames > maxRegionNames:
		return fmt.Errorf("the policies name more than the limit of %d regions in all: give each fewer fallbacks", maxRegionNames)
	case t.roundTrips > maxRoundTrips:
		return fmt.Errorf("there are more than the limit of %d round trips: give one for each pair of regions, or none", maxRoundTrips)
	}
	return nil
}
