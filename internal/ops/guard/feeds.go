package guard

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// CheckFeed says why a caller may not have a feed, or go on having it, or returns nil.
func (g *Guard) CheckFeed(who *auth.Caller, req *api.FeedRequest) error {
	return g.refused(who, "feed", cmp.Or(g.checkRevoked(who), who.MayFollow(req)))
}

// ledgerStream is a call to the ledger that has one request and many responses.
type ledgerStream struct {
	grpc.ServerStream
	guard  *Guard
	method string
	// ctx has the ledger's rights to keys once the request's accounts have been checked.
	ctx context.Context
}

func (s *ledgerStream) Context() context.Context { return s.ctx }

// RecvMsg checks the request as if its call had a single response.
func (s *ledgerStream) RecvMsg(req any) error {
	if err := s.ServerStream.RecvMsg(req); err != nil {
		return err
	}
	_, err := s.guard.Intercept(s.ctx, req, &grpc.UnaryServerInfo{FullMethod: s.method}, func(checked context.Context, _ any) (any, error) {
		s.ctx = checked
		return req, nil
	})
	return err
}
