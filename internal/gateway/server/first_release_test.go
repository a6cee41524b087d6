package server_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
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

// It may have dialled earlier, have been built with a later client, or have named its cluster to a node with no routes.
func TestThePostOfTheFirstLedgerIsRefusedHoweverItGotIn(t *testing.T) {
	const post = `conditions{key:"east/{00000042}/id/a" target:TARGET_VERSION comparison:COMPARISON_EQUAL}
		conditions{key:"east/{00000042}/archived" target:TARGET_VERSION comparison:COMPARISON_EQUAL}
		then_ops{add{key:"east/{00000042}/seq" delta:1}} then_ops{add{key:"east/{00000042}/balance" delta:5}}
		then_ops{put{key:"east/{00000042}/e/"}} then_ops{put{key:"east/{00000042}/id/a"}} else_ops{get{key:"east/{00000042}/id/a"}}`
	kv := serve(t, server.Config{Store: &store{submit: succeed}})
	for _, renamed := range []string{"", "/archived", "/seq", "/balance", "/e/"} {
		text, req := post, &api.Request{Batch: new(api.Batch), Id: &api.RequestID{Nonce: make([]byte, batch.NonceBytes)}}
		if renamed != "" {
			text = strings.Replace(post, renamed, "/other", 1) // That is another program's batch.
		}
		must(0, prototext.Unmarshal([]byte(text), req.Batch))
		stream := must(kv.Stream(t.Context()))
		must(0, stream.Send(&api.Requests{Requests: []*api.Request{req}}))
		frame := must(stream.Recv())
		for len(frame.Responses) == 0 {
			frame = must(stream.Recv())
		}
		if got := frame.Responses[0].Error; (got != nil) != (renamed == "") || got != nil && !strings.Contains(got.Message, "rebuild") {
			t.Errorf("with %q renamed, got %v", renamed, got)
		}
	}
}

// The client of 0.2 sends the same lookup when it loads routes, and needs the answer.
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
	known.Failure(t, "first-client-dials", bug)
	if _, err := kv.Locate(rpc.ForCluster(t.Context(), ""), &api.LocateRequest{Limit: 512}); err == nil {
		t.Error("it could dial without the cluster's ID")
	}
}
