package server

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// Overloaded returns the error by which a service says that a call was refused for load, and had no effect.
type Overloaded func(call context.Context, why error) error

// KVOverloaded is the KV service's. Do does not use it, since its fate is in its response.
func KVOverloaded(_ context.Context, why error) error {
	return status.Error(codes.Unavailable, why.Error())
}

// Counting returns a registrar whose services count against the node's memory: a unary call's
// request from before it is read, and each response until it has been written.
func (s *Server) Counting(registrar grpc.ServiceRegistrar, overloaded Overloaded) grpc.ServiceRegistrar {
	return countingRegistrar{registrar, s, overloaded}
}

// Arrive begins to count the memory of a unary call.
func (s *Server) Arrive(call context.Context) admission.Arrival {
	return s.controller.Arrive(callerOf(call))
}

type countingRegistrar struct {
	next       grpc.ServiceRegistrar
	server     *Server
	overloaded Overloaded
}

func (r countingRegistrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		desc.Methods[i].Handler = r.unary(method.Handler)
	}
	for i, stream := range desc.Streams {
		desc.Streams[i].Handler = func(srv any, call grpc.ServerStream) error {
			return stream.Handler(srv, &countedStream{call, rpc.Tracked{Call: call.Context(), Tracker: &r.server.unsent}})
		}
	}
	r.next.RegisterService(&desc, impl)
}

func (r countingRegistrar) unary(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(srv any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		memory := r.server.Arrive(ctx)
		defer memory.End()
		if !memory.Claim(0) {
			return r.refuse(ctx)
		}
		resp, err := handler(srv, ctx, func(req any) error { return r.server.receive(ctx, req, &memory) }, intercept)
		switch {
		case errors.Is(err, rpc.ErrNoRoom):
			return r.refuse(ctx)
		case err != nil:
			return nil, err
		}
		return &rpc.Tracked{Message: resp, Call: ctx, Tracker: &r.server.unsent}, nil
	}
}

// receive reads the request of a unary call, whose caller must not stall in a large one.
func (s *Server) receive(ctx context.Context, req any, memory *admission.Arrival) error {
	var arrived func()
	err := rpc.Receive(ctx, req, func(bytes int) bool {
		room := memory.Claim(bytes)
		if arrived == nil && memory.Large() {
			in, _ := quota.LinksOf(ctx)
			arrived = s.arriving.Await(in)
		}
		return room
	})
	if arrived != nil {
		arrived()
	}
	return err
}

func (r countingRegistrar) refuse(ctx context.Context) (any, error) {
	refusal := r.server.controller.Refuse(admission.NoRoomToArrive)
	if method, _ := grpc.Method(ctx); method == api.KV_Do_FullMethodName {
		return refusal, nil
	}
	return nil, r.overloaded(ctx, admission.NoRoomToArrive)
}

type countedStream struct {
	grpc.ServerStream
	sending rpc.Tracked
}

// SendMsg can reuse its wrapper, since gRPC has encoded a message by the time that it returns.
func (s *countedStream) SendMsg(message any) error {
	s.sending.Message = message
	defer func() { s.sending.Message = nil }()
	return s.ServerStream.SendMsg(&s.sending)
}
