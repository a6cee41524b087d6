package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// actionOf returns a call's name in the audit log, such as Admin/Split.
func actionOf(method string) string {
	return strings.TrimPrefix(strings.TrimPrefix(method, "/"), "leasekeeper.v1.")
}

func (g *Guard) checkCall(who *auth.Caller, method string) error {
	return g.refused(who, actionOf(method), cmp.Or(g.checkRevoked(who), who.MayCall(auth.ClassOf(method))))
}

// BeginCall refuses a gRPC call, or returns its context with its caller.
func (g *Guard) BeginCall(ctx context.Context, method string) (context.Context, error) {
	who := auth.Unknown
	if p, ok := peer.FromContext(ctx); ok {
		secured, _ := p.AuthInfo.(credentials.TLSInfo)
		who = g.recognize(connection{p.Addr, leafOf(&secured.State)})
	}
	switch err := g.checkCall(who, method); {
	case errors.Is(err, auth.ErrUnlisted):
		return ctx, status.Errorf(codes.Unimplemented, "%v: %.200s", err, method)
	case err != nil:
		return ctx, status.Error(codes.PermissionDenied, err.Error())
	}
	return auth.WithCaller(ctx, who), nil
}

// ServerOptions returns the interceptors of a server whose calls begin with BeginCall.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(g.Intercept), grpc.ChainStreamInterceptor(g.InterceptStream)}
}

// Intercept checks the accounts of a call to the ledger, and records an operator's call.
func (g *Guard) Intercept(ctx context.Context, req any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (resp any, err error) {
	message, _ := req.(proto.Message)
	switch who, class := auth.CallerOf(ctx), auth.ClassOf(info.FullMethod); class {
	case auth.Open, auth.UsesKeys, auth.SendsRequests:
		return next(ctx, req)
	case auth.ReadsLedger, auth.WritesLedger:
		if err := g.checkAccounts(who, info.FullMethod, message); err != nil {
			return nil, ledgerapi.Denied(ctx, err)
		}
		return next(g.forBatches(ctx), req)
	case auth.BatchesLedger:
		return next(g.forBatches(ctx), req)
	default:
		err = g.operate(ctx, info.FullMethod, describe(class, message), func() error {
			resp, err = next(ctx, req)
			return err
		})
		return resp, err
	}
}

// InterceptStream is Intercept for a stream.
func (g *Guard) InterceptStream(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	switch auth.ClassOf(info.FullMethod) {
	case auth.Open, auth.UsesKeys, auth.SendsRequests:
		return next(srv, stream)
	case auth.ReadsLedger, auth.WritesLedger:
		return next(srv, &ledgerStream{stream, g, info.FullMethod, stream.Context()})
	case auth.BatchesLedger:
		return next(srv, batchStream{stream, g.forBatches(stream.Context())})
	default:
		return g.operate(stream.Context(), info.FullMethod, "", func() error { return next(srv, stream) })
	}
}

// operate runs an operator's call. A command's record is on disk before the command begins, so
// that no crash leaves its effect without it.
func (g *Guard) operate(ctx context.Context, method, detail string, run func() error) error {
	who, class, action := auth.CallerOf(ctx), auth.ClassOf(method), actionOf(method)
	if err := g.awaitInformed(ctx, who, auth.Admin); err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if err := g.checkCall(who, method); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	err := g.recordCall(ctx, class, recordOf(audit.Command, who, action, detail, nil))
	if err != nil {
		err = status.Error(codes.Unavailable, err.Error())
	} else {
		err = run()
	}
	if err != nil && class != auth.Query {
		g.log.Count(recordOf(audit.Command, who, action, detail, errors.New(status.Convert(err).Message())))
	}
	return err
}

// recordCall waits for the disk only if the call changes data or the cluster.
func (g *Guard) recordCall(ctx context.Context, class auth.Class, record audit.Record) error {
	switch class {
	case auth.Query:
		record.Kind = audit.Query
		g.log.Count(record)
		return nil
	case auth.Step:
		g.log.Count(record) // A backup holds clients' writes between two steps, and must work on a full disk.
		return nil
	case auth.WritingStep:
		return g.log.CommitStep(ctx, record)
	default:
		return g.log.Commit(ctx, record)
	}
}

// describe returns a call's arguments for the audit log, which must never hold a user's value.
func describe(class auth.Class, req proto.Message) string {
	switch req := req.(type) {
	case *api.Import:
		if req.Loss != nil {
			return describe(auth.Command, req.Loss)
		}
	case *api.RevokedKeys:
		var named []string
		for _, k := range req.Keys {
			var key auth.KeyID
			copy(key[:], k.GetKey())
			named = append(named, fmt.Sprintf("name:%q key:%v", k.GetName(), key))
		}
		return strings.Join(named, ", ")
	}
	if class != auth.Command {
		return ""
	}
	text, _ := prototext.Marshal(req) // If it fails, the record still says who made which call.
	return string(text)
}
