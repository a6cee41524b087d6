package server

import (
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

// isFirstReleaseDial reports whether a lookup is the one with which the Go client of 0.1 dials. No
// release states its version, so it goes by three things that no other caller has together:
//
//   - It asks for the directory's first page. Later clients dial by asking for cached routes.
//   - It has the headers of our own Go client, which a generated stub does not.
//   - It names no cluster, or this node has the first route cached. A later client asks for that
//     page only once it knows its cluster, and has been told that the route is not cached.
func (s *Server) isFirstReleaseDial(ctx context.Context, req *api.LocateRequest) bool {
	if s.cfg.System || req.Cached || req.Before || len(req.Key) > 0 || req.Limit != firstReleasePage {
		return false
	}
	header := func(name string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, name), "") }
	clusters := rpc.MeantClusters(ctx)
	if len(clusters) == 0 || header("content-type") != "application/grpc+proto" || !strings.Contains(header("user-agent"), "grpc-go/") {
		return false
	}
	if slices.Contains(clusters, "") {
		return true
	}
	cached, err := s.cfg.Locate(ctx, &api.LocateRequest{Cached: true, End: []byte{0}, Limit: 1})
	return err == nil && len(cached.Routes) > 0
}
