package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// previous is what the previous release speaks.
var previous = versions{newest: version.Oldest, oldest: version.Oldest}

func (m *member) raiseFloor() { m.endpoint.opts.Version.Advance(version.Stage{Floor: version.Latest}) }

// callAsPrevious opens a connection for frames from a to b as the previous release would, and returns the answer.
func callAsPrevious(t *testing.T, a, b *member) (*framed.Conn, string) {
	raw, err := a.endpoint.dialer(frameLane)(t.Context(), b.addr)
	must(t, err)
	conn, err := framed.Client(t.Context(), raw, nil, b.addr)
	must(t, err)
	t.Cleanup(conn.Close)
	must(t, conn.Send(handshake{cluster: "c", from: 1, to: 2}.encode(previous)))
	answer, err := conn.Receive(nil, maxHandshake)
	must(t, err)
	return conn, string(answer)
}

func TestRaisingTheFloorEndsAndRefusesFramesFromThePreviousRelease(t *testing.T) {
	a, b := pair(t)
	conn, _ := callAsPrevious(t, a, b)
	must(t, conn.Send([]byte("before")))
	if got := string(<-b.frames); got != "before" {
		t.Fatalf("got %q", got)
	}

	b.raiseFloor()
	must(t, conn.Send([]byte("after")))
	if _, err := conn.Receive(nil, 0); err == nil || len(b.frames) > 0 {
		t.Errorf("the connection stayed open (%v), or delivered %d more frames", err, len(b.frames))
	}
	if _, answer := callAsPrevious(t, a, b); !strings.Contains(answer, "speaks wire versions 5 to 5, and the caller 4 to 4") {
		t.Errorf("a new connection got %q", answer)
	}
}

func TestRaisingTheFloorEndsAStreamFromThePreviousRelease(t *testing.T) {
	a, b := pair(t)
	received := make(chan string, 1)
	b.snapshot = func(r io.Reader) error {
		all, err := io.ReadAll(r)
		received <- string(all)
		return err
	}
	conn, err := a.endpoint.calls.Conn(b.addr)
	must(t, err)
	opening := handshake{cluster: "c", from: 1, to: 2}.encode(previous)
	stream, err := peerpb.NewPeerClient(conn).Snapshot(metadata.AppendToOutgoingContext(t.Context(), handshakeKey, string(opening)))
	must(t, err)
	must(t, stream.Send(&peerpb.Chunk{Data: []byte("before")}))
	_, err = stream.Recv()
	must(t, err)

	b.raiseFloor()
	must(t, errors.Join(stream.Send(&peerpb.Chunk{Data: []byte("after")}), stream.CloseSend()))
	if got := <-received; got != "before" {
		t.Errorf("the node received %q", got)
	}
}

func TestRaisingTheFloorStopsFramesToThePreviousRelease(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	a := start(t, "c", 1)
	a.peer.Store(&member{addr: listener.Addr().String()})
	a.Send(2, []byte("before"))

	// This end answers as the previous release would.
	raw, err := listener.Accept()
	must(t, err)
	_, err = readGreeting(raw.(*net.TCPConn))
	must(t, err)
	conn, err := framed.Server(t.Context(), raw, nil)
	must(t, err)
	defer conn.Close()
	opening, err := conn.Receive(nil, maxHandshake)
	must(t, err)
	if h, err := decodeHandshake(opening, previous); err != nil || h.cluster != "c" {
		t.Fatalf("the previous release reads the handshake as %+v, %v", h, err)
	}
	must(t, conn.Send(previous.encode()))
	var got []string
	for frame, err := conn.Receive(nil, 100); err == nil; frame, err = conn.Receive(nil, 100) {
		if len(frame) == 0 {
			continue
		}
		if got = append(got, string(frame)); len(got) > 1 {
			break
		}
		a.raiseFloor()
		a.Send(2, []byte("after"))
	}
	if len(got) != 1 {
		t.Errorf("the previous release received %q", got)
	}
}

func TestANodeRecordsItsCallersStageBeforeItTakesAFrame(t *testing.T) {
	a, b := pair(t)
	a.endpoint.opts.Version.Raise(version.Latest)
	b.diskFails.Store(true)
	if _, err := a.connect(destination{2, frameLane}); err == nil || !strings.Contains(err.Error(), "cannot record") {
		t.Fatalf("a node that cannot record the stage answered %v", err)
	}
	b.diskFails.Store(false)
	a.Send(2, []byte("frame"))
	<-b.frames
	if got := b.endpoint.opts.Version.Stage(); got != version.At(version.Latest) {
		t.Errorf("the callee is at %+v", got)
	}
}

func TestANodeOfAnotherClusterDoesNotPassItsStageOn(t *testing.T) {
	a, b := start(t, "upgraded", 1), start(t, "c", 2)
	a.peer.Store(b)
	a.endpoint.opts.Version.Raise(version.Latest)
	_, err := a.connect(destination{2, frameLane})
	if got := b.endpoint.opts.Version.Stage(); err == nil || got != version.At(version.Oldest) {
		t.Errorf("the call gave %v, and the callee is at %+v", err, got)
	}
}

func TestAnEmptyNodeOfRelease04MayCallUntilTheUpgradeIsFinal(t *testing.T) {
	const stranger, member = "\x04\x02\x03a:1\x00\x00\x00\x00\x00\x00\x00\x00", "\x04\x02\x03a:1\x01c\x01\x02\x00\x00\x00\x00\x00"
	if h, err := decodeHandshake([]byte(stranger), supported); err != nil || h.addr != "a:1" {
		t.Errorf("its handshake reads as %+v, %v", h, err)
	}
	if _, err := decodeHandshake([]byte(stranger), speaking(version.At(version.Latest))); err == nil {
		t.Error("it got past the latest floor")
	}
	if _, err := decodeHandshake([]byte(member), supported); err == nil || !strings.Contains(err.Error(), "member at version 2") {
		t.Errorf("a member of a cluster at version 2 got %v", err)
	}
}

func FuzzDecodeHandshake(f *testing.F) {
	h := handshake{addr: "a:1", cluster: "c", from: 1, to: 2, stage: version.At(version.Latest)}
	f.Add(h.encode(previous))
	f.Add(h.encode(speaking(h.stage)))
	f.Fuzz(func(t *testing.T, opening []byte) {
		if h, err := decodeHandshake(opening, speaking(version.At(version.Latest))); err == nil && h.newest < version.Latest {
			t.Errorf("a caller of version %d got past the latest floor", h.newest)
		}
	})
}
