//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

var outage = flag.Duration("outage", 0, "keep a node down this long under heavy writes, in place of writing in bulk what it would miss")

// The load never falls, and no request may fail. Service must be normal by the time that
// the leases must be home.
func TestRegionReturnsAtFullLoadToNewClients(t *testing.T) {
	const isolatedFor = 30 * time.Second
	full := sustainable(capacity(t))
	c := newConfinedCluster(t)
	var clients fleet
	clients.restart(t, c)
	traffic := c.offer(t, &clients, workload.Config{Rate: full})
	c.hold(t, steadyFor)

	before := c.settle(t)
	victims := must(c.InRegion(must(c.Node(before.Busiest(c.IDs())))(t).Region))(t)
	failure := must(drill.Fail(c.ctx, c.Lab, before, lab.Fault{Kind: lab.Isolate, Nodes: victims}, victims...))(t)
	t.Logf("system and user leases were regained in %v and %v", round(failure.Recovery.System), round(failure.Recovery.User))
	if err := failure.Err(); err != nil {
		t.Error(err)
	}
	c.hold(t, isolatedFor-time.Since(failure.At))

	isolated := c.leaseChanges(t)
	clients.restart(t, c)
	back, err := drill.Restore(c.ctx, c.Lab)
	t.Logf("99%% of leases were home in %v", round(back.Home))
	if err != nil {
		t.Error(err)
	}
	known.Failure(t, "return-at-full-load", back.Err())
	// The leases' return may itself upset the service, so only the seconds after it count.
	home := back.Home.Truncate(time.Second) + time.Second
	ended := traffic.awaitNormal(t, back.At.Add(home), drill.HomeLimit-home)
	traffic.mustRecover(t, ended, full)

	lost := c.leaseChanges(t).lost() - isolated.lost()
	switch t.Logf("the return cost %d leases", lost); {
	case lost > churn*confinedRanges():
		t.Errorf("that is over %d for each range", churn)
	case lost > 0:
		known.Failure(t, "return-at-full-load", errors.New("it may cost none, but for those that are handed home"))
	}
	report := traffic.finish(t)
	if report.Wrong > 0 || report.Unfinished != "" || traffic.unretryable != nil {
		t.Error(errors.Join(report.Err(), traffic.unretryable))
	}
	known.Failure(t, "return-at-full-load", report.Err())
	t.Logf("while isolated: %v", traffic.between(failure.At, back.At))
	t.Logf("from the heal on: %v", traffic.between(back.At, ended))
	slow := traffic.checkRecovery(t, back.At, ended, drill.HomeLimit)
	known.Failure(t, "return-at-full-load", slow)
	if t.Failed() || report.Err() != nil || slow != nil {
		t.Log(traffic.bySecond(failure.At.Add(-steadyFor), ended))
	}
}

// fleet is a ledger whose calls are spread over separate clients.
type fleet struct {
	clients atomic.Pointer[[]func() (*ledger.Ledger, error)]
	calls   atomic.Uint64
}

// restart replaces every client with one that knows nothing, and that its first call
// dials. Half load the directory at once, and half as they need it. Calls under way end
// on the old ones.
func (f *fleet) restart(t *testing.T, c cluster) {
	clients := make([]func() (*ledger.Ledger, error), 4**nodeCores)
	for i := range clients {
		clients[i] = sync.OnceValues(func() (*ledger.Ledger, error) {
			kv, err := client.Dial(c.ctx, c.Addrs(), client.Options{Lazy: i%2 == 1})
			if err == nil {
				t.Cleanup(func() { check(t, kv.Close()) })
			}
			return ledger.New(kv), err
		})
	}
	f.clients.Store(&clients)
}

func onNext[T any](f *fleet, call func(*ledger.Ledger) (T, error)) (none T, err error) {
	clients := *f.clients.Load()
	books, err := clients[f.calls.Add(1)%uint64(len(clients))]()
	if err != nil {
		return none, err
	}
	return call(books)
}

func (f *fleet) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	return onNext(f, func(l *ledger.Ledger) (int64, error) { return l.Balance(ctx, m) })
}

func (f *fleet) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	return onNext(f, func(l *ledger.Ledger) (ledger.Receipt, error) { return l.Post(ctx, m, p) })
}

func (f *fleet) List(ctx context.Context, m ledger.Merchant, limit int) ([]ledger.Entry, error) {
	return onNext(f, func(l *ledger.Ledger) ([]ledger.Entry, error) { return l.List(ctx, m, limit) })
}

