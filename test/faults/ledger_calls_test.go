//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// delegating is a client whose ledger sends each call whole, as it would with a certificate for the ledger.
type delegating struct{ *client.Client }

func (delegating) LedgerSupport() api.LedgerSupport { return api.LedgerSupport_LEDGER_SUPPORT_CALLS }

// payments makes calls that each have a new ID, so none may be answered as a repeat, however often it is sent.
type payments struct {
	books *ledger.Ledger
	mu    sync.Mutex
	worst map[string]time.Duration
}

func (p *payments) timed(kind string, call func() (repeat bool, _ error)) error {
	began := time.Now()
	repeat, err := call()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.worst[kind] = max(p.worst[kind], round(time.Since(began))); err == nil && repeat {
		err = fmt.Errorf("a new %s was answered as a repeat", kind)
	}
	return err
}

// pay posts 3 to the payer, and moves 2 of that to the payee.
func (p *payments) pay(ctx context.Context, id string, payer, payee ledger.Merchant) error {
	moving := func(id string) ledger.Transfer {
		return ledger.Transfer{ID: id, Legs: []ledger.Leg{{Merchant: payer, Amount: -1, Floor: new(int64(0))}, {Merchant: payee, Amount: 1}}}
	}
	anyRepeat := func(r []ledger.Receipt, err error) (bool, error) {
		return err == nil && (r[0].Repeat || r[1].Repeat), err
	}
	return errors.Join(
		p.timed("post", func() (bool, error) {
			r, err := p.books.Post(ctx, payer, ledger.Posting{ID: "p" + id, Amount: 3})
			return r.Repeat, err
		}),
		p.timed("transfer", func() (bool, error) { return anyRepeat(p.books.Transfer(ctx, moving("t"+id))) }),
		p.timed("hold", func() (bool, error) {
			r, err := p.books.Hold(ctx, payer, ledger.Hold{ID: id, Amount: 1, For: time.Hour, Floor: new(int64(0))})
			return r.Repeat, err
		}),
		p.timed("capture", func() (bool, error) { return anyRepeat(p.books.Capture(ctx, payer, id, moving("c"+id))) }),
	)
}

// run has each pair of accounts pay, again and again until ctx ends, and then checks their balances.
func (p *payments) run(ctx context.Context, payers, payees []ledger.Merchant) error {
	var pairs errgroup.Group
	calls := context.WithoutCancel(ctx)
	for i, payer := range payers {
		pairs.Go(func() error {
			_, payerErr := p.books.Open(calls, payer, "EUR")
			_, payeeErr := p.books.Open(calls, payees[i], "EUR")
			paid, err := int64(0), errors.Join(payerErr, payeeErr)
			for ; err == nil && ctx.Err() == nil; paid++ {
				err = p.pay(calls, fmt.Sprint(paid), payer, payees[i])
			}
			if err != nil {
				return err
			}
			from, fromErr := p.books.Account(calls, payer)
			to, toErr := p.books.Account(calls, payees[i])
			if err = errors.Join(fromErr, toErr); err == nil && (from.Balance != paid || from.Held != 0 || to.Balance != 2*paid) {
				err = fmt.Errorf("after %d payments the accounts are %+v and %+v", paid, from, to)
			}
			return err
		})
	}
	return pairs.Wait()
}

// startPayments returns a function that ends them. The payers are in the east, and their numbers start at first.
func (c cluster) startPayments(t *testing.T, books *ledger.Ledger, first, pairs int) (finish func() map[string]time.Duration) {
	var payers, payees []ledger.Merchant
	for i := range pairs {
		payers = append(payers, ledger.Merchant{Region: "east", Number: uint32(first + 1000*i)})
		payees = append(payees, ledger.Merchant{Region: lab.Regions[i%len(lab.Regions)], Number: uint32(first + 1000*i + 500)})
	}
	p, ended := &payments{books: books, worst: map[string]time.Duration{}}, make(chan error, 1)
	ctx, stop := context.WithCancel(c.ctx)
	t.Cleanup(stop)
	go func() { ended <- p.run(ctx, payers, payees) }()
	return func() map[string]time.Duration {
		t.Helper()
		stop()
		check(t, <-ended)
		return p.worst
	}
}

