package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/ledger"
)

// crashRecord is what a stored cluster had answered before it was killed or stopped.
// The program in testdata/crash wrote both.
type crashRecord struct {
	Crashed time.Time
	// Regions is by the name of a node's directory.
	Regions map[string]string
	Keys    []*api.KeyValue
	Writes  []struct{ Request, Response json.RawMessage }
	Posts   []struct {
		Posting ledger.Posting
		Receipt ledger.Receipt
	}
}

// shiftedClock is the machine's, with an offset on its wall reading.
type shiftedClock time.Duration

func (by shiftedClock) Now() clock.Time {
	now := clock.System{}.Now()
	now.Wall = now.Wall.Add(time.Duration(by))
	return now
}

// crashedCluster is the stored cluster, running the present code.
type crashedCluster struct {
	crashRecord
	t     *testing.T
	nodes []*testNode
	kv    api.KVClient
	admin api.AdminClient
}

// loadCrashed readies the nodes, with their clocks at the moment of the crash, so that
// the request IDs of that time are still in use.
func loadCrashed(t *testing.T) *crashedCluster { return loadRecorded(t, "testdata/crashed-1.zip") }

// loadRecorded is loadCrashed for any cluster that the program in testdata/crash has stored.
func loadRecorded(t *testing.T, path string) *crashedCluster {
	dir := unzip(t, path)
	c := &crashedCluster{t: t, nodes: nodesIn(t, dir)}
	record, err := os.ReadFile(filepath.Join(dir, "record.json"))
	must(t, err)
	must(t, json.Unmarshal(record, &c.crashRecord))
	shift := shiftedClock(time.Until(c.Crashed))
	for _, n := range c.nodes {
		n.cfg.Region, n.cfg.Clock = c.Regions[filepath.Base(n.cfg.Dir)], shift
		n.passForOriginal()
	}
	return c
}

func (c *crashedCluster) start() {
	startAll(c.nodes)
	for _, n := range c.nodes {
		n.awaitPage("/readyz", "200 OK")
	}
	conn := c.nodes[0].conn()
	c.kv, c.admin = api.NewKVClient(conn), api.NewAdminClient(conn)
}

// The logs hold batches that the released build evaluated on every replica, and each
// replica had applied another number of them. If one now meant anything else, the
// replicas would differ.
func TestACrashedClusterOfTheFirstReleaseReplaysAsItDid(t *testing.T) {
	t.Parallel()
	c := loadCrashed(t)
	c.start()
	c.checkEveryReplica()
	// The engines now hold what the present code made of those entries.
	stopAll(c.nodes)
	c.start()
	c.checkEveryReplica()
	c.checkLedger()
}

func (c *crashedCluster) checkEveryReplica() {
	var page *api.RangesResponse
	eventually(c.t, func() (err error) {
		page, err = c.admin.Ranges(c.t.Context(), &api.RangesRequest{})
		if err == nil && (len(page.Ranges) != 4 || slices.ContainsFunc(page.Ranges, func(v *api.ReplicaView) bool { return !v.Serving })) {
			return fmt.Errorf("want four ranges with a lease, and got %v", page.Ranges)
		}
		return err
	})
	repeated := 0
	for _, view := range page.Ranges {
		if len(view.Range.Replicas) != len(c.nodes) {
			c.t.Fatalf("the range is %v, and had a replica on every node", view.Range)
		}
		for _, member := range view.Range.Replicas {
			c.checkKeys(view.Range, member.NodeId)
			repeated += c.checkRepeats(view.Range, member.NodeId)
			// No repeat may have changed a key.
			c.checkKeys(view.Range, member.NodeId)
		}
	}
	if repeated == 0 || repeated != len(c.Writes)*len(c.nodes) {
		c.t.Errorf("%d repeats were sent of %d writes", repeated, len(c.Writes))
	}
}