func (f *fleet) Audit(ctx context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error) {
	return onNext(f, func(l *ledger.Ledger) (ledger.Statement, error) { return l.Audit(ctx, m, visit) })
}

// Of five nodes, the one in west has a replica of every range, and a third of the
// leases have no other home.
//
//lanes:quiet
func TestNodeFarBehindReturnsOnACappedDisk(t *testing.T) {
	const (
		// From the restart on, 99% wait no longer than for planned work, and none longer
		// than for a crash.
		tailLimit, worstLimit = plannedWait, 1500 * time.Millisecond
		// This is over twice the log that a node usually keeps, and over twice the backlog
		// at which a follower drops entries.
		missed = 80 << 20
		// The node writes each byte to its log and its tables, so catching up takes 10 s or more.
		diskRate = missed / 5
		// With its compactions this takes about half of that disk, and leaves half for catching up.
		heavy = 2500
	)
	// The nodes are not confined: on shared cores this one's catching up would starve
	// its peers, as it cannot on a machine of its own.
	c := newClusterOf(t, lab.MinNodes, min(*userRanges, 1200))
	victim := must(c.Node(must(c.InRegion("west"))(t)[0]))(t)
	traffic := c.offer(t, c.ledger(t), workload.Config{Rate: min(*rate, heavy)})
	c.hold(t, time.Second)

	stopped := time.Now()
	check(t, c.Stop(c.ctx, victim.ID))
	if *outage == 0 {
		c.writeInBulk(t, missed, client.Options{})
	}
	// The peers' own backlog is not the returning node's doing.
	c.hold(t, max(*outage-time.Since(stopped), steadyFor))
	t.Logf("after %v without node %d, a peer's log has %d MB", round(time.Since(stopped)), victim.ID, c.metric(t, "log_bytes", c.Nodes[0])/1e6)

	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowDisk, Nodes: []lab.NodeID{victim.ID}, By: 5 * time.Millisecond, Rate: diskRate}))
	restarted := time.Now()
	check(t, c.Start(c.ctx, victim.ID))
	for c.metric(t, "caught_up", victim) == 0 {
		if c.hold(t, 250*time.Millisecond); time.Since(restarted) > settleTimeout+*outage {
			t.Fatalf("node %d has not caught up%s", victim.ID, traffic.bySecond(restarted, time.Now()))
		}
	}
	healthy := time.Now()
	if least := missed / diskRate * time.Second; *outage == 0 && healthy.Sub(restarted) < least {
		t.Errorf("node %d says that it has caught up, and its disk needs %v for what it missed", victim.ID, least)
	}
	ctx, cancel := context.WithTimeout(c.ctx, drill.HomeLimit)
	defer cancel()
	if err := c.AwaitHome(ctx, c.Ranges); err != nil {
		t.Errorf("%v after node %d had caught up: %v", drill.HomeLimit, victim.ID, err)
	}
	t.Logf("at %d MiB/s it caught up in %v, with %d snapshots, and the leases took %v more", diskRate>>20,
		round(healthy.Sub(restarted)), c.metric(t, "snapshots_installed_total", victim), round(time.Since(healthy)))
	c.hold(t, steadyFor)
	ended := time.Now()

	if err := traffic.finish(t).Err(); err != nil {
		t.Error(err)
	}
	got := traffic.between(restarted, ended)
	t.Logf("from the restart on: %v", got)
	if got.waits.percentile(99) > tailLimit || got.waits.percentile(100) > worstLimit {
		t.Errorf("p99 may be %v, and the worst wait %v%s", tailLimit, worstLimit, traffic.bySecond(restarted.Add(-steadyFor), ended))
	}
}

// writeInBulk spreads values that do not compress over all ranges.
func (c cluster) writeInBulk(t *testing.T, bytes int, opts client.Options) {
	kv := must(client.Dial(c.ctx, c.Addrs(), opts))(t)
	defer kv.Close()
	value := make([]byte, 25<<10)
	rand.Read(value)
	var all errgroup.Group
	all.SetLimit(32)
	for i := range bytes / len(value) {
		number := i % c.Ranges * lab.MerchantsPerRange
		m := ledger.Merchant{Region: lab.Regions[number*len(lab.Regions)/c.Merchants], Number: uint32(number)}
		all.Go(func() error { return kv.Put(c.ctx, fmt.Sprintf("%v!bulk/%d", m, i), value) })
	}
	check(t, all.Wait())
}
