package framed

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sockets(t *testing.T) (dialled, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialled, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err = listener.Accept()
	must(t, err)
	return dialled, accepted
}

func plain(t *testing.T, conn net.Conn) *Conn {
	c, err := Server(t.Context(), conn, nil)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestSendersNeverWaitAndKeepTheirOrder(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"a socket":  Direct,
		"a wrapper": func(c net.Conn) net.Conn { return struct{ net.Conn }{c} },
	} {
		t.Run(name, func(t *testing.T) {
			near, far := sockets(t)
			from, to := plain(t, wrap(near)), plain(t, far)
			const senders, each = 4, 100
			frame := func(sender, i int) []byte { return bytes.Repeat([]byte{byte(sender), byte(i)}, 1+i*i*i/5) }
			var sending sync.WaitGroup
			for sender := range senders {
				sending.Go(func() {
					for i := range each {
						if err := from.Send(frame(sender, i)); err != nil {
							t.Error(err)
						}
					}
				})
			}
			sending.Wait()
			if from.Backlog() == 0 {
				t.Fatal("the socket took everything, so this shows nothing")
			}
			var next [senders]int
			for range senders * each {
				got, err := to.Receive(nil, 1<<20)
				must(t, err)
				if sender := int(got[0]); !bytes.Equal(got, frame(sender, next[sender])) {
					t.Fatalf("frame %d of sender %d is wrong", next[sender], sender)
				}
				next[got[0]]++
			}
			must(t, from.AwaitBacklog(0))
		})
	}
}

func TestBadInput(t *testing.T) {
	for _, c := range []struct {
		name  string
		input []byte
		want  error
	}{
		{"a frame at the limit", []byte{2, 0, 0, 0, 'a', 'b'}, nil},
		{"one past it", []byte{3, 0, 0, 0, 'a', 'b', 'c'}, ErrTooLong},
		{"one that is cut short", []byte{2, 0, 0, 0}, io.ErrUnexpectedEOF},
		{"none", nil, io.EOF},
	} {
		near, far := sockets(t)
		_, err := near.Write(c.input)
		must(t, errors.Join(err, near.Close()))
		if _, err := plain(t, far).Receive(nil, 2); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

func TestCloseEndsEveryWait(t *testing.T) {
	near, far := sockets(t)
	defer far.Close()
	c := plain(t, near)
	must(t, c.Send(make([]byte, 32<<20)))
	go c.Close()
	_, err := c.Receive(nil, 1)
	for _, err := range []error{err, c.AwaitBacklog(0), c.Send(nil)} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestASmallFrameAllocatesNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere a goroutine writes")
	}
	near, far := sockets(t)
	from, to, buf := plain(t, near), plain(t, far), make([]byte, 100)
	if n := testing.AllocsPerRun(1000, func() {
		must(t, from.Send(buf))
		_, err := to.Receive(buf, len(buf))
		must(t, err)
	}); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}
