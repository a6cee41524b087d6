package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	rules "tallybrook.example/leasekeeper/internal/rules/health"
)

// member is a node whose store keeps what it is sent.
type member struct {
	*Transport
	addr     string
	servers  *Servers
	frames   chan []byte
	snapshot func(io.Reader) error
	// gate is locked while nothing that the member sends gets through.
	gate      sync.RWMutex
	wrapped   atomic.Int32
	hangUps   atomic.Int32
	peer      atomic.Pointer[member]
	party     atomic.Pointer[rules.Party]
	old       atomic.Bool
	diskFails atomic.Bool
}

func (m *member) Deliver(_ ranges.NodeID, frame []byte) { m.frames <- frame }

func (m *member) HangUp(ranges.NodeID) { m.hangUps.Add(1) }

func (m *member) ReceiveSnapshot(r io.Reader, done func(error)) {
	go func() { done(m.snapshot(r)) }()
}

type gated struct {
	net.Conn
	gate *sync.RWMutex
}

func (g gated) Write(data []byte) (int, error) {
	g.gate.RLock()
	g.gate.RUnlock() //nolint:staticcheck // It only waits for the gate to open.
	return g.Conn.Write(data)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, cluster string, id ranges.NodeID) *member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	m := &member{addr: listener.Addr().String(), frames: make(chan []byte, 1<<12)}
	m.party.Store(new(rules.Party))
	e, err := NewEndpoint(listener, Options{Advertise: m.addr, Logger: slog.New(slog.DiscardHandler), WrapLink: func(conn net.Conn, peer string) net.Conn {
		if p := m.peer.Load(); p != nil && p.addr != peer {
			t.Errorf("a connection is said to be with %s, not %s", peer, p.addr)
		}
		m.wrapped.Add(1)
		return gated{conn, &m.gate}
	}})
	must(t, err)
	m.Transport = New(e, Config{
		Cluster: cluster, Node: id, Delay: func() time.Duration { return 0 },
		Resolve: func(ranges.NodeID) string { return m.peer.Load().addr },
		Heard:   func(ranges.NodeID, string) {},
		Party:   func(ranges.NodeID) rules.Party { return *m.party.Load() }, ProvedOld: func(string) { m.old.Store(true) },
		Advance: func(to version.Stage) error {
			if m.diskFails.Load() {
				return syscall.EIO
			}
			e.opts.Version.Advance(to)
			return nil
		},
	})
	m.serve()
	t.Cleanup(func() {
		m.servers.Stop(0)
		must(t, errors.Join(m.Close(), e.Close()))
	})
	return m
}

func (m *member) serve() {
	m.servers = m.NewServers(m)
	grpc_health_v1.RegisterHealthServer(m.servers.Clients, health.NewServer())
	m.servers.Start()
}

func pair(t *testing.T) (a, b *member) {
	a, b = start(t, "c", 1), start(t, "c", 2)
	a.peer.Store(b)
	b.peer.Store(a)
	return a, b
}

func (m *member) expect(t *testing.T, want []byte) {
	t.Helper()
	select {
	case got := <-m.frames:
		if !bytes.Equal(got, want) {
			t.Fatalf("got frame %.20q, want %.20q", got, want)
		}
	case <-time.After(time.Minute):
		t.Fatalf("frame %.20q never came", want)
	}
}

func TestFramesArriveInOrder(t *testing.T) {
	a, b := pair(t)
	for i := range 1000 {
		a.Send(2, wire.Append(nil, i))
	}
	for i := range 1000 {
		b.expect(t, wire.Append(nil, i))
	}
}

func TestACutIsOneWayAndItsQueueIsBounded(t *testing.T) {
	a, b := pair(t)
	a.Send(2, []byte("hello"))
	b.expect(t, []byte("hello"))
	b.Send(1, []byte("hello"))
	a.expect(t, []byte("hello"))

	a.gate.Lock()
	big := make([]byte, 1<<20)
	const sent = 4 * maxQueued >> 20
	for range sent {
		a.Send(2, big)
		b.Send(1, big)
		a.expect(t, big)
	}
	if len(b.frames) > 0 {
		t.Error("a frame crossed the cut")
	}
	a.gate.Unlock()
	arrived := 0
	for b.expect(t, big); len(<-b.frames) == len(big); arrived++ {
		a.Send(2, []byte("last"))
	}
	if arrived >= sent {
		t.Errorf("all %d MiB waited out the cut", arrived)
	}
}

func TestFramesFindARestartedPeer(t *testing.T) {
	a, b := pair(t)
	a.Send(2, []byte("before"))
	b.expect(t, []byte("before"))
	b.servers.Stop(0)
	b.serve()
	for len(b.frames) == 0 {
		a.Send(2, []byte("after"))
		time.Sleep(minRedial)
	}
	b.expect(t, []byte("after"))
}

func (m *member) sendSnapshot(to ranges.NodeID, data []byte) error {
	result := make(chan error)
	m.SendSnapshot(to, bytes.NewReader(data), func(err error) { result <- err })
	return <-result
}

func TestSnapshots(t *testing.T) {
	a, b := pair(t)
	data := make([]byte, 10<<20+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	b.snapshot = func(r io.Reader) error {
		if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, data) {
			return errors.Join(errors.New("damaged"), err)
		}
		return nil
	}
	must(t, a.sendSnapshot(2, data))

	a, b = pair(t)
	b.snapshot = func(io.Reader) error { return errors.New("too busy") }
	if err := a.sendSnapshot(2, data); err == nil || !strings.Contains(err.Error(), "too busy") {
		t.Errorf("got %v, want the receiver's refusal", err)
	}
}

