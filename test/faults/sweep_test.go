//go:build faults

package faults

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

func (c cluster) groupBytes(t *testing.T, kv *client.Client, m ledger.Merchant) (size int) {
	for found, err := range kv.All(c.ctx, client.Prefix(m.String()), client.ScanOptions{}) {
		check(t, err)
		size += len(found.Key) + len(found.Value)
	}
	return size
}

// About 100 MB are posted, so the archive's ranges split meanwhile.
//
//lanes:quiet
func TestABusyMerchantsGroupStaysSmallThroughFaults(t *testing.T) {
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3})
	kv := c.connect(t)
	cfg := workload.Config{Merchants: 3, Hot: 1, Rate: 5000 / 0.7, Profile: workload.Night, Seed: 1, CheckTimeout: time.Minute}
	run := must(workload.Start(c.ctx, ledger.New(kv), cfg))(t)
	busiest := func() (m ledger.Merchant, size int) {
		for number := range cfg.Merchants {
			if s := c.groupBytes(t, kv, cfg.Merchant(number)); s >= size {
				m, size = cfg.Merchant(number), s
			}
		}
		return m, size
	}
	for _, kind := range []lab.Kind{lab.Pause, lab.Kill} {
		c.hold(t, 8*time.Second)
		m, before := busiest()
		holder := must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Get(m.String())}}))(t).Node
		check(t, c.Inject(c.ctx, lab.Fault{Kind: kind, Nodes: []lab.NodeID{lab.NodeID(holder)}}))
		c.hold(t, 3*time.Second)
		check(t, c.Heal(c.ctx))
		_, after := busiest()
		t.Logf("%s of the holder: the group has %d MB before, and %d MB after", kind, before/1e6, after/1e6)
		if min(before, after) == 0 || max(before, after) > 64e6 {
			t.Error("that is out of bounds")
		}
	}
	run.Stop()
	report := run.Wait()
	t.Log(report.Progress())
	check(t, report.Err())
}

//lanes:quiet
func TestArchivingIsQuickAndCheap(t *testing.T) {
	const count = 25_000 // This is just too little to start a sweep.
	c := newClusterOf(t, 5, 3)
	books, shop, cpu := c.ledger(t), ledger.Merchant{Region: "east", Number: 1}, workload.LabCPU(c.Cluster)
	posts, failures := make(chan int), make(chan error)
	const posters = 200
	for range posters {
		go func() {
			var failed error
			for n := range posts {
				if _, err := books.Post(c.ctx, shop, ledger.Posting{ID: fmt.Sprintf("%020d", n*7919%count), Amount: 1, Data: make([]byte, 700)}); err != nil {
					failed = err
				}
			}
			failures <- failed
		}()
	}
	start := cpu()
	for n := range count {
		posts <- n
	}
	close(posts)
	for range posters {
		check(t, <-failures)
	}
	posted, began := cpu(), time.Now()
	must(books.Archive(c.ctx, shop, 1))(t)
	rate, posting, archiving := count/time.Since(began).Seconds(), posted-start, cpu()-posted
	t.Logf("%.0f entries a second; the nodes' CPU for each is %v to post, and %v to archive", rate, posting/count, archiving/count)
	if rate < 5000 {
		t.Error("history must leave faster than it can arrive")
	}
	if archiving > posting {
		t.Error("archiving takes more CPU than posting")
	} else if archiving > posting/2 {
		known.Failure(t, "archiving-cost", errors.New("it must take under half the CPU of posting"))
	}
	if s := must(books.Reconcile(c.ctx, shop))(t); s != (ledger.Statement{Entries: count, Balance: count}) {
		t.Errorf("the statement is %+v", s)
	}
}