// The node that makes a call is its account's holder, so each fault also cuts calls off half way.
func TestTheLedgersCallsApplyOnceAndAreNoRepeatsWhenTheirHolderFails(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 6, 6)
	kv := c.connect(t)
	whole := ledger.New(delegating{kv})
	byNodes, byCaller := c.startPayments(t, whole, 1_000_001, 20), c.startPayments(t, c.ledger(t), 1_000_002, 20)
	b := must(bank.Start(c.ctx, bank.Config{Merchants: c.Merchants, Regions: lab.Regions[:], Rate: 40, Seed: newSeed(t, "bank")}, whole, c.ledger(t)))(t)
	for _, kind := range []lab.Kind{lab.Kill, lab.Pause} {
		c.hold(t, 3*time.Second)
		holder := must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Get("east/{01000001}")}}))(t).Node
		check(t, c.Inject(c.ctx, lab.Fault{Kind: kind, Nodes: []lab.NodeID{lab.NodeID(holder)}}))
		c.hold(t, 3*time.Second)
		check(t, c.Heal(c.ctx))
	}
	t.Logf("the worst waits are %v for calls that go whole, and %v for the others", byNodes(), byCaller())
	b.Stop()
	check(t, b.Settle(c.ctx, kv, ledger.New(kv)))
}

// callJSON repeats a call at one node after another, until one answers it.
func (c cluster) callJSON(t *testing.T, first int, method, body string) {
	t.Helper()
	c.within(t, settleTimeout, func(ctx context.Context) error {
		url := fmt.Sprintf("http://%s/leasekeeper.v1.Ledger/%s", c.Nodes[first%len(c.Nodes)].HTTP, method)
		first++
		req := must(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body)))(t)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		if err == nil && (resp.Body.Close() != nil || resp.StatusCode != http.StatusOK) {
			err = fmt.Errorf("%s: %s", method, resp.Status)
		}
		return err
	})
}

func TestEveryKindOfCallerKeepsItsBooksThroughAnUpgradeAndBack(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	u := newUpgrading(t, previous, 6, allSix...)
	kv, shop, buyer := u.connect(t), ledger.Merchant{Region: "east", Number: 2_000_001}, ledger.Merchant{Region: "west", Number: 2_000_002}
	rebuilt, old := ledger.New(kv), u.startTraffic(t, "100")
	paying := u.startPayments(t, rebuilt, 1_000_001, 2)
	served := must(workload.Start(u.ctx, u.servedLedger(t), workload.Config{Merchants: 30, Regions: []string{"east/served"}, Rate: 100, Profile: workload.Night, Seed: 1}))(t)
	must(rebuilt.Open(u.ctx, shop, "EUR"))(t)
	must(rebuilt.Open(u.ctx, buyer, "EUR"))(t)

	// At each stage, the nodes are sent the earlier stages' payments again, and some that are new.
	stages := 0
	payInJSON := func() {
		const from, to = `{"region": "west", "number": 2000002}`, `{"region": "east", "number": 2000001}`
		stages++
		for n := range stages * len(u.Nodes) {
			u.callJSON(t, n+stages, "Post", fmt.Sprintf(`{"merchant": %s, "posting": {"id": "p%d", "amount": "2"}}`, from, n/len(u.Nodes)))
		}
		for n := range len(u.Nodes) {
			u.callJSON(t, n, "Transfer", fmt.Sprintf(`{"id": "t%d", "legs": [{"merchant": %s, "amount": "-1"}, {"merchant": %s, "amount": "1"}]}`, n%stages, from, to))
		}
		for _, m := range []ledger.Merchant{shop, buyer} {
			if got := must(rebuilt.Reconcile(u.ctx, m))(t); got.Balance != int64(stages) {
				t.Fatalf("at stage %d, %v has %+v", stages, m, got)
			}
		}
	}
	u.roll(t, present, 1, 3, 5)
	payInJSON()
	u.roll(t, present, 2, 4, 6)
	payInJSON()
	if support := u.connect(t).LedgerSupport(); support != api.LedgerSupport_LEDGER_SUPPORT_NONE {
		t.Fatalf("before the upgrade is final, a client is told %v", support)
	}
	u.roll(t, previous, 1, 2, 3)
	payInJSON()
	u.roll(t, present, 1, 2, 3)
	old, _ = old.rebuilt(t)
	u.finalize(t)
	payInJSON()
	u.within(t, settleTimeout, func(context.Context) error {
		if kv.LedgerSupport() == api.LedgerSupport_LEDGER_SUPPORT_NONE {
			return errors.New("a client that has run all along has not heard that the upgrade is final")
		}
		return nil
	})
	payInJSON()

	paying()
	served.Stop()
	check(t, served.Wait().Err())
	old.finish(t)
}
