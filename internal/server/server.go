// Package server answers the KV service from a node's store.
//
// A request's fate is always in its response. A gRPC error means only that the
// call broke, and the writes that it had not answered may have happened.
package server

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/router"
	"tallybrook.example/leasekeeper/internal/rpc"
	"tallybrook.example/leasekeeper/internal/session"
)

// maxPage bounds the ranges in one answer to Locate, and is the default.
const maxPage = 1024

// maxStreams bounds the streams that are open at once. A client uses one.
const maxStreams = 4096

const usersOnly = "only the user space is open to clients"

// Store is the part of a node's store that serves requests.
type Store = session.Store

// Config connects a Server to its node.
type Config struct {
	// Cluster is the ID that a call must name, if it names one.
	Cluster string
	Store   Store
	// Router runs Do, and forwards. It must be configured with the same store.
	Router *router.Router
	// Locate returns a page of the directory. The server fills in its time.
	Locate func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
	// System allows requests for the system space. Only the instance that other
	// nodes talk to sets it.
	System bool
	// Closed, if set, says why users must be kept out for now, or "" if they need not.
	Closed func() string
	// Overloaded, if set, is told of each request that the server refuses for load.
	Overloaded func()
}

// Server implements api.KVServer. Each instance has its own bound on requests
// in flight, so users cannot crowd out other nodes.
type Server struct {
	api.UnimplementedKVServer
	cfg     Config
	budget  session.Budget
	streams atomic.Int64
}

// New returns a server. It needs no closing.
func New(cfg Config) *Server {
	if !cfg.System {
		cfg.Store = userStore{cfg.Store, cfg.Closed}
	}
	return &Server{cfg: cfg, budget: session.Budget{Refused: cfg.Overloaded}}
}

// userStore keeps users to what is open to them.
type userStore struct {
	Store
	closed func() string
}

// refusal returns nil if a user may send req.
func (u userStore) refusal(req *api.Request) *api.Response {
	switch {
	case req.Space != api.Space_SPACE_USER:
		return session.Refusal(api.Code_CODE_INVALID, usersOnly)
	case batch.Imported(req.Batch) != nil:
		return session.Refusal(api.Code_CODE_INVALID, "only 'leasekeeper restore' may import keys")
	case u.closed == nil:
		return nil
	}
	if why := u.closed(); why != "" {
		return session.Refusal(api.Code_CODE_UNAVAILABLE, why)
	}
	return nil
}

func (u userStore) Submit(req *api.Request, done func(*api.Response)) {
	if refused := u.refusal(req); refused != nil {
		done(refused)
		return
	}
	u.Store.Submit(req, done)
}

func (s *Server) serves(space api.Space) bool {
	return space == api.Space_SPACE_USER || (s.cfg.System && space == api.Space_SPACE_SYSTEM)
}

// Do routes and retries one request.
func (s *Server) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	if err := rpc.CheckCluster(ctx, s.cfg.Cluster); err != nil {
		return nil, err
	}
	resp := s.do(ctx, req)
	resp.Tag = req.Tag
	return resp, nil
}

func (s *Server) do(ctx context.Context, req *api.Request) *api.Response {
	if users, ok := s.cfg.Store.(userStore); ok {
		if refused := users.refusal(req); refused != nil {
			return refused
		}
	}
	size := req.SizeVT()
	if !s.budget.Take(size) {
		return s.budget.Overloaded(session.NodeLimit)
	}
	defer s.budget.Return(size)
	return response(s.cfg.Router.Do(ctx, req))
}

func (s *Server) forward(ctx context.Context, req *api.Request, redirect *api.Error, done func(*api.Response)) {
	s.cfg.Router.Forward(ctx, req, redirect, func(resp *api.Response, err error) { done(response(resp, err)) })
}

// response puts a router's error in a response.
func response(resp *api.Response, err error) *api.Response {
	if failure, ok := errors.AsType[*router.Error](err); ok {
		return &api.Response{Error: failure.Proto()}
	}
	return resp
}

// Stream serves until the client has closed its side and had every response.
func (s *Server) Stream(stream api.KV_StreamServer) error {
	if err := rpc.CheckCluster(stream.Context(), s.cfg.Cluster); err != nil {
		return err
	}
	defer s.streams.Add(-1)
	if s.streams.Add(1) > maxStreams {
		return rpc.AtLimit(maxStreams, "streams")
	}
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	run := session.New(ctx, session.Config{Store: s.cfg.Store, Budget: &s.budget, Forward: s.forward})
	go func() {
		if err := pump(stream.Recv, run.Send); err != nil {
			stop(err)
			return
		}
		run.CloseSend()
	}()
	return pump(run.Recv, stream.Send)
}

// pump moves frames until there are no more.
func pump[Frame api.Requests | api.Responses](recv func() (*Frame, error), send func(*Frame) error) error {
	for {
		frame, err := recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := send(frame); err != nil {
			return err
		}
	}
}

// Locate returns a page of the directory.
func (s *Server) Locate(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	if err := rpc.CheckCluster(ctx, s.cfg.Cluster); err != nil {
		return nil, err
	}
	if !s.serves(req.Space) {
		return nil, status.Error(codes.InvalidArgument, usersOnly)
	}
	if req.Limit == 0 || req.Limit > maxPage {
		req.Limit = maxPage
	}
	page, err := s.cfg.Locate(ctx, req)
	if err != nil {
		if _, coded := status.FromError(err); !coded {
			err = status.Error(codes.Unavailable, err.Error())
		}
		return nil, err
	}
	return &api.LocateResponse{Ranges: page.Ranges, Nodes: page.Nodes, UnixMilli: s.cfg.Store.Now().UnixMilli(), ClusterId: s.cfg.Cluster}, nil
}
