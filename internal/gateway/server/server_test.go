package server_test

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

type store struct {
	submit  func(*api.Request, func(*api.Response))
	stalled atomic.Bool
	memory  int64

	once       sync.Once
	controller *admission.Controller
}

func (s *store) Admission() *admission.Controller {
	s.once.Do(func() { s.controller = admission.New(admission.Config{Memory: s.memory}) })
	return s.controller
}

func (s *store) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	s.submit(req, done)
}

func (s *store) Working() bool   { return !s.stalled.Load() }
func (s *store) Now() clock.Wall { return 42e6 }

func succeed(_ *api.Request, done func(*api.Response)) {
	done(&api.Response{Result: &api.BatchResult{}})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func serve(t *testing.T, cfg server.Config) api.KVClient {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s := rpc.NewServer(nil)
	kv := server.New(cfg)
	api.RegisterKVServer(kv.Counting(s, server.KVOverloaded), kv)
	healthpb.RegisterHealthServer(s, health.NewServer())
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Stop)
	conn := must(rpc.Dial(listener.Addr().String(), nil))
	t.Cleanup(func() { _ = conn.Close() })
	// Its messages have no vtprotobuf methods, so this takes the codec's fallback.
	must(healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{}))
	return api.NewKVClient(conn)
}

// open checks the first frame, and sends n requests tagged from 0.
func open(t *testing.T, kv api.KVClient, n int, space api.Space) api.KV_StreamClient {
	stream := must(kv.Stream(t.Context()))
	if first := must(stream.Recv()); first.UnixMilli != 42 {
		t.Fatalf("the first frame is %v", first)
	}
	frame := &api.Requests{}
	for tag := range uint64(n) {
		frame.Requests = append(frame.Requests, &api.Request{Tag: tag, Space: space})
	}
	must(0, stream.Send(frame))
	return stream
}

// collect counts the next n responses by code.
func collect(stream api.KV_StreamClient, n int) map[api.Code]int {
	counts := map[api.Code]int{}
	for n > 0 {
		for _, resp := range must(stream.Recv()).Responses {
			counts[resp.Error.GetCode()]++
			n--
		}
	}
	return counts
}

const served = api.Code_CODE_UNSPECIFIED

func TestOnlyNodesReachTheSystemSpace(t *testing.T) {
	const system = api.Space_SPACE_SYSTEM
	nodes := serve(t, server.Config{Store: &store{submit: succeed}, System: true})
	if got := collect(open(t, nodes, 1, system), 1); got[served] != 1 {
		t.Errorf("a node's Stream: %v", got)
	}
	users := serve(t, server.Config{Store: &store{submit: succeed}})
	if got := collect(open(t, users, 1, system), 1); got[api.Code_CODE_INVALID] != 1 {
		t.Errorf("a user's Stream: %v", got)
	}
	if got := must(users.Do(t.Context(), &api.Request{Space: system})); got.Error.GetCode() != api.Code_CODE_INVALID {
		t.Errorf("a user's Do: %v", got)
	}
	if _, err := users.Locate(t.Context(), &api.LocateRequest{Space: system}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a user's Locate: %v", err)
	}
}

func TestSlowReadsHoldUpNothingElse(t *testing.T) {
	disk := make(chan struct{})
	s := &store{submit: func(req *api.Request, done func(*api.Response)) {
		if req.Tag%10 == 0 {
			<-disk
		}
		succeed(req, done)
	}}
	stream := open(t, serve(t, server.Config{Store: s}), 100, api.Space_SPACE_USER)
	must(0, stream.CloseSend())
	if got := collect(stream, 90); got[served] != 90 {
		t.Fatalf("while ten reads wait: %v", got)
	}
	for range 2 {
		if keepalive := must(stream.Recv()); len(keepalive.Responses) > 0 || keepalive.Stalled {
			t.Fatalf("got %v, want an empty frame", keepalive)
		}
	}
	s.stalled.Store(true)
	close(disk)
	var last *api.Responses
	for {
		frame, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		last = must(frame, err)
	}
	if !last.GetStalled() {
		t.Fatalf("the last frame is %v, and should say that the node is stalled", last)
	}
}

func TestClientThatFillsItsMemoryLeavesRoomForAnother(t *testing.T) {
	const memory, sent = 4 << 20, 4096
	kv := serve(t, server.Config{Store: &store{memory: memory, submit: func(req *api.Request, done func(*api.Response)) {
		if req.Batch != nil {
			succeed(req, done)
		}
	}}})
	if got := collect(open(t, kv, sent, api.Space_SPACE_USER), sent/2); got[api.Code_CODE_OVERLOADED] < sent/2 {
		t.Fatalf("past one stream's share: %v", got)
	}
	other := open(t, kv, 0, api.Space_SPACE_USER)
	must(0, other.Send(&api.Requests{Requests: []*api.Request{{Batch: &api.Batch{}}}}))
	if got := collect(other, 1); got[served] != 1 {
		t.Fatalf("another stream: %v", got)
	}
}

// The store finishes 1,000 results of 1 MiB before the client reads any.
func TestClientThatStopsReadingCostsBoundedMemory(t *testing.T) {
	const n = 1000
	waiting := make(chan func(*api.Response), n)
	s := &store{memory: 96 << 20, submit: func(_ *api.Request, done func(*api.Response)) { waiting <- done }}
	stream := open(t, serve(t, server.Config{Store: s}), n, api.Space_SPACE_USER)
	large := &api.BatchResult{Results: []*api.OpResult{{Resume: make([]byte, 1<<20)}}}
	var parked []func(*api.Response)
	for range n {
		parked = append(parked, <-waiting)
	}
	for _, done := range parked {
		done(&api.Response{Result: large})
	}
	if got := collect(stream, n); got[served] == 0 || got[served] > 48 || got[served]+got[api.Code_CODE_OVERLOADED] != n {
		t.Fatalf("got %v, want at most 48 MiB, the memory for responses, kept and the rest refused", got)
	}
}
