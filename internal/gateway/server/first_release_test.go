package server_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// unnamed is protobuf's codec under the plain content type, as a generated stub sends it.
type unnamed struct{ encoding.CodecV2 }

func (unnamed) Name() string { return "" }

func TestOnlyTheGoClientOfTheFirstReleaseIsRefused(t *testing.T) {
	firstPage, stub := &api.LocateRequest{Limit: 512}, grpc.ForceCodecV2(unnamed{encoding.GetCodecV2("proto")})
	for name, test := range map[string]struct {
		req            *api.LocateRequest
		cluster        *string
		options        []grpc.CallOption
		cold, forNodes bool
		refused        bool
		// onlyRoutes means that it gets cached routes, with which 0.1 cannot dial.
		onlyRoutes bool
	}{
		"0.1 dials":                          {req: firstPage, cluster: new(""), refused: true},
		"0.1 dials a node that just started": {req: firstPage, cluster: new(""), cold: true, refused: true},
		"0.1 dials a cluster by its ID":      {req: firstPage, cluster: new("ours"), onlyRoutes: true},
		"0.2 dials":                          {req: &api.LocateRequest{End: []byte{0}, Cached: true, Limit: 1}, cluster: new("")},
		"0.2 loads routes":                   {req: &api.LocateRequest{Cached: true, Limit: 512}, cluster: new("ours")},
		"0.2 preloads what is not cached":    {req: firstPage, cluster: new("ours"), cold: true},
		"a backup lists the ranges":          {req: &api.LocateRequest{}, cluster: new("ours")},
		"a stub names its cluster":           {req: firstPage, cluster: new("ours"), options: []grpc.CallOption{stub}},
		"a caller names no cluster":          {req: firstPage},
		"a node asks":                        {req: firstPage, cluster: new(""), forNodes: true},
	} {
		locate := func(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
			switch {
			case !req.Cached:
				return &api.LocateResponse{Ranges: []*api.LocatedRange{{}}}, nil
			case test.cold:
				return new(api.LocateResponse), nil
			}
			return &api.LocateResponse{Routes: []byte("a route")}, nil
		}
		kv, ctx := serve(t, server.Config{Cluster: "ours", Store: &store{submit: succeed}, Locate: locate, System: test.forNodes}), t.Context()
		if test.cluster != nil {
			ctx = rpc.ForCluster(ctx, *test.cluster)
		}
		page, err := kv.Locate(ctx, test.req, test.options...)
		if (err != nil) != test.refused || err != nil && !strings.Contains(err.Error(), "rebuild it") {
			t.Errorf("%s: got %v", name, err)
		}
		if hasRanges := len(page.GetRanges()) > 0; err == nil && !test.req.Cached && hasRanges == test.onlyRoutes {
			t.Errorf("%s: got %v", name, page)
		}
	}
}

func TestTheFirstReleaseCannotDialANodeWithNoRoutesByItsClustersID(t *testing.T) {
	locate := func(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
		if req.Cached {
			return new(api.LocateResponse), nil
		}
		return &api.LocateResponse{Ranges: []*api.LocatedRange{{}}}, nil
	}
	kv := serve(t, server.Config{Cluster: "ours", Store: &store{submit: succeed}, Locate: locate})
	var bug error
	if page, err := kv.Locate(rpc.ForCluster(t.Context(), "ours"), &api.LocateRequest{Limit: 512}); err == nil && len(page.Ranges) > 0 {
		bug = errors.New("the lookup with which 0.1 dials was answered in full")
	}
	known.Failure(t, "first-ledger-gets-in", bug)
}