// doAt returns the answer of one replica, which it gives the lease for that. An error
// does not say who gave it, and so is taken to come from whoever answered last.
func (c *crashedCluster) doAt(r *api.Range, node uint32, req *api.Request) (resp *api.Response) {
	eventually(c.t, func() (err error) {
		if resp, err = c.kv.Do(c.t.Context(), req); err != nil || resp.NodeId == node || resp.Error != nil {
			return err
		}
		_, err = c.admin.Transfer(c.t.Context(), &api.TransferRequest{Range: &api.RangeRef{Id: r.Id}, To: node})
		return fmt.Errorf("node %d did not answer %v: the answer was %v, and a transfer gave %w", node, req, resp, err)
	})
	return resp
}

func rangeHas(r *api.Range, key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

func (c *crashedCluster) checkKeys(r *api.Range, node uint32) {
	want := &api.OpResult{Kvs: slices.DeleteFunc(slices.Clone(c.Keys), func(kv *api.KeyValue) bool { return !rangeHas(r, kv.Key) })}
	scan := &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: r.Start, End: r.End}}}
	resp := c.doAt(r, node, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{scan}}, WantRevision: true})
	if results := resp.GetResult().GetResults(); len(results) != 1 || !proto.Equal(results[0], want) {
		c.t.Errorf("node %d answers a scan of range %d with\n%v\nand it had\n%v", node, r.Id, resp, want)
	}
	for _, kv := range want.Kvs {
		if kv.ModRevision > resp.Revision {
			c.t.Errorf("node %d has range %d at revision %d, which is behind %v", node, r.Id, resp.Revision, kv)
		}
	}
}

// checkRepeats sends each of the range's writes again under its ID, and counts them.
func (c *crashedCluster) checkRepeats(r *api.Range, node uint32) (sent int) {
	for _, w := range c.Writes {
		req, want := new(api.Request), new(api.Response)
		must(c.t, protojson.Unmarshal(w.Request, req))
		must(c.t, protojson.Unmarshal(w.Response, want))
		if !rangeHas(r, firstKey(req.Batch)) {
			continue
		}
		sent++
		got := c.doAt(r, node, req)
		if !proto.Equal(got.Result, want.Result) || got.GetError().GetCode() != want.GetError().GetCode() || got.Revision != want.Revision {
			c.t.Errorf("node %d answers a repeat of %v with\n%v\nand the first answer was\n%v", node, req, got, want)
		}
	}
	return sent
}

// firstKey returns the key of a batch's first operation.
func firstKey(b *api.Batch) []byte {
	op := b.ThenOps[0]
	if nested := op.GetBatch(); nested != nil {
		return firstKey(nested)
	}
	return slices.Concat(op.GetPut().GetKey(), op.GetAdd().GetKey(), op.GetScan().GetStart())
}

// checkLedger repeats every post, archived or not, and then goes on using the merchant.
func (c *crashedCluster) checkLedger() {
	t, ctx := c.t, c.t.Context()
	books, merchant := ledger.New(dialAll(t, c.nodes)), ledger.Merchant{Region: "east", Number: 42}
	repeatAll := func() {
		for _, p := range c.Posts {
			if got, err := books.Post(ctx, merchant, p.Posting); err != nil || !got.Repeat || got.Seq != p.Receipt.Seq || got.Balance != p.Receipt.Balance {
				t.Errorf("a repeat of %q gives %+v, %v, and the first receipt was %+v", p.Posting.ID, got, err, p.Receipt)
			}
		}
	}
	repeatAll()
	_, err := books.Post(ctx, merchant, ledger.Posting{ID: "after the upgrade", Amount: 1})
	must(t, err)
	_, err = books.Archive(ctx, merchant, 1)
	must(t, err)
	repeatAll()
	last := c.Posts[len(c.Posts)-1].Receipt
	if got, err := books.Reconcile(ctx, merchant); err != nil || got.Entries != last.Seq+1 || got.Balance != last.Balance+1 {
		t.Errorf("after one more post of 1 the statement is %+v, %v, and the last receipt was %+v", got, err, last)
	}
}