func TestForeignCallsAreRefused(t *testing.T) {
	for _, c := range []struct {
		cluster string
		to      ranges.NodeID
		want    string
	}{
		{"other", 2, `is in cluster "c"`},
		{"c", 3, "is now node 2, not node 3"},
	} {
		a := start(t, c.cluster, 1)
		a.peer.Store(start(t, "c", 2))
		if err := a.sendSnapshot(c.to, []byte("x")); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want a refusal that says %q", err, c.want)
		}
		if _, err := a.connect(destination{c.to, heartbeatLane}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("a connection for frames got %v, want a refusal that says %q", err, c.want)
		}
	}
}

func TestNodesSpeakOnlyIfTheirWireVersionsOverlap(t *testing.T) {
	a, b := pair(t)
	b.snapshot = func(io.Reader) error { return nil }
	conn, err := a.endpoint.calls.Conn(b.addr)
	must(t, err)
	h := handshake{cluster: "c", from: 1, to: 2}
	for _, c := range []struct {
		name    string
		opening []byte
		refused bool
	}{
		{"the same range", h.encode(supported), false},
		{"a later build that still speaks ours", h.encode(versions{supported.newest + 1, supported.oldest}), false},
		{"a later build that does not", h.encode(versions{supported.newest + 2, supported.newest + 1}), true},
		{"version 1, which had no range", wire.AppendBytes(wire.Append(nil, 1), []byte(a.addr)), true},
	} {
		stream, err := peerpb.NewPeerClient(conn).Snapshot(metadata.AppendToOutgoingContext(t.Context(), handshakeKey, string(c.opening)))
		must(t, err)
		header, _ := stream.Header()
		_, err = stream.Recv()
		if refused := strings.Contains(fmt.Sprint(err), "run matching versions"); refused != c.refused {
			t.Errorf("%s: got %v", c.name, err)
		}
		if got := strings.Join(header.Get(versionsKey), ""); got != string(supported.encode()) {
			t.Errorf("%s: the callee gave its versions as %q", c.name, got)
		}

		raw, err := a.endpoint.dialer(frameLane)(t.Context(), b.addr)
		must(t, err)
		frames, err := framed.Client(t.Context(), raw, nil, b.addr)
		must(t, errors.Join(err, frames.Send(c.opening)))
		answer, err := frames.Receive(nil, maxHandshake)
		frames.Close()
		if !bytes.HasPrefix(answer, supported.encode()) || bytes.Contains(answer, []byte("run matching versions")) != c.refused {
			t.Errorf("%s: a connection for frames got %q and %v", c.name, answer, err)
		}
	}
}

func TestNothingPassesBetweenTwoHistories(t *testing.T) {
	original, fork := rules.History{{Process: 1}, {Process: 2, Position: 10}}, rules.History{{Process: 1}, {Process: 3, Position: 10}}
	sawOriginal, sawFork := ranges.HighWater{Process: 2, Position: 20}, ranges.HighWater{Process: 3, Position: 20}
	for _, c := range []struct {
		name                 string
		caller, callee       rules.Party
		callerOld, calleeOld bool
	}{
		{"an old caller", rules.Party{History: fork}, rules.Party{History: original, Saw: sawOriginal}, true, false},
		{"an old callee", rules.Party{History: original, Saw: sawOriginal}, rules.Party{History: fork}, false, true},
		{"a copied cluster", rules.Party{History: fork, Saw: sawFork}, rules.Party{History: original, Saw: sawOriginal}, false, false},
	} {
		for name, try := range map[string]func(*member) error{
			"a call": func(a *member) error { return a.sendSnapshot(2, []byte("x")) },
			"frames": func(a *member) error { _, err := a.connect(destination{2, frameLane}); return err },
		} {
			a, b := pair(t)
			a.party.Store(&c.caller)
			b.party.Store(&c.callee)
			err := a.Heed(try(a))
			if status.Code(err) != codes.FailedPrecondition || a.old.Load() != c.callerOld || b.old.Load() != c.calleeOld {
				t.Errorf("%s, %s: got %v, with the caller old %t and the callee old %t", c.name, name, err, a.old.Load(), b.old.Load())
			}
		}
	}
}

func TestClientsShareThePortAndAreNotPeers(t *testing.T) {
	m := start(t, "c", 1)
	conn, err := rpc.Dial(m.addr, nil)
	must(t, err)
	defer conn.Close()
	_, err = grpc_health_v1.NewHealthClient(conn).Check(context.Background(), &grpc_health_v1.HealthCheckRequest{})
	must(t, err)
	stream, err := peerpb.NewPeerClient(conn).Snapshot(context.Background())
	must(t, err)
	if _, err := stream.Recv(); status.Code(err) != codes.Unimplemented || m.wrapped.Load() != 0 {
		t.Errorf("a client's snapshot got %v over %d peer connections, want no such service and none", err, m.wrapped.Load())
	}
}

func asFrame(data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)
}

func TestStopDoesNotWaitForAHandshake(t *testing.T) {
	for name, opening := range map[string][]byte{
		"client": []byte("PRI"),
		"calls":  {peerMagic, byte(callLane), 0},
		"frames": append([]byte{peerMagic, byte(frameLane), 0}, asFrame(handshake{cluster: "other"}.encode(supported))...),
	} {
		t.Run(name, func(t *testing.T) {
			m := start(t, "c", 1)
			conn, err := net.Dial("tcp", m.addr)
			must(t, err)
			defer conn.Close()
			_, err = conn.Write(opening)
			must(t, err)
			_, err = conn.Read(make([]byte, 1)) // The server has begun, and waits for more.
			must(t, err)
			began := time.Now()
			m.servers.Stop(time.Millisecond)
			if took := time.Since(began); took > rpc.HandshakeTimeout/2 {
				t.Errorf("it took %v", took)
			}
		})
	}
}
