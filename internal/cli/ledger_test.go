package cli

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
	"tallybrook.example/leasekeeper/ledger"
)

// ledgerRange is one range whose clock stands at noon on 1 March 2020.
type ledgerRange struct {
	mu     sync.Mutex
	engine *state.Engine
	at     replica.State
	// lostAnswers is how many more writes are to apply and then report an unknown outcome.
	lostAnswers int
}

// ledgerNoon is the time of a ledgerRange.
var ledgerNoon = clock.Wall(time.Date(2020, 3, 1, 12, 0, 0, 0, time.UTC).UnixNano())

// markAtOnce is the feed of a range in which nothing is in flight.
func markAtOnce(_ context.Context, _ *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	return deliver(&api.FeedResponse{Mark: new(client.Mark)})
}

func (r *ledgerRange) do(ctx context.Context, req *api.Request) (*api.Response, error) {
	if op := batch.LedgerOpOf(req.Batch); op.GetWhole() != nil {
		result, failure := ledger.NewServer(ledger.New(client.FollowFunc(markAtOnce).Through(r.do))).Serve(ctx, op, nil, nil)
		return &api.Response{Error: failure, Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}}, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if shape, err := batch.Check(req); err != nil {
		return nil, err
	} else if !shape.Writes {
		resp, err := r.engine.ReadPaced(&api.Request{Batch: req.Batch}, r.at.Desc, nil, ledgerNoon, nil)
		if err == nil {
			resp.Revision = r.at.Revision
		}
		return resp, err
	}
	resp, err := statetest.Write(r.engine, &r.at, req, ledgerNoon)
	if r.lostAnswers > 0 {
		r.lostAnswers--
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}}, nil
	}
	return resp, err
}

func (r *ledgerRange) loseAnswers(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lostAnswers = count
}

// serveLedger serves nothing but the Ledger service, which is all that its commands may need.
func serveLedger(t *testing.T) *ledgerRange {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	r := &ledgerRange{engine: engine, at: replica.State{Desc: &ranges.Descriptor{ID: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}}}
	serveNode(t, func(s *grpc.Server, _ string) { ledgerapi.Register(s, ledgerapi.New("", r.do, markAtOnce)) })
	runSteps(t, step{args: "ledger open east/1 --currency EUR", out: "east/1 is open, with a balance of 0 EUR\n"})
	return r
}

func TestAnAccountFromOpeningToClosing(t *testing.T) {
	serveLedger(t)
	t.Setenv("LEASEKEEPER_FLOOR", "5000")
	runSteps(t,
		step{args: "ledger post eats/1 --id a --amount 5", code: exitFailed, err: "eats/1 is not open"},
		step{args: "ledger balance eats/1", code: exitFailed, err: "no such account"},
		step{args: "ledger reconcile eats/1", code: exitFailed, err: "no such account"},
		step{args: "ledger post east --id a --amount 5", code: exitUsage, err: "such as east/42"},
		step{args: "ledger post east/1 --id a --amount 12.50", code: exitUsage, err: "smallest unit"},
		step{args: "ledger open east/1 --currency USD", code: exitFailed, err: "already open in EUR"},
		step{args: "ledger post east/1 --id a --amount 0100 --data =1+1", out: "east/1: entry 1 left a balance of 100\n"},
		step{args: "ledger post east/1 --id a --amount 100 --data =1+1 --json", out: `{"account":"east/1","seq":"1","balance":"100","repeat":true}` + "\n"},
		step{args: "ledger post east/1 --id b --amount=-101 --floor 0", code: exitNo, err: "below the floor"},
		step{args: "ledger balance east/1 --json", out: `{"balance":"100","held":"0","available":"100"}` + "\n"},
		step{args: "ledger close east/1", code: exitFailed, err: "has a balance of 100"},
		step{args: "ledger post east/1 --id c --amount=-100", out: "east/1: entry 2 left a balance of 0\n"},
		step{args: "ledger close east/1", out: "east/1 is closed\n"},
		step{args: "ledger post east/1 --id d --amount 1", code: exitFailed, err: "the account is closed"},
		step{args: "ledger balance east/1", out: "0 EUR (closed)\n"},
		step{args: "ledger statement east/1 --from 2020-03-01 --to 2020-03-01 --csv", out: "account,seq,date,time,id,amount,balance,currency,data,kind,transfer,effective\n" +
			"east/1,1,2020-03-01,2020-03-01T12:00:00.000Z,a,100,100,EUR,'=1+1,post,,2020-03-01\neast/1,2,2020-03-01,2020-03-01T12:00:00.000Z,c,-100,0,EUR,,post,,2020-03-01\n"},
		step{args: "ledger statement east/1 --from 2020-03-02 --json", out: "{\"entries\":[\n]}\n"},
		step{args: "ledger statement east/1 --to 2020-02-29 --json", out: "{\"entries\":[\n]}\n"},
		step{args: "ledger statement east/1 --to 01/03/2020", code: exitUsage, err: "is not a date"},
	)
}

