package ledger

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
)

// oneRange is the real client, server and state engine, without replication.
type oneRange struct {
	kv     *client.Client
	engine *state.Engine
	desc   *ranges.Descriptor
	// intercept sees each write first, and may refuse it.
	intercept atomic.Pointer[func(*api.Request) (refuse bool)]
	// stopped, unless it is 0, is the time of every request in Unix nanoseconds.
	stopped atomic.Int64

	mu     sync.Mutex
	closed bool
	state  replica.State
}

func newOneRange(t *testing.T) *oneRange {
	t.Helper()
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	check(t, err)
	desc := &ranges.Descriptor{ID: 1, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1, Region: "east"}}, NextReplica: 2}
	s := &oneRange{engine: engine, desc: desc, state: replica.Initial(desc, 0)}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node := rpc.NewServer(nil)
	api.RegisterKVServer(node, server.New(server.Config{Store: s, Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
		return &api.LocateResponse{
			Ranges: []*api.LocatedRange{{Range: desc.Proto(), Holder: 1}},
			Nodes:  []*api.NodeAddress{{Id: 1, Addr: listener.Addr().String(), Region: "east"}},
		}, nil
	}}))
	go func() { _ = node.Serve(listener) }()
	s.kv, err = client.Dial(t.Context(), []string{listener.Addr().String()}, client.Options{})
	check(t, err)
	t.Cleanup(func() {
		check(t, s.kv.Close())
		node.Stop()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.closed = true
		check(t, engine.Close())
	})
	return s
}

func (s *oneRange) Working() bool   { return true }
func (s *oneRange) Now() clock.Wall { return clock.System{}.Now().Wall }

func (*oneRange) Admission() *admission.Controller { return admission.New(admission.Config{}) }

func (s *oneRange) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	go func() {
		resp, err := s.run(req)
		if err != nil {
			resp = &api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}}
		}
		done(resp)
	}()
}

func (s *oneRange) run(req *api.Request) (*api.Response, error) {
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	if refuse := s.intercept.Load(); shape.Writes && refuse != nil && (*refuse)(req) {
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_DISK_FULL}}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, net.ErrClosed
	}
	if !shape.Writes {
		// The engine has no record of the range, and so no revision, until its first write.
		resp, err := s.engine.ReadPaced(&api.Request{Batch: req.Batch}, s.desc, nil, cmp.Or(clock.Wall(s.stopped.Load()), s.Now()), nil)
		if err == nil && req.WantRevision {
			resp.Revision = s.state.Revision
		}
		return resp, err
	}
	if at := s.stopped.Load(); at != 0 {
		// The request's ID is left out, since it is dated by the real clock.
		return statetest.Write(s.engine, &s.state, &api.Request{Batch: req.Batch}, clock.Wall(at))
	}
	// Tests rebuild a range by running its writes again, which must give them the same times.
	return statetest.Write(s.engine, &s.state, req, clock.Wall(req.Id.GetUnixMilli()*int64(time.Millisecond)))
}

// setClocks stops the store's clock and l's at the given time.
func (s *oneRange) setClocks(l *Ledger, at time.Time) {
	s.stopped.Store(at.UnixNano())
	l.now = func() time.Time { return at }
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
