package guard

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// checkAccounts says why a caller may not make a call of the ledger, and records that.
func (g *Guard) checkAccounts(who *auth.Caller, method string, req proto.Message) error {
	return g.refused(who, actionOf(method), cmp.Or(g.checkRevoked(who), who.MayUseAccounts(auth.ClassOf(method), req)))
}

// inLedger gives a call the ledger's rights to keys.
func inLedger(ctx context.Context) context.Context {
	checked := *auth.CallerOf(ctx)
	checked.InLedger = true
	return auth.WithCaller(ctx, &checked)
}

// forBatches has the service check each call of a batch as if it had come alone.
func (g *Guard) forBatches(ctx context.Context) context.Context {
	who := auth.CallerOf(ctx)
	return ledgerapi.WithCallCheck(inLedger(ctx), func(method string, req proto.Message) error { return g.checkAccounts(who, method, req) })
}

type batchStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s batchStream) Context() context.Context { return s.ctx }
