package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	ledgerbank "tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/ledger"
)

// ledgers makes transfers and holds through the real package ledger, with the workload and the judge that verify uses.
type ledgers struct {
	tasks
	// begun means that there is traffic to judge, and ended that it must stop.
	begun, ended bool
	// accounts is nil until they have all been opened.
	accounts *ledgerbank.Bank
	// requests counts the request IDs that have been made.
	requests uint64
}

// begin opens accounts beside random groups, and then starts about the given number of transfers and holds a second.
func (l *ledgers) begin(perSecond int) {
	l.begun = true
	cfg := ledgerbank.Config{
		Merchants: int(userGroups), Rate: float64(perSecond), Seed: l.random.Uint64(), Scheduler: &l.tasks,
		// Archiving has goroutines and timers of its own.
		NoArchiving: true,
		NoRefs:      true, Refunders: []ledgerbank.Books{l.newLedger(0), l.newLedger(time.Hour)},
		// An account's keys sort just after the group's, so the two are always in one range.
		Beside: func(g int) string { return strings.TrimSuffix(group(g).String(), "}") },
	}
	l.Go(func() {
		for l.accounts == nil {
			l.Sleep(context.Background(), 100*time.Millisecond)
			// A fault may keep the accounts from being opened. If they never are, judge says so.
			l.accounts, _ = ledgerbank.Start(context.Background(), cfg, l.newLedger(0), l.newLedger(-time.Hour), l.newLedger(time.Hour))
		}
		if l.ended {
			l.end()
		}
	})
}

func (l *ledgers) end() {
	if l.ended = true; l.accounts != nil {
		l.accounts.Close()
	}
}

// newLedger returns a ledger whose own clock is wrong by the given time.
func (l *ledgers) newLedger(skew time.Duration) *ledger.Ledger {
	kv := l.client()
	if skew >= 0 { // The other is a program of release 0.4.
		kv.support = api.LedgerSupport_LEDGER_SUPPORT_OPS
	}
	return ledger.NewDeterministic(kv, func() time.Time { return epoch.Add(l.now + skew).Time() })
}

func (l *ledgers) client() taskClient {
	return taskClient{Transactor: client.Through(l.do).(client.Transactor), tasks: &l.tasks}
}

// taskClient is a client whose background requests are tasks too.
type taskClient struct {
	client.Transactor
	tasks   *tasks
	support api.LedgerSupport
}

func (c taskClient) LedgerSupport() api.LedgerSupport { return c.support }

func (c taskClient) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	c.tasks.Go(func() { done(c.Do(ctx, b)) })
}

// do stands in for a node's KV service. It gives each write an ID, and a new one to a transaction that was aborted.
// Like a router, it replaces an ID that a node refused for its time, by one of that node's time. It does so only a few times.
func (l *ledgers) do(ctx context.Context, req *api.Request) (*api.Response, error) {
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	const maxNewIDs = 3 // As in a router.
	late := &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "the caller's time is up"}}
	resp, newIDs, skewMillis := late, 0, int64(0)
	for began, deadline := l.now, l.now+l.timeLeft(ctx, ledgerbank.Timeout); l.now < deadline; {
		if shape.Writes {
			l.requests++
			req.Id = &api.RequestID{UnixMilli: epoch.Add(l.now).UnixMilli() + skewMillis, Nonce: binary.BigEndian.AppendUint64([]byte("ledgers'"), l.requests)}
		}
		if t := batch.TransactionOf(req.Batch); t != nil {
			t.WaitedMillis = uint32((l.now - began).Milliseconds())
		}
		l.block(func(resume func()) {
			l.route(req, l.random.IntN(len(regions)), deadline-l.now, func() bool { return false }, func(answer *api.Response) {
				resp = answer
				resume()
			})
		})
		if usable := resp.Error.GetIdUnixMilli(); usable != 0 && newIDs < maxNewIDs {
			resp, newIDs, skewMillis = late, newIDs+1, usable-epoch.Add(l.now).UnixMilli()
		} else if resp.Error.GetCode() != api.Code_CODE_ABORTED {
			break
		}
		l.Sleep(ctx, l.between(0, 100*time.Millisecond))
	}
	return resp, nil
}

// judge needs a whole cluster. It repeats every call, and then checks the books.
func (l *ledgers) judge() {
	if !l.begun {
		return
	}
	if !l.await(repairLimit, settleStep, func() bool { return l.accounts != nil }) {
		violated(0, "the ledger's accounts could not be opened")
	}
	unfinished := errors.New("the ledger's calls have not ended")
	verdict := unfinished
	l.Go(func() {
		l.accounts.Stop()
		verdict = l.accounts.Settle(context.Background(), l.client(), l.newLedger(0))
	})
	if l.await(repairLimit, settleStep, func() bool { return !errors.Is(verdict, unfinished) }); verdict != nil {
		violated(0, "%v", verdict)
	}
	report := l.accounts.Report()
	l.tally.Add(Tally{Transfers: uint64(report.Transfers), Captures: uint64(report.Captures), Voids: uint64(report.Voids), Expiries: uint64(report.Expiries)})
}
