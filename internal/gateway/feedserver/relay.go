package feedserver

import (
	"context"
	"strconv"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
)

// relay passes a Pull call on to a node that its caller cannot reach. That node trusts this one, so the
// caller's rights are checked here. It keeps every subscription within the first request's feed.
func (s *Server) relay(caller api.Feed_PullServer, first *api.PullRequest, to string) error {
	node, err := strconv.ParseUint(to, 10, 32)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "the header %s must be a node's ID, and is %.20q", follow.RelayHeader, to)
	}
	ctx, cancel := context.WithCancel(caller.Context())
	defer cancel()
	who := quota.CallerOf(ctx)
	place, err := s.cfg.Budget.relays.Try(who, 1)
	if err != nil {
		return err
	}
	defer place.Release()
	target, err := s.cfg.Cluster.Pull(onBehalfOf(ctx, who), ranges.NodeID(node), "")
	if err != nil {
		return relayedStatus(to, err)
	}
	if err := caller.SetHeader(metadata.Pairs(follow.RelayHeader, to)); err != nil {
		return err
	}
	var sending sync.Mutex
	send := func(req *api.PullRequest) {
		sending.Lock()
		defer sending.Unlock()
		_ = target.Send(req) // The error of a stream that cannot send is for its Recv to report.
	}
	go func() {
		defer cancel()
		for req, err := first, error(nil); err == nil; req, err = caller.Recv() {
			if !follow.IsAsking(req) {
				send(req)
			}
		}
	}()
	release := func() {}
	defer func() { release() }()
	// An offer is followed by the announcement of the same response, which has its room already.
	for offered := false; ; {
		resp, err := target.Recv()
		if err != nil {
			return relayedStatus(to, err)
		}
		// A feed can outlast its caller's certificate.
		if err := s.admit(ctx, first.Feed); err != nil {
			return err
		}
		if err := caller.Send(resp); err != nil {
			return err
		}
		if !offered {
			release()
			if resp.NextBytes > follow.AnnouncedBytes {
				next, err := s.cfg.Budget.gather(ctx, who, int(resp.NextBytes))
				if err != nil {
					return err
				}
				release = next
			}
		}
		if offered = resp.Offered; offered {
			send(new(api.PullRequest))
		}
	}
}

// relayedStatus passes on only what is about the feed. A refusal of this node must not end it.
func relayedStatus(node string, err error) error {
	code := status.Code(err)
	if code == codes.InvalidArgument || code == codes.DataLoss || code == codes.ResourceExhausted {
		return err
	}
	return status.Errorf(codes.Unavailable, "the call could not be passed on to node %s: %v", node, code)
}
