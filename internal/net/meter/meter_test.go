package meter

import (
	"io"
	"net"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestALongWriteShowsItsProgress(t *testing.T) {
	const size, first = 4 << 20, 100 << 10
	for name, connect := range map[string]func() (near, far net.Conn){
		"a pipe": net.Pipe,
		"TCP": func() (near, far net.Conn) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			defer listener.Close()
			near, err = net.Dial("tcp", listener.Addr().String())
			check(t, err)
			far, err = listener.Accept()
			check(t, err)
			check(t, far.(*net.TCPConn).SetReadBuffer(256<<10))
			return near, far
		},
	} {
		var m Meter
		near, far := connect()
		conn := m.Wrap(near)
		go func() { _, _ = conn.Write(make([]byte, size)) }() // The reads below fail if this does.
		await := func(read, least, most int64) {
			_, err := io.CopyN(io.Discard, far, read)
			check(t, err)
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
				if _, left := m.Sent(); left >= least && left <= most {
					return
				} else if time.Now().After(deadline) {
					t.Fatalf("%s: %d bytes have left, want %d to %d", name, left, least, most)
				}
			}
		}
		await(first, first-pieceBytes, size-1)
		await(size-first, size, size)

		go func() { _, _ = far.Write(make([]byte, first)); _ = far.Close() }()
		_, err := io.Copy(io.Discard, conn)
		if check(t, err); m.Received() != first {
			t.Errorf("%s: %d bytes were received", name, m.Received())
		}
		check(t, conn.Close())
	}
}
