package guard

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func deleting(start, end string) *api.Request {
	op := &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(start), End: []byte(end)}}}
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}}
}

// recordsOf returns what the audit log has after one client's requests.
func recordsOf(t *testing.T, requests ...*api.Request) []*api.AuditRecord {
	log := audit.New(audit.Config{FS: vfs.NewMem(), Node: "n1.example.com:7001"})
	g := New(nil, log, traffic.NewMeter(time.Now()))
	who := &auth.Caller{Name: "reports", Key: auth.KeyID{1}, Role: auth.Client, Addr: "10.0.7.3:53196"}
	for _, req := range requests {
		if err := g.CheckRequest(who, req); err != nil {
			t.Fatal(err)
		}
	}
	page, err := log.Read(&api.AuditRequest{Limit: 1 << 20})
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

func TestABurstOfDeletesCannotFillAnAuditFile(t *testing.T) {
	// A node also keeps copies of two other nodes' records.
	const share = (8 << 20) / 3
	for _, length := range []int{0, 26, 190} {
		var burst []*api.Request
		padding := strings.Repeat(`"`, length)
		for i := range 10_000 {
			burst = append(burst, deleting(fmt.Sprint("a", i, padding), "b"+padding))
		}
		size := 0
		for _, r := range recordsOf(t, burst...) {
			line, err := json.Marshal(audit.FromProto(r))
			if err != nil {
				t.Fatal(err)
			}
			size += len(line)
		}
		if size == 0 || size > share {
			t.Errorf("with keys of about %d bytes, the burst takes %d bytes of %d", length, size, share)
		}
	}
}