func TestALedgerCommandRepeatsACallUntilItsOutcomeIsKnown(t *testing.T) {
	r := serveLedger(t)
	r.loseAnswers(2)
	runSteps(t, step{args: "ledger post east/1 --id a --amount 5", out: "east/1: entry 1 left a balance of 5 (posted earlier)\n"})
	r.loseAnswers(1000)
	runSteps(t, step{args: "ledger post east/1 --id b --amount 5 --timeout 2s", code: exitUnknown, err: "run the same command again"})
}

func TestWithJSONALedgerCommandNamesItsError(t *testing.T) {
	r := serveLedger(t)
	named := func(name string) string { return `{"error":"` + name + `","message":"` }
	runSteps(t,
		step{args: "ledger post east/1 --id a --amount 5", out: "east/1: entry 1 left a balance of 5\n"},
		step{args: "ledger post east/1 --id a --amount 6", code: exitFailed, err: "leasekeeper: "},
		step{args: "ledger post east/1 --id a --amount 6 --json", code: exitFailed, err: named("conflict")},
		step{args: "ledger post east/2 --id a --amount 5 --json", code: exitFailed, err: named("no-account")},
		step{args: "ledger post east/1 --id b --amount=-6 --floor 0 --json", code: exitNo, err: named("declined")},
		step{args: "ledger post east --id a --amount 5 --json", code: exitUsage, err: named("invalid")},
	)
	r.loseAnswers(1000)
	runSteps(t, step{args: "ledger post east/1 --id c --amount 5 --timeout 2s --json", code: exitUnknown, err: named("outcome-unknown")})

	var server *grpc.Server
	serveNode(t, func(s *grpc.Server, _ string) { server = s })
	server.Stop()
	runSteps(t, step{args: "ledger post east/1 --id a --amount 6 --timeout 100ms --json", code: exitFailed, err: named("unavailable")})
}

