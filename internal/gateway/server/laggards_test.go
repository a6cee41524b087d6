package server_test

import (
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/rpc/pace"
)

// echoing gives each request an empty answer. After an empty frame it reads no more, like a session that is full.
type echoing struct{ api.UnimplementedKVServer }

func (echoing) Do(context.Context, *api.Request) (*api.Response, error) {
	return new(api.Response), nil
}

func (echoing) Stream(stream api.KV_StreamServer) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(frame.Requests) == 0 {
			<-stream.Context().Done()
		}
		if err := stream.Send(new(api.Responses)); err != nil {
			return err
		}
	}
}

// inMemory is a server inside a test's bubble, with 1 MiB for large calls and as much for their responses.
type inMemory struct {
	*server.Server
	t        *testing.T
	listener *bufconn.Listener
	inbox    *quota.Inbox
}

func serveInMemory(t *testing.T) inMemory {
	m := inMemory{server.New(server.Config{Store: &store{memory: 4 << 20}}), t, bufconn.Listen(64 << 10), quota.NewInbox()}
	s := rpc.NewServer(nil, append(pace.Options(insecure.NewCredentials()), m.inbox.ServerOption())...)
	api.RegisterKVServer(m.Counting(s, server.KVOverloaded), echoing{})
	grpc_health_v1.RegisterHealthServer(m.inbox.Unary(s), health.NewServer())
	go func() { _ = s.Serve(m.listener) }()
	t.Cleanup(m.Admission().Close)
	t.Cleanup(s.Stop)
	return m
}

// stalling is a connection whose writes vanish once it has sent a given number of bytes.
type stalling struct {
	net.Conn
	left int
}

func (s *stalling) Write(p []byte) (int, error) {
	if s.left -= len(p); s.left < 0 {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func (m inMemory) dial(stallAfter int) *grpc.ClientConn {
	connect := func(context.Context, string) (net.Conn, error) {
		conn, err := m.listener.Dial()
		return &stalling{conn, stallAfter}, err
	}
	conn := must(grpc.NewClient("passthrough:///node", grpc.WithContextDialer(connect), grpc.WithTransportCredentials(insecure.NewCredentials())))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

func putOf(size int) *api.Request {
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Value: make([]byte, size)}}}}}}
}

// oneShare is all that one caller may have of an inbox.
const oneShare = 96 << 20

func TestStreamedRequestsAreChargedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := serveInMemory(t)
		conn := m.dial(1 << 30)
		stream := must(api.NewKVClient(conn).Stream(t.Context()))
		exchange := func(size int) error {
			_ = stream.Send(&api.Requests{Requests: []*api.Request{putOf(size)}}) // A refusal comes from Recv.
			_, err := stream.Recv()
			return err
		}
		defer must(m.inbox.Admit(t.Context(), oneShare-150<<10))()
		for range 3 {
			if err := exchange(100 << 10); err != nil {
				t.Fatalf("a message that had room got %v", err)
			}
		}
		_, checked := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 200<<10)})
		for _, err := range []error{exchange(200 << 10), checked} {
			if err == nil || !strings.Contains(err.Error(), "limit of 128 MiB") || rpc.Refusal(err) != nil {
				t.Errorf("a message that had no room got %v", err)
			}
		}
	})
}

// openFrames begins a stream in frames, and returns the client's end and a channel that is closed when the node has done with it.
func openFrames(t *testing.T, kv api.KVServer, inbox *quota.Inbox) (net.Conn, <-chan struct{}) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		kvframes.Serve(t.Context(), must(framed.Server(t.Context(), far, nil)), kv, inbox, nil)
	}()
	must(near.Write([]byte{2, 0, 0, 0, 2, 0}))
	return near, ended
}

func TestAnUnfinishedFrameCountsAndGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := serveInMemory(t)
		conn, ended := openFrames(t, echoing{}, m.inbox)
		must(conn.Write(binary.LittleEndian.AppendUint32(nil, 60<<20)))
		synctest.Wait()
		began := time.Now()
		must(m.inbox.Admit(t.Context(), 60<<20))()
		if waited := time.Since(began); waited != quota.StallTime {
			t.Fatalf("another large message waited for %v", waited)
		}
		<-ended
	})
}

func TestACallerThatStallsInALargeRequestGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := serveInMemory(t)
		stalled, other := api.NewKVClient(m.dial(3<<20)), api.NewKVClient(m.dial(1<<30))
		go func() { _, _ = stalled.Do(t.Context(), putOf(4<<20)) }()
		for _, refused := range []bool{true, false} {
			time.Sleep(quota.StallTime - time.Second)
			if resp := must(other.Do(t.Context(), putOf(100<<10))); (resp.Error != nil) != refused {
				t.Fatalf("another's large request got the error %v", resp.Error)
			}
		}
	})
}

func TestACallerThatReadsNoResultsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := server.New(server.Config{Store: &store{memory: 4 << 20, submit: func(_ *api.Request, done func(*api.Response)) {
			done(&api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Resume: make([]byte, 1<<20)}}}})
		}}})
		defer s.Admission().Close()
		conn, _ := openFrames(t, s, quota.NewInbox())
		frame := append([]byte{3}, must((&api.Requests{Requests: []*api.Request{{}}}).MarshalVT())...)
		must(conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...)))
		for _, short := range []bool{true, false} {
			if time.Sleep(quota.StallTime - time.Second); s.Admission().ShortOfRoomToRespond() != short {
				t.Fatalf("long requests wait: %t, want %t", !short, short)
			}
			s.Admission().CountRefusal(admission.NoRoomForResponse)
		}
	})
}

func TestStreamsThatAreNotBeingReadShareALimit(t *testing.T) {
	// A caller's share is 96 full windows. The node cannot tell whose bytes it has received,
	// so a stream that is read carries them here, and the test holds no memory.
	for _, c := range []struct {
		streams, mib int
		cut          bool
	}{{90, 400, false}, {100, 400, true}, {200, 20, false}} {
		synctest.Test(t, func(t *testing.T) {
			conn := serveInMemory(t).dial(1 << 30)
			prompt := must(api.NewKVClient(conn).Stream(t.Context()))
			var ended atomic.Bool
			for range c.streams {
				stream := must(api.NewKVClient(conn).Stream(t.Context()))
				must(0, stream.Send(new(api.Requests)))
				go func() {
					_, err := stream.Recv()
					ended.Store(err != nil)
				}()
			}
			synctest.Wait()
			large := &api.Requests{Requests: []*api.Request{putOf(1 << 20)}}
			for range c.mib {
				must(0, prompt.Send(large))
				must(prompt.Recv())
			}
			if time.Sleep(2 * time.Second); ended.Load() != c.cut {
				t.Errorf("%d streams that may have %d MiB were cut: %t", c.streams, c.mib, !c.cut)
			}
		})
	}
}

func TestAnyNumberOfStreamsThatAreReadKeepTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := serveInMemory(t).dial(1 << 30)
		var streams []api.KV_StreamClient
		for range 200 {
			streams = append(streams, must(api.NewKVClient(conn).Stream(t.Context())))
		}
		for range 3 {
			for _, stream := range streams {
				must(0, stream.Send(&api.Requests{Requests: []*api.Request{putOf(32 << 10)}}))
				must(stream.Recv())
			}
			time.Sleep(time.Second)
		}
	})
}
