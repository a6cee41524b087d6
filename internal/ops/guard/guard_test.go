package guard

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func deleting(start, end string) *api.Request {
	op := &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(start), End: []byte(end)}}}
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}}
}

// recordsOf returns what the audit log has after one client's requests and a power cut.
func recordsOf(t *testing.T, requests ...*api.Request) []*api.AuditRecord {
	return recordsOfCaller(t, &auth.Caller{Name: "reports", Key: auth.KeyID{1}, Role: auth.Client, Addr: "10.0.7.3:53196"}, requests...)
}

func recordsOfCaller(t *testing.T, who *auth.Caller, requests ...*api.Request) []*api.AuditRecord {
	fs := vfs.NewCrashableMem()
	log := audit.New(audit.Config{FS: fs, Dir: "/audit", Node: "n1.example.com:7001"})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { log.Run(ctx) })
	defer running.Wait()
	defer cancel()
	g := New(nil, log, traffic.NewMeter(time.Now()), func() bool { return true })
	for _, req := range requests {
		record, err := g.CheckRequest(who, req)
		if record != nil {
			err = record(ctx)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := audit.New(audit.Config{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Dir: "/audit"}).Read(&api.AuditRequest{Limit: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	return page.Records
}

func TestOnlyADeleteThatCouldRunIsRecorded(t *testing.T) {
	invalid, padded := deleting("a", "b"), deleting("c", "d")
	invalid.Batch.ThenOps = append(invalid.Batch.ThenOps, &api.Op{})
	padded.ProvedEpoch = &api.EpochSpan{Seal: make([]byte, 16<<20)} // The node drops this, and runs the rest.
	if got := recordsOf(t, invalid, padded); len(got) != 1 || got[0].Detail != `["c", "d")` {
		t.Errorf("the log has %v", got)
	}
}

func TestOnlyProbesAreAnsweredBeforeTheRevokedKeysAreLoaded(t *testing.T) {
	g := New(new(certs.Keyring), audit.New(audit.Config{FS: vfs.NewMem()}), nil, func() bool { return true })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for path, want := range map[string]error{"/livez": nil, "/metrics": context.Canceled, "/debug/pprof/": context.Canceled} {
		if _, err := g.BeginPage(httptest.NewRequestWithContext(ended, "GET", path, nil)); !errors.Is(err, want) {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

func TestEveryDeleteOfABurstOutlastsAPowerCut(t *testing.T) {
	var burst []*api.Request
	for i := range 10_000 {
		burst = append(burst, deleting(fmt.Sprint("a", i/2), "b"))
	}
	if got := recordsOf(t, burst...); len(got) != len(burst) {
		t.Errorf("the log has %d records of %d", len(got), len(burst))
	}
}

func TestEveryChangeOfTheLedgersRulesOutlastsAPowerCut(t *testing.T) {
	whole := func(key string, call *api.LedgerCall) *api.Request {
		op := &api.LedgerOp{Account: []byte(key), Call: &api.LedgerOp_Whole{Whole: call}}
		return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Ledger{Ledger: op}}}}}
	}
	rules := func(call *api.RulesCall) *api.Request {
		return whole("east/{00000042}", &api.LedgerCall{Call: &api.LedgerCall_Rules{Rules: call}})
	}
	books := func(call *api.BooksCall) *api.Request {
		return whole(account.BooksKey, &api.LedgerCall{Call: &api.LedgerCall_Books{Books: call}})
	}
	retention := &api.LedgerCall{Call: &api.LedgerCall_Retention{Retention: &api.RetentionCall{Set: &api.RetentionPolicy{Prefix: "east/"}}}}
	for _, throughService := range []bool{false, true} {
		var got []string
		for _, r := range recordsOfCaller(t, &auth.Caller{Role: auth.Admin, InLedger: throughService},
			rules(new(api.RulesCall)), books(new(api.BooksCall)), // These only read.
			rules(&api.RulesCall{Turn: 1}), rules(&api.RulesCall{Turn: 2}), rules(&api.RulesCall{Turn: 3}), rules(&api.RulesCall{Floor: new(int64(-5)), Lowers: true}),
			books(&api.BooksCall{Set: &api.SetBooksRequest{Strict: new(true)}}), whole(account.RetentionKey, retention), books(&api.BooksCall{Close: 20_000}),
		) {
			got = append(got, strings.TrimPrefix(r.Action, "Ledger/"))
		}
		if want := "[FreezeAccount UnfreezeAccount FreezeAccount LowerFloor SetBooks SetRetention ClosePeriod]"; fmt.Sprint(got) != want {
			t.Errorf("with the service %v, the log has %v, want %s", throughService, got, want)
		}
	}
}

func TestOnlyAClientWithEveryRightReadsTheMetrics(t *testing.T) {
	for who, allowed := range map[*auth.Caller]bool{{Role: auth.Monitor}: true, {Role: auth.Client}: true, {Role: auth.Client, Rights: new(auth.Rights)}: false} {
		if err := mayOpen(who, "/metrics"); (err == nil) != allowed {
			t.Errorf("%+v got %v", who, err)
		}
	}
}
