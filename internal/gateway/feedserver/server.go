// Package feedserver answers the Feed service. Feeds are background work: they give way to
// requests on a busy node, and one whose consumer is slow only stops reading.
package feedserver

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

// Config connects a Server to its node.
type Config struct {
	Cluster   follow.Cluster
	Changes   *changes.Service
	Budget    *Budget
	Admission *admission.Controller
	// Closed says why clients must be kept out for now, or "" if they need not.
	Closed func() string
	// Check says why a caller may not have a feed. It is nil in the instance that other nodes call.
	Check func(*auth.Caller, *api.FeedRequest) error
}

// Server implements api.FeedServer.
type Server struct {
	api.UnimplementedFeedServer
	cfg Config
	// gather runs a feed that has been admitted and counted.
	gather func(context.Context, quota.Caller, *api.FeedRequest, func(*api.FeedResponse) error) error

	mu        sync.Mutex
	audiences map[audienceKey]*audience
}

// New returns a server. It needs no closing.
func New(cfg Config) *Server {
	return &Server{cfg: cfg, gather: cfg.gather, audiences: map[audienceKey]*audience{}}
}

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
	caller := quota.CallerOf(ctx)
	place, err := s.cfg.Budget.feeds.Try(caller, 1)
	if err != nil {
		return err
	}
	defer place.Release()
	return s.gather(ctx, caller, req, s.checking(ctx, req, deliver))
}

// checking checks the caller's rights before each delivery, since a feed can outlast its caller's certificate.
func (s *Server) checking(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) func(*api.FeedResponse) error {
	return func(resp *api.FeedResponse) error {
		if err := s.admit(ctx, req); status.Code(err) == codes.PermissionDenied {
			return err
		}
		return deliver(resp)
	}
}

func (cfg Config) gather(ctx context.Context, caller quota.Caller, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	cluster := cfg.Cluster
	cluster.Reserve = func(ctx context.Context, bytes int) (func(), error) {
		// A response that its consumer is not ready for stays at its source, which can read it again.
		if err := quota.AwaitWritten(ctx); err != nil {
			return nil, err
		}
		return cfg.Budget.gather(ctx, caller, bytes)
	}
	cluster.OpenWindow = func(delivered func() int64, end func()) follow.Claim {
		return cfg.Budget.windows.open(caller, quota.Link{Moved: delivered, Cut: end})
	}
	err := follow.Run(onBehalfOf(ctx, caller), cluster, req, deliver)
	if errors.Is(err, ctx.Err()) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}
