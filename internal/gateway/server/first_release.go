package server

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// The ledger package of release 0.1 makes no check after a recovery, and can then post twice.
var errFirstRelease = status.Error(codes.FailedPrecondition,
	"this program was built with the Go client of leasekeeper 0.1, which is no longer supported: rebuild it with the client and ledger packages of 0.2 or later")

// firstReleasePage is how many ranges the client of 0.1 asks for when it dials.
const firstReleasePage = 512

// excludeFirstRelease returns the lookup to answer for req, or an error. It keeps the Go client of 0.1 from
// dialling. No release states its version, so it goes by two things:
//
//   - That client asks for the directory's first page. Later ones dial by asking for cached routes.
//   - It has the headers of our own Go client, which a generated stub does not.
//
// A later client can ask for the same page in Preload, but by then it always names its cluster. So a lookup
// that names one is never refused. It gets cached routes if there are any, which only 0.1 cannot read.
func (s *Server) excludeFirstRelease(ctx context.Context, req *api.LocateRequest) (*api.LocateRequest, error) {
	if s.cfg.System || req.Cached || req.Before || len(req.Key) > 0 || req.Limit != firstReleasePage {
		return req, nil
	}
	header := func(name string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, name), "") }
	clusters := rpc.MeantClusters(ctx)
	if len(clusters) == 0 || header("content-type") != "application/grpc+proto" || !strings.Contains(header("user-agent"), "grpc-go/") {
		return req, nil
	}
	if slices.Contains(clusters, "") {
		return nil, errFirstRelease
	}
	if first, err := s.cfg.Locate(ctx, &api.LocateRequest{Cached: true, End: []byte{0}}); err == nil && len(first.Routes) > 0 {
		return &api.LocateRequest{Cached: true}, nil
	}
	return req, nil
}

const firstLedgerRefused = "this post is from the ledger package of leasekeeper 0.1, which can post twice after a recovery: " +
	"rebuild the program with the client and ledger packages of 0.2 or later"

// isFirstLedgersPost reports whether b is the batch with which the ledger package of 0.1 posts. That package
// may have dialled before the upgrade, or have been built with a later client.
func isFirstLedgersPost(b *api.Batch) bool {
	if len(b.GetConditions()) != 2 || len(b.ThenOps) != 4 || len(b.ElseOps) != 1 {
		return false
	}
	merchant, testsMark := bytes.CutSuffix(b.Conditions[1].GetKey(), []byte("}/archived"))
	is := func(key []byte, name string) bool { return string(key) == string(merchant)+name }
	return testsMark && is(b.ThenOps[0].GetAdd().GetKey(), "}/seq") && is(b.ThenOps[1].GetAdd().GetKey(), "}/balance") &&
		is(b.ThenOps[2].GetPut().GetKey(), "}/e/")
}