func TestAnImportChecksEverythingFirstAndCanBeRepeated(t *testing.T) {
	r := serveLedger(t)
	var rows strings.Builder
	rows.WriteString("account;id;amount\n")
	for n := range 2500 {
		fmt.Fprintf(&rows, "east/1;%d;1\n", n)
	}
	file := rows.String()
	runSteps(t,
		step{args: "ledger import -", stdin: file + "east/1;x;1,5\n", code: exitUsage, err: "line 2502: the amount"},
		step{args: "ledger import no-such-file.csv", code: exitUsage, err: "no such file"},
		step{args: "ledger import -", stdin: "account,id,amount,currency\neast/1,a,4,eur\neast/1,b,5,\neast/1,c,150000,JPY\n", code: exitFailed, err: `line 4: the row is in "JPY"`},
		step{args: "ledger import -", stdin: file + "west/0;x;1\n", code: exitFailed, err: "line 2502: no such account: west/0"},
		step{args: "ledger balance east/1", out: "0 EUR\n"},
		step{args: "ledger open west/0 --currency USD", out: "west/0 is open, with a balance of 0 USD\n"},
		step{args: "ledger import -", stdin: file, out: "2500 rows posted, 0 posted earlier, 0 refused\n"},
		step{args: "ledger import -", stdin: file + "west/0;x;1\n", out: "1 row posted, 2500 posted earlier, 0 refused\n"},
		step{args: "ledger import -", stdin: "account,id,amount\nwest/0,x,2\n", code: exitFailed, out: "0 rows posted, 0 posted earlier, 1 refused\n", err: "line 2: the ID x of west/0"},
		step{args: "ledger reconcile --all", out: "accounts that add up: 2, entries: 2501\n"},
	)
	for _, dates := range []string{"", "--from 2020-03-01 --to 2020-03-01"} {
		var out strings.Builder
		if code := Run(t.Context(), strings.Fields("ledger statement east/1 --csv "+dates), nil, &out, new(strings.Builder)); code != 0 {
			t.Fatalf("the statement exited %d", code)
		}
		runSteps(t, step{args: "ledger import -", stdin: out.String(), out: "0 rows posted, 2500 posted earlier, 0 refused\n"})
	}

	if _, err := client.Through(r.do).DeleteRange(t.Context(), client.Prefix("west/{00000000}/balance")); err != nil {
		t.Fatal(err)
	}
	runSteps(t,
		step{args: "ledger reconcile --all --prefix east/", out: "accounts that add up: 1, entries: 2500\n"},
		step{args: "ledger reconcile --all", code: exitNo, err: "found damage in 1 account",
			out: "west/0  the ledger of west/{00000000} is damaged: 0 entries were counted, but the newest is \"west/{00000000}/e/000000000001\"\naccounts that add up: 1, entries: 2500\n"},
	)
}

func TestATransferFromTheCommandLine(t *testing.T) {
	serveLedger(t)
	const pay = "ledger transfer --leg east/1=-1000 --leg west/0=1000 "
	runSteps(t,
		step{args: pay + "--id a", code: exitFailed, err: "west/0 is not open"},
		step{args: "ledger open west/0 --currency EUR", out: "west/0 is open, with a balance of 0 EUR\n"},
		step{args: pay + "--id a --leg west/1=1", code: exitUsage, err: "the legs add up to 1"},
		step{args: pay + "--id a --floor eats/1=0", code: exitUsage, err: "eats/1 has a --floor, but no --leg"},
		step{args: pay + "--id a --floor east/1=0", code: exitNo, err: "below the floor in east/1"},
		step{args: pay + "--id a", code: exitNo, err: "declined"},
		step{args: pay + "--id b --floor east/1=-1000", out: "east/1: entry 1 left a balance of -1000\nwest/0: entry 1 left a balance of 1000\n"},
	)
}

func TestAHoldFromTheCommandLine(t *testing.T) {
	serveLedger(t)
	runSteps(t,
		step{args: "ledger open west/2 --currency EUR", out: "west/2 is open, with a balance of 0 EUR\n"},
		step{args: "ledger hold eats/1 --id a --amount 500 --for 10m", code: exitFailed, err: "eats/1 is not open"},
		step{args: "ledger hold east/1 --id a --amount=-500 --for 10m", code: exitUsage, err: "above zero"},
		step{args: "ledger hold east/1 --id a --amount 500 --for 10m --floor 0", code: exitNo, err: "declined"},
		step{args: "ledger hold east/1 --id b --amount 500 --for 10m", out: "east/1: hold b is open until 2020-03-01T12:10:00Z\n"},
		step{args: "ledger balance east/1 --json", out: `{"balance":"0","held":"500","available":"-500"}` + "\n"},
		step{args: "ledger close east/1", code: exitFailed, err: "500 is held"},
		step{args: "ledger capture east/1 --hold b --id c --leg west/2=501", code: exitUsage, err: "has only 500"},
		step{args: "ledger capture east/1 --hold b --id c --leg west/2=450", out: "east/1: entry 1 left a balance of -450\nwest/2: entry 1 left a balance of 450\n"},
		step{args: "ledger void east/1 --hold b", code: exitNo, err: "already captured"},
		step{args: "ledger void east/1 --hold x", code: exitFailed, err: "no hold has this ID"},
		step{args: "ledger balance east/1", out: "-450 EUR\n"},
	)
}
