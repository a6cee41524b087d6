package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestOnlyTheLatestConnectionDeliversAndTheLastLeavesNothing(t *testing.T) {
	store := &member{frames: make(chan []byte, 1)}
	r := &frameReceiver{lane: heartbeatLane, version: version.NewGate(version.Oldest), member: func(handshake) error { return nil }, store: store, heard: func(ranges.NodeID, string) {}}
	var serving sync.WaitGroup
	open := func() *framed.Conn {
		near, far := net.Pipe()
		caller, _ := framed.Client(t.Context(), near, nil, "")
		callee, _ := framed.Server(t.Context(), far, nil)
		serving.Go(func() {
			defer callee.Close()
			r.serve(t.Context(), callee)
		})
		_, err := introduceOn(caller, handshake{from: 1})
		must(t, err)
		return caller
	}
	deliver := func(conn *framed.Conn, frame string) {
		must(t, conn.Send([]byte(frame)))
		store.expect(t, []byte(frame))
	}
	oldest, older, newer := open(), open(), open()
	deliver(oldest, "a newer one has yet to be used")
	deliver(newer, "now it has")
	newer.Close()
	must(t, older.Send([]byte("late")))
	serving.Wait()
	if len(store.frames) > 0 || len(r.sources) > 0 {
		t.Errorf("%d late frames were delivered, and %d nodes are remembered", len(store.frames), len(r.sources))
	}
	if n := store.hangUps.Load(); n != 1 {
		t.Errorf("the store was told %d times that the node had hung up", n)
	}
}

// swallowed takes bytes and delivers none once it is dead.
type swallowed struct {
	net.Conn
	dead *atomic.Bool
}

func (s swallowed) Write(p []byte) (int, error) {
	if s.dead.Load() {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	a, b := pair(t)
	var dead atomic.Bool
	var first sync.Once
	a.endpoint.opts.WrapLink = func(conn net.Conn, _ string) net.Conn {
		first.Do(func() { conn = swallowed{conn, &dead} })
		return conn
	}
	a.Send(2, []byte("before"))
	b.expect(t, []byte("before"))
	dead.Store(true)
	for began := time.Now(); len(b.frames) == 0; time.Sleep(minRedial) {
		if a.Send(2, []byte("after")); time.Since(began) > time.Minute {
			t.Fatal("it is still in use")
		}
	}
}

func TestFramesOutlastTheLossOfTheirAnswers(t *testing.T) {
	a, b := pair(t)
	a.Send(2, []byte("before"))
	b.expect(t, []byte("before"))
	b.gate.Lock()
	defer b.gate.Unlock()
	for began := time.Now(); time.Since(began) < pingEvery+silentAfter+openTimeout+maxRedial; time.Sleep(minRedial) {
		a.Send(2, []byte("during"))
		b.expect(t, []byte("during"))
	}
}

func TestOnlyThoseWhoInsistAreNotTurnedAway(t *testing.T) {
	m := start(t, "c", 1)
	connect := func() net.Conn {
		conn, err := net.Dial("tcp", m.addr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write([]byte("PRI"))
		must(t, err)
		return conn
	}
	taken := func(conn net.Conn) bool {
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	}
	early := connect()
	if !taken(early) {
		t.Fatal("a client was turned away too soon")
	}
	m.endpoint.TurnAway()
	must(t, early.SetReadDeadline(time.Now().Add(rpc.HandshakeTimeout/2)))
	// Closing a connection whose bytes have not all been read resets it.
	if _, err := io.ReadAll(early); err != nil && !errors.Is(err, syscall.ECONNRESET) || taken(connect()) {
		t.Errorf("a client still has a connection: %v", err)
	}
	conn, err := rpc.Dial(m.addr, nil)
	must(t, err)
	defer conn.Close()
	_, err = grpc_health_v1.NewHealthClient(conn).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest))
	must(t, err)
	if m.endpoint.TurnNewAway(false); !taken(connect()) {
		t.Error("clients are still turned away")
	}
}

func TestClientsMaySpeakInFrames(t *testing.T) {
	m := start(t, "c", 1)
	m.servers.Stop(0)
	m.servers = m.NewServers(m)
	m.servers.Sessions = func(ctx context.Context, conn *framed.Conn) {
		_ = conn.Send([]byte("welcome")) // The client checks.
		<-ctx.Done()
	}
	m.servers.Start()
	raw, err := net.Dial("tcp", m.addr)
	must(t, err)
	_, err = raw.Write([]byte{framed.ClientGreeting})
	must(t, err)
	conn, err := framed.Client(t.Context(), raw, nil, m.addr)
	must(t, err)
	defer conn.Close()
	if got, err := conn.Receive(nil, 100); string(got) != "welcome" {
		t.Fatalf("got %q and %v", got, err)
	}
	m.servers.Stop(time.Millisecond)
	if _, err := conn.Receive(nil, 100); err == nil {
		t.Error("the connection outlived its server")
	}
}
