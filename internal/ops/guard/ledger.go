package guard

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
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

// forBatches has the service check each call of a batch as if it had come alone, and the accounts to which a payment leads.
func (g *Guard) forBatches(ctx context.Context) context.Context {
	who := auth.CallerOf(ctx)
	return ledgerapi.WithCallCheck(inLedger(ctx), func(method string, req proto.Message) error { return g.checkAccounts(who, method, req) })
}

type batchStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s batchStream) Context() context.Context { return s.ctx }

// countReversal waits for no disk, since a reversal is a payment and has its entries. With no
// detail, a caller's reversals are counted together, and cannot push out all else. op may be nil.
func (g *Guard) countReversal(who *auth.Caller, op *api.LedgerOp) {
	if op.GetWhole().GetTransfer().GetTerms().GetReverses() != nil {
		g.log.Count(recordOf(audit.Command, who, actionOf(api.Ledger_Reverse_FullMethodName), "", nil))
	}
}

// ruleChanges returns the records of a call that changes the books or an account's rules, whichever API it has come by. op may be nil.
func ruleChanges(who *auth.Caller, op *api.LedgerOp) (records []audit.Record) {
	record := func(method, detail string) {
		records = append(records, recordOf(audit.Command, who, actionOf(method), detail, nil))
	}
	switch call := op.GetWhole().GetCall().(type) {
	case *api.LedgerCall_Books:
		if set := call.Books.GetSet(); set != nil {
			record(api.Ledger_SetBooks_FullMethodName, describe(auth.Command, set))
		}
		if last := call.Books.GetClose(); last != 0 {
			record(api.Ledger_ClosePeriod_FullMethodName, ledger.Date(last).String())
		}
	case *api.LedgerCall_Retention:
		if set := call.Retention.GetSet(); set != nil {
			record(api.Ledger_SetRetention_FullMethodName, describe(auth.Command, set))
		}
	case *api.LedgerCall_Rules:
		if turn := call.Rules.GetTurn(); turn%2 != 0 {
			record(api.Ledger_FreezeAccount_FullMethodName, keys.Text(op.Account))
		} else if turn != 0 {
			record(api.Ledger_UnfreezeAccount_FullMethodName, keys.Text(op.Account))
		}
		// A floor that is given or raised is not recorded. It allows nothing, and millions would push out all else.
		if call.Rules.GetLowers() {
			record(api.Ledger_LowerFloor_FullMethodName, fmt.Sprintf("%s floor:%d", keys.Text(op.Account), call.Rules.GetFloor()))
		}
	}
	return records
}
