//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// cloggedLimit is how long a node on a bad link may keep its leases: the longest that a request may wait.
const cloggedLimit = 15 * time.Second

// pastFirstWait is longer than a clogged node is kept from leases once nothing shows the fault.
const pastFirstWait = 25 * time.Second

// sendSteadily calls send at the given rate, whatever becomes of the calls, and gives each 15 s.
// The function that it returns stops that, and fails the test if any call has failed.
func sendSteadily(ctx context.Context, t *testing.T, perSecond int, send func(ctx context.Context, i int) error) (finish func()) {
	var (
		calls   sync.WaitGroup
		stopped atomic.Bool
		mu      sync.Mutex
		worst   time.Duration
		errs    []error
	)
	calls.Go(func() {
		for i, began := 0, time.Now(); !stopped.Load(); i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, cloggedLimit)
				defer cancel()
				sent := time.Now()
				err := send(ctx, i)
				mu.Lock()
				defer mu.Unlock()
				if worst = max(worst, time.Since(sent)); err != nil {
					errs = append(errs, err)
				}
			})
		}
	})
	return func() {
		stopped.Store(true)
		calls.Wait()
		if t.Logf("the worst wait was %v", round(worst)); len(errs) > 0 {
			t.Errorf("%d requests failed, the first with: %v", len(errs), errs[0])
		}
	}
}

// postTo returns what posts 600 bytes to the first merchants of the east, through each of the nodes in turn.
func postTo(t *testing.T, merchants int, through ...lab.Node) func(context.Context, int) error {
	var services []api.LedgerClient
	for _, n := range through {
		services = append(services, api.NewLedgerClient(dialNode(t, n)))
	}
	return func(ctx context.Context, i int) error {
		_, err := services[i%len(services)].Post(ctx, &api.PostRequest{
			Merchant: &api.Merchant{Region: "east", Number: uint32(1 + i*7%(merchants-1))},
			Posting:  &api.Posting{Id: fmt.Sprint("p", i), Amount: 1, Data: incompressible(600)},
		})
		return err
	}
}

func incompressible(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// expectClogged requires that the node loses its leases, that status reports a clogged link,
// and that the node acquires none for pastFirstWait.
func (c cluster) expectClogged(t *testing.T, status func() (string, error), n lab.Node) {
	t.Helper()
	began := time.Now()
	c.within(t, cloggedLimit, func(context.Context) error {
		if c.metric(t, "degraded", n) == 0 || c.metric(t, "ready", n) == 1 || c.metric(t, "user_leases", n) > 0 {
			return fmt.Errorf("node %d has not given its leases away and sent its clients elsewhere", n.ID)
		}
		return nil
	})
	t.Logf("the leases had left after %v", round(time.Since(began)))
	before := c.metric(t, "lease_acquisitions_total", n)
	left := time.Now()
	c.within(t, cloggedLimit, func(context.Context) error {
		if out, err := status(); err == nil || !strings.Contains(out, "has a clogged link") {
			return errors.Join(fmt.Errorf("status says:\n%s", out), err)
		}
		return nil
	})
	c.hold(t, pastFirstWait-time.Since(left))
	if taken := c.metric(t, "lease_acquisitions_total", n) - before; taken > 0 {
		t.Errorf("%d leases have come back during the fault", taken)
	}
}

// The holder's heartbeats are on time throughout. Its link can carry about half of its requests.
func TestAHolderOnASlowLinkGivesItsLeasesAway(t *testing.T) {
	c := newClusterOf(t, 6, 30)
	victim := must(c.Node(c.settle(t).Busiest(must(c.InRegion("east"))(t))))(t)
	var sound []lab.Node
	for _, id := range c.IDs(victim.ID) {
		sound = append(sound, must(c.Node(id))(t))
	}
	defer sendSteadily(c.ctx, t, 500, postTo(t, c.Merchants/3, sound...))()
	c.hold(t, 2*time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowLink, Nodes: []lab.NodeID{victim.ID}, Rate: 200_000}))
	c.expectClogged(t, func() (string, error) { return c.runCLI("status", "--check") }, victim)

	check(t, c.Heal(c.ctx))
	c.within(t, time.Minute, func(context.Context) error {
		if c.leasesOn(t, victim.ID) == 0 {
			return errors.New("no lease has returned since the heal")
		}
		return nil
	})
}

// The node's own replica does not hear the holder either, and would park each post for a second.
func TestPostsGoRoundACutLink(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, steadyRanges)
	holder, _ := c.settledHolder(t, c.writeProbe(t))
	entry := must(c.Node(must(c.InRegion("central"))(t)[0]))(t)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: []lab.NodeID{entry.ID}, To: []lab.NodeID{holder.ID}}))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: []lab.NodeID{holder.ID}, To: []lab.NodeID{entry.ID}}))
	c.hold(t, time.Second)
	const posts = 20
	post, before := postTo(t, 2, entry), c.metric(t, "lease_waits_total", entry)
	for i := range posts {
		check(t, post(c.ctx, i))
	}
	c.hold(t, 200*time.Millisecond) // Counters are published once a tick.
	if parked := c.metric(t, "lease_waits_total", entry) - before; parked > posts/2 {
		t.Errorf("the node parked %d requests for %d posts", parked, posts)
	}
}
