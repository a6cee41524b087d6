package feedserver

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
)

// relay passes a Pull call on to a node that its caller cannot reach. That node trusts this one, so the
// caller's rights are checked here. It keeps every subscription within the first request's feed, and
// its limit on sessions bounds the calls that are relayed to it.
func (s *Server) relay(caller api.Feed_PullServer, first *api.PullRequest, to string) error {
	node, err := strconv.ParseUint(to, 10, 32)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "the header %s must be a node's ID, and is %.20q", follow.RelayHeader, to)
	}
	ctx, cancel := context.WithCancel(caller.Context())
	defer cancel()
	target, err := s.cfg.Cluster.Pull(ctx, ranges.NodeID(node), "")
	if err != nil {
		return relayedStatus(to, err)
	}
	if err := caller.SetHeader(metadata.Pairs(follow.RelayHeader, to)); err != nil {
		return err
	}
	go func() {
		// The error of a stream that cannot send is for its Recv to report.
		for req, err := first, error(nil); target.Send(req) == nil; {
			if req, err = caller.Recv(); err != nil {
				cancel()
				return
			}
		}
	}()
	for {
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
