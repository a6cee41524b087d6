package guard

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func deleting(start, end string) *api.Request {
	op := &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(start), End: []byte(end)}}}
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}}
}

// recordsOf returns what the audit log has after one client's requests and a power cut.
func recordsOf(t *testing.T, requests ...*api.Request) []*api.AuditRecord {
	fs := vfs.NewCrashableMem()
	log := audit.New(audit.Config{FS: fs, Dir: "/audit", Node: "n1.example.com:7001"})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { log.Run(ctx) })
	defer running.Wait()
	defer cancel()
	g := New(nil, log, traffic.NewMeter(time.Now()), func() bool { return true })
	who := &auth.Caller{Name: "reports", Key: auth.KeyID{1}, Role: auth.Client, Addr: "10.0.7.3:53196"}
	for _, req := range requests {
		deletes, err := g.CheckRequest(who, req)
		if err == nil {
			err = g.RecordDeletes(ctx, who, deletes)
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

func TestOnlyAClientWithEveryRightReadsTheMetrics(t *testing.T) {
	for who, allowed := range map[*auth.Caller]bool{{Role: auth.Monitor}: true, {Role: auth.Client}: true, {Role: auth.Client, Rights: new(auth.Rights)}: false} {
		if err := mayOpen(who, "/metrics"); (err == nil) != allowed {
			t.Errorf("%+v got %v", who, err)
		}
	}
}
