package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// groupsPerRound is few, so that each is busy enough to show a brief staleness.
	groupsPerRound = 16
	requestTimeout = workload.DefaultTimeout
	hastyTimeout   = 500 * time.Millisecond
	// directTimeout outlasts the time for which a node holds a request.
	directTimeout = 1500 * time.Millisecond
)

// placeGroups names the round's groups. Each lies just after a merchant, and half
// are in ranges that the round's victims hold.
func (r *round) placeGroups(census lab.Census) []*group {
	type held struct {
		start  string
		holder lab.NodeID
	}
	var starts []held
	for id, leases := range census {
		for _, l := range leases {
			if !l.System {
				starts = append(starts, held{l.Start, id})
			}
		}
	}
	slices.SortFunc(starts, func(a, b held) int { return strings.Compare(a.start, b.start) })

	const tries = 50 // The victims may hold nothing.
	groups := make([]*group, groupsPerRound)
	for i := range groups {
		for range tries {
			merchant := r.rand.IntN(r.cluster.Merchants)
			name := fmt.Sprintf("%s/{%08d~%d.%d}", lab.Regions[merchant*len(lab.Regions)/r.cluster.Merchants], merchant, r.number, i)
			next, _ := slices.BinarySearchFunc(starts, name, func(h held, name string) int { return strings.Compare(h.start, name) })
			groups[i] = newGroup(name, starts[max(next-1, 0)].holder)
			if i%2 == 1 || r.hits(groups[i].holder, func(strike) bool { return true }) {
				break
			}
		}
	}
	return groups
}

// traffic is a round's clients at work.
type traffic struct {
	// clients are new in each round, so that their caches start empty.
	clients []*client.Client
	ledger  *workload.Run
	stop    context.CancelFunc
	callers sync.WaitGroup
}

// startTraffic gives half the rate to the ledger and half to the groups.
func (r *round) startTraffic(ctx context.Context) (t *traffic, err error) {
	t = new(traffic)
	for _, region := range lab.Regions {
		kv, err := client.Dial(ctx, r.cluster.Addrs(), client.Options{Region: region})
		if err != nil {
			return nil, errors.Join(err, t.close())
		}
		t.clients = append(t.clients, kv)
	}
	t.ledger, err = workload.Start(ctx, ledger.New(t.clients[0]), workload.Config{
		Merchants: r.cluster.Merchants, Rate: r.opts.Rate / 2, Seed: r.rand.Uint64(), Acknowledged: r.posts,
		Profile: []workload.Profile{workload.Day, workload.Night}[r.rand.IntN(2)],
	})
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	if err := r.startBank(ctx, t.clients); err != nil {
		t.ledger.Stop()
		return nil, errors.Join(err, t.close())
	}

	stopPeriods, err := r.startPeriods(ctx, t.clients)
	if err != nil {
		t.ledger.Stop()
		r.bank.Stop()
		return nil, errors.Join(err, t.close())
	}

	sending, stop := context.WithCancel(ctx)
	t.stop = stop
	if r.bank != nil {
		t.callers.Go(func() { <-sending.Done(); r.bank.Stop() })
	}
	t.callers.Go(func() { <-sending.Done(); stopPeriods() })
	stopTransactions := r.startTransactions(ctx, t.clients)
	t.callers.Go(func() {
		<-sending.Done()
		stopTransactions()
	})
	for _, g := range r.groups {
		callers := r.callers(g, t.clients)
		think := float64(time.Second) * float64(len(callers)*len(r.groups)) / (r.opts.Rate / 2)
		for i, c := range callers {
			c.number = i
			dice := r.fork()
			t.callers.Go(func() {
				for sleep(sending, time.Duration(dice.ExpFloat64()*think)) {
					g.call(ctx, r.watch, c, c.choose(dice), g.draw(dice, c))
				}
			})
		}
	}
	return t, nil
}

// patientCallers is how many of a group's callers, from the first, wait out a failover.
const patientCallers = 2

func (r *round) callers(g *group, clients []*client.Client) []caller {
	always := func(s sender) func(*rand.Rand) sender { return func(*rand.Rand) sender { return s } }
	direct := func(conn *grpc.ClientConn, how route) sender {
		if slices.ContainsFunc(r.strikes, func(s strike) bool { return s.kind == mostClocksWrong }) {
			return underWrongClocks(toNode(conn, r.clusterID, how))
		}
		return toNode(conn, r.clusterID, how)
	}
	return []caller{
		{timeout: requestTimeout, writes: 0.5, choose: always(throughClient(clients[0]))},
		{timeout: requestTimeout, writes: 0.5, choose: always(throughClient(clients[1]))},
		{timeout: hastyTimeout, writes: 0.5, choose: always(throughClient(clients[2]))},
		// This one stays with the first holder after it is deposed. When a paused
		// holder wakes, a read sent after its successor's writes is waiting for it.
		{timeout: directTimeout, writes: 0.1, choose: always(direct(r.conns[g.holder-1], serveOrRefuse))},
		{timeout: directTimeout, writes: 0.3, choose: func(dice *rand.Rand) sender {
			return direct(r.conns[dice.IntN(len(r.conns))], route(dice.IntN(int(routes))))
		}},
	}
}

// finish waits for the requests in flight, and for the ledger's own checks.
func (t *traffic) finish() (workload.Report, error) {
	t.stop()
	t.ledger.Stop()
	t.callers.Wait()
	report := t.ledger.Wait()
	return report, t.close()
}

func (t *traffic) close() (err error) {
	for _, kv := range t.clients {
		err = errors.Join(err, kv.Close())
	}
	return err
}
