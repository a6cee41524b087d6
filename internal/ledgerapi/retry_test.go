package ledgerapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
	"tallybrook.example/leasekeeper/ledger"
)

// lonelyNode is a holder and its one range, whose clock goes on by a millisecond with each request.
type lonelyNode struct {
	t      *testing.T
	holder *Holder
	kv     client.Transactor

	mu     sync.Mutex
	engine *state.Engine
	state  replica.State
	now    time.Time
}

func newLonelyNode(t *testing.T) *lonelyNode {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	n := &lonelyNode{t: t, engine: engine, state: replica.Initial(&ranges.Descriptor{ID: 1}, 0), now: time.Now()}
	n.holder = NewHolder("", func(req *api.Request, _ *admission.Ticket, done func(*api.Response)) { done(n.store(req)) }, func(_ context.Context, req *api.Request) *api.Response {
		return n.store(n.withID(req))
	})
	n.kv = client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) { return n.serve(n.withID(req)), nil }).(client.Transactor)
	return n
}

func (n *lonelyNode) withID(req *api.Request) *api.Request {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.now = n.now.Add(time.Millisecond); req.Id == nil {
		req.Id = &api.RequestID{UnixMilli: n.now.UnixMilli(), Nonce: fmt.Appendf(nil, "%016d", n.now.UnixMilli())}
	}
	return req
}

func (n *lonelyNode) store(req *api.Request) (resp *api.Response) {
	n.mu.Lock()
	defer n.mu.Unlock()
	shape, err := batch.Check(req)
	if now := clock.Wall(n.now.UnixNano()); err == nil && shape.Writes {
		resp, err = statetest.Write(n.engine, &n.state, req, now)
	} else if err == nil {
		resp, err = n.engine.ReadPaced(req, n.state.Desc, nil, now, nil)
	}
	if err != nil {
		n.t.Error(err)
		return refusal(api.Code_CODE_INVALID)
	}
	return resp
}

func (n *lonelyNode) serve(req *api.Request) *api.Response {
	op := batch.LedgerOpOf(req.Batch)
	if op == nil {
		return n.store(req)
	}
	answered := make(chan *api.Response, 1)
	n.holder.Serve(op, req, nil, func(resp *api.Response) { answered <- resp })
	return <-answered
}

type supported struct {
	client.Transactor
	support api.LedgerSupport
}

func (s supported) LedgerSupport() api.LedgerSupport { return s.support }

// losingAnAnswer returns a ledger whose first post to apply arrives twice, with meanwhile in between. It hears only the second answer.
func (n *lonelyNode) losingAnAnswer(support api.LedgerSupport, meanwhile func()) *ledger.Ledger {
	lost := false
	return ledger.New(supported{client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		if n.withID(req); !lost && batch.LedgerOpOf(req.Batch).GetPosts() != nil {
			if lost = n.serve(req).Result.Results[0].Posted.Added > 0; lost {
				meanwhile()
			}
		}
		return n.serve(req), nil
	}).(client.Transactor), support})
}

// eachWayOfPosting runs test for a new account and for one that the node knows to have an archive, with each kind of caller.
func eachWayOfPosting(t *testing.T, test func(t *testing.T, n *lonelyNode, support api.LedgerSupport, post func(id string), archive func())) {
	for _, support := range []api.LedgerSupport{api.LedgerSupport_LEDGER_SUPPORT_OPS, api.LedgerSupport_LEDGER_SUPPORT_CALLS} {
		for _, archived := range []bool{false, true} {
			t.Run(fmt.Sprint(support, ", archived: ", archived), func(t *testing.T) {
				t.Parallel()
				n := newLonelyNode(t)
				post := func(id string) {
					if _, err := ledger.New(supported{n.kv, api.LedgerSupport_LEDGER_SUPPORT_CALLS}).Post(t.Context(), retried, ledger.Posting{ID: id}); err != nil {
						t.Fatal(err)
					}
				}
				archive := func() {
					if _, err := ledger.New(n.kv).Archive(t.Context(), retried, 1); err != nil {
						t.Fatal(err)
					}
				}
				if archived {
					post("a")
					post("b")
					archive()
					post("c")
				}
				test(t, n, support, post, archive)
			})
		}
	}
}

var retried = ledger.Merchant{Region: "east", Number: 1}

func TestARetryIsNoRepeatAfterItsRecordHasBeenArchived(t *testing.T) {
	t.Parallel()
	eachWayOfPosting(t, func(t *testing.T, n *lonelyNode, support api.LedgerSupport, post func(string), archive func()) {
		books := n.losingAnAnswer(support, func() {
			post("later")
			archive()
		})
		for _, repeat := range []bool{false, true} {
			if got, err := books.Post(t.Context(), retried, ledger.Posting{ID: "p", Amount: 5}); err != nil || got.Repeat != repeat || got.Balance != 5 {
				t.Errorf("got %+v and %v, where Repeat should be %v", got, err, repeat)
			}
		}
	})
}

func TestALateCopyOfAPostDoesNotApplyAfterItsAccountHasBeenErased(t *testing.T) {
	t.Parallel()
	eachWayOfPosting(t, func(t *testing.T, n *lonelyNode, support api.LedgerSupport, post func(string), _ func()) {
		books := n.losingAnAnswer(support, func() {
			if _, err := n.kv.Do(t.Context(), client.Batch{Then: []client.Op{client.DeleteRange(client.Prefix("east/{00000001}"))}}); err != nil {
				t.Fatal(err)
			}
		})
		_, late := books.Post(t.Context(), retried, ledger.Posting{ID: "p", Amount: 5})
		if balance, err := books.Balance(t.Context(), retried); balance != 0 || err != nil || late != nil && !errors.Is(late, client.ErrOutcomeUnknown) {
			t.Errorf("the late copy got %v, and the balance is %d (%v)", late, balance, err)
		}
		post("new")
	})
}
