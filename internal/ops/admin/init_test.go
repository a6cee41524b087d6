package admin

import (
	"context"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// unreadChunks is a node's end of a call to Init.
type unreadChunks struct {
	api.Admin_InitServer
	chunks []*api.InitRequest
}

func (s *unreadChunks) Recv() (*api.InitRequest, error) {
	if len(s.chunks) == 0 {
		return nil, io.EOF
	}
	next := s.chunks[0]
	s.chunks = s.chunks[1:]
	return next, nil
}

func TestInitIsRefusedAtTheFirstChunkPastALimit(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		limit int
		chunk func(n int) *api.InitRequest
		want  string
	}{
		"split keys": {bootstrap.MaxSplits, func(n int) *api.InitRequest {
			return &api.InitRequest{SplitKeys: make([][]byte, n)}
		}, "limit of 2000000 split keys"},
		"policies": {placement.MaxPolicies, func(n int) *api.InitRequest {
			return &api.InitRequest{Policies: slices.Repeat([]*api.PlacementPolicy{{}}, n)}
		}, "limit of 10000 policies"},
		"region names": {maxRegionNames, func(n int) *api.InitRequest {
			return &api.InitRequest{Policies: []*api.PlacementPolicy{{Regions: make([]string, n)}}}
		}, "limit of 1000000 regions"},
		"round trips": {maxRoundTrips, func(n int) *api.InitRequest {
			return &api.InitRequest{RoundTrips: slices.Repeat([]*api.RegionRoundTrip{{}}, n)}
		}, "limit of 10000 round trips"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			full := slices.Repeat([]*api.InitRequest{tc.chunk(tc.limit / 10)}, 10)
			if _, err := ReceiveInit(&unreadChunks{chunks: full}); err != nil {
				t.Errorf("at the limit: %v", err)
			}

			stream := &unreadChunks{chunks: slices.Concat(full, []*api.InitRequest{tc.chunk(1)}, full)}
			_, err := ReceiveInit(stream)
			refused(t, err, tc.want)
			equal(t, "code", status.Code(err), codes.InvalidArgument)
			equal(t, "chunks left unread", len(stream.chunks), len(full))
		})
	}
}

func TestInitHasRoomForTheLargestCluster(t *testing.T) {
	t.Parallel()
	var total initTotal
	chunk := &api.InitRequest{SplitKeys: slices.Repeat([][]byte{make([]byte, 200)}, 100_000)}
	for range 13 {
		total.add(chunk)
	}
	if err := total.check(); err != nil {
		t.Errorf("1.3 million keys of 200 bytes: %v", err)
	}
	total.add(chunk)
	refused(t, total.check(), "exceed 256 MiB")
}

// sentChunks is a caller's end of a call to Init.
type sentChunks struct {
	api.AdminClient
	grpc.ClientStream
	chunks []*api.InitRequest
}

func (s *sentChunks) Init(context.Context, ...grpc.CallOption) (api.Admin_InitClient, error) {
	return s, nil
}

func (s *sentChunks) Send(chunk *api.InitRequest) error {
	s.chunks = append(s.chunks, chunk)
	return nil
}

func (*sentChunks) CloseAndRecv() (*api.InitResponse, error) { return &api.InitResponse{}, nil }

// In one chunk they would be refused undecoded, with advice to send them in parts.
func TestTinyKeysAreSentInChunks(t *testing.T) {
	t.Parallel()
	const most = initChunkBytes / initItemBytes
	sent := &sentChunks{}
	must(SendInit(t.Context(), sent, &api.InitRequest{SplitKeys: make([][]byte, most+1)}))
	var keys []int
	for _, chunk := range sent.chunks {
		keys = append(keys, len(chunk.GetSplitKeys()))
	}
	equal(t, "keys in each chunk", keys, []int{most, 1})
}
