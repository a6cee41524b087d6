package compat

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
	"tallybrook.example/leasekeeper/test/compat/cluster"
	"tallybrook.example/leasekeeper/test/compat/etcdledger"
)

func TestLedgersThatShareAMerchantAgree(t *testing.T) {
	for name, c := range map[string]*cluster.Cluster{"etcd": etcd, "leasekeeper": ours} {
		t.Run(name, func(t *testing.T) {
			const posts = 100
			ctx, m := bounded(t), ledger.Merchant{Region: "shared"}
			books := []*etcdledger.Ledger{etcdledger.New(connect(t, c)), etcdledger.New(connect(t, c))}
			var group errgroup.Group
			for i := range 2 * posts { // each ID through both
				group.Go(func() error {
					return errorOf(books[i%2].Post(ctx, m, ledger.Posting{ID: fmt.Sprint(i / 2), Amount: 3}))
				})
			}
			must(0, group.Wait())(t)
			if s := must(books[0].Audit(ctx, m, func(ledger.Entry) {}))(t); s != (ledger.Statement{Entries: posts, Balance: 3 * posts}) {
				t.Errorf("the statement is %+v", s)
			}
			if _, err := books[1].Post(ctx, m, ledger.Posting{ID: "0", Amount: 4}); !errors.Is(err, ledger.ErrConflict) {
				t.Errorf("other content got %v", err)
			}
		})
	}
}

// The client talks to one node, which must find each range's new holder for it.
func TestCallsOutliveTheirHolder(t *testing.T) {
	ctx := bounded(t)
	c := must(cluster.Leasekeeper(ctx, cluster.Options{Bin: bin, Dir: t.TempDir(), Nodes: 5, Ranges: 15}))(t)
	t.Cleanup(func() { must(0, c.Stop())(t) })
	kv := connect(t, &cluster.Cluster{Addrs: c.Addrs[:1]})
	run := must(workload.Start(ctx, etcdledger.New(kv), workload.Config{
		Merchants: 15 * lab.MerchantsPerRange, Rate: 500, Profile: workload.Night, Seed: *seed, Duration: 5 * time.Second,
	}))(t)
	time.Sleep(time.Second)
	// Node 3 is alone in its region, so it holds a third of the leases.
	must(0, c.Lab.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{3}}))(t)
	if report := run.Wait(); report.Err() != nil {
		t.Errorf("%v\n%v", report.Err(), report)
	}
}
