package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
)

// outputOf runs commands that must succeed, and returns what the last one prints.
func outputOf(t *testing.T, commands ...string) string {
	t.Helper()
	var out, errs strings.Builder
	for _, command := range commands {
		if out.Reset(); Run(t.Context(), strings.Fields(command), nil, &out, &errs) != 0 {
			t.Fatalf("%s: %s", command, &errs)
		}
	}
	return out.String()
}

func TestAnImportNeverPostsALeg(t *testing.T) {
	backedUp := []string{"ledger open west/2 --currency EUR", "ledger hold east/1 --id h --amount 500 --for 1h"}
	const capture, transfer = "ledger capture east/1 --hold h --id c --leg west/2=450", "ledger transfer --id t --leg east/1=-5 --leg west/2=5"
	serveLedger(t)
	outputOf(t, backedUp...)
	statement := outputOf(t, "ledger post west/2 --id p --amount 1", capture, transfer, "ledger statement west/2 --csv")
	for form, want := range map[string]string{"": " capture ", "--json": `"kind":"capture","transfer":"`} {
		if got := outputOf(t, "ledger statement west/2 "+form); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}

	serveLedger(t)
	outputOf(t, backedUp...)
	runSteps(t, step{args: "ledger import -", stdin: statement, code: exitUsage, err: `line 3: "c" is a leg of a capture`})
	outputOf(t, capture)
	runSteps(t, step{args: "ledger import -", stdin: statement, code: exitUsage, err: `line 4: "t" is a leg of a transfer`})
	outputOf(t, transfer)
	runSteps(t,
		step{args: "ledger import -", stdin: strings.Replace(statement, ",450,", ",451,", 1), code: exitUsage, err: "line 3"},
		step{args: "ledger import -", stdin: statement, out: "1 row posted, 2 posted earlier, 0 refused\n"},
		step{args: "ledger balance west/2", out: "456 EUR\n"},
		step{args: "ledger import -", stdin: "account,seq,date,time,id,amount,balance,currency,data\n", code: exitUsage, err: "does not tell legs from posts"},
	)
}

type readOnlyLedger struct{ *ledgerapi.Service }

func (readOnlyLedger) PostAll(ctx context.Context, _ *api.PostAllRequest) (*api.PostAllResponse, error) {
	return nil, ledgerapi.Denied(ctx, errors.New("no right"))
}

func (l readOnlyLedger) Batch(ctx context.Context, req *api.LedgerBatch) (*api.LedgerAnswers, error) {
	return l.Service.Batch(ledgerapi.WithCallCheck(ctx, func(method string, _ proto.Message) error {
		if method == api.Ledger_PostAll_FullMethodName {
			return errors.New("no right")
		}
		return nil
	}), req)
}

func TestAnImportChecksItsRightsFirst(t *testing.T) {
	r := serveLedger(t)
	serveNode(t, func(s *grpc.Server, _ string) {
		api.RegisterLedgerServer(s, readOnlyLedger{ledgerapi.New("", r.do, nil)})
	})
	runSteps(t, step{args: "ledger import - --json", stdin: "account,id,amount\neast/1,a,5\n", code: exitFailed, err: `{"error":"denied","message":"line 2: no right\nNothing was posted`})
}

func TestAnImportIgnoresOnlyTheColumnsThatItIsToldTo(t *testing.T) {
	serveLedger(t)
	outputOf(t, "ledger open east/1 --currency EUR")
	const file = "account,id,amount,side,\"note, short\"\neast/1,a,1250,credit,tea\n"
	runSteps(t,
		step{args: "ledger import -", stdin: file, code: exitUsage, err: `the columns ["side" "note, short"] are unknown`},
		step{args: "ledger|import|-|--ignore-column|note, short", stdin: file, code: exitUsage, err: `the columns ["side"] are unknown`},
		step{args: "ledger|import|-|--ignore-column|note, short|--ignore-column|Side", stdin: file, out: "1 row posted, 0 posted earlier, 0 refused\n"},
	)
}
