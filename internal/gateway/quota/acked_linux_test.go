package quota

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestALinkMovesAsItsPeerReadsThoughNoWriteHasReturned(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(nil, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	check(nil, err)
	defer far.Close()
	near, err := listener.Accept()
	check(nil, err)
	defer near.Close()
	go func() { _, _ = near.Write(make([]byte, 64<<20)) }() // It ends with the connection.
	check(io.CopyN(io.Discard, far, progressBytes))
	// This byte carries the acknowledgement.
	check(far.Write([]byte{0}))
	check(near.Read([]byte{0}))
	if moved := outgoing(socketOf(near), func() int64 { return 0 }, nil).Moved(); moved < progressBytes {
		t.Errorf("the peer has read %d bytes, and the link has moved %d", progressBytes, moved)
	}
	// The peer reads no more, so its buffer fills.
	for _, full := socketOf(near)(); !full; _, full = socketOf(near)() {
		time.Sleep(time.Millisecond)
	}
	if _, full := socketOf(far)(); full {
		t.Error("a socket with nothing to send has filled its peer's buffer")
	}
}
