// Package feedserver answers the Feed service. Feeds are background work: they give way to
// requests on a busy node, and one whose consumer is slow only stops reading.
package feedserver

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

const (
	// BufferBytes suits Config.Cluster. It carries 50 MB/s across the continent.
	BufferBytes = 4 << 20
	// maxFollowed bounds the feeds that a node gathers for its callers.
	maxFollowed = 128
)

// Config connects a Server to its node.
type Config struct {
	Cluster   follow.Cluster
	Changes   *changes.Service
	Admission *admission.Controller
	Version   *version.Gate
	// Closed says why clients must be kept out for now, or "" if they need not.
	Closed func() string
	// Check says why a caller may not have a feed. It is nil in the instance that other nodes call.
	Check func(*auth.Caller, *api.FeedRequest) error
}

// Server implements api.FeedServer.
type Server struct {
	api.UnimplementedFeedServer
	cfg      Config
	followed atomic.Int64
}

// New returns a server. It needs no closing.
func New(cfg Config) *Server { return &Server{cfg: cfg} }

// admit returns the status that refuses a feed, or nil.
func (s *Server) admit(ctx context.Context, req *api.FeedRequest) error {
	if err := rpc.CheckCluster(ctx, s.cfg.Cluster.ID); err != nil {
		return err
	}
	if s.cfg.Check != nil {
		if err := s.cfg.Check(auth.CallerOf(ctx), req); err != nil {
			return status.Error(codes.PermissionDenied, err.Error())
		}
	}
	if why := s.cfg.Closed(); why != "" {
		return status.Error(codes.Unavailable, why)
	}
	if err := s.cfg.Version.Require(version.Feeds); err != nil {
		return status.Error(codes.Unimplemented, err.Error())
	}
	return nil
}

// Follow implements api.FeedServer.
func (s *Server) Follow(req *api.FeedRequest, stream api.Feed_FollowServer) error {
	return s.Run(stream.Context(), req, stream.Send)
}

// Run is Follow for the node's other services. Its error is a status, or that of deliver.
func (s *Server) Run(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	if err := s.admit(ctx, req); err != nil {
		return err
	}
	defer s.followed.Add(-1)
	if s.followed.Add(1) > maxFollowed {
		return rpc.AtLimit(maxFollowed, "feeds")
	}
	err := follow.Run(ctx, s.cfg.Cluster, req, func(resp *api.FeedResponse) error {
		// A feed can outlast its caller's certificate.
		if err := s.admit(ctx, req); status.Code(err) == codes.PermissionDenied {
			return err
		}
		return deliver(resp)
	})
	if errors.Is(err, ctx.Err()) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}
