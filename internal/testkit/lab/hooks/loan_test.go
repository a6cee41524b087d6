package hooks

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/driver/drivertest"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// lentWire returns both ends of a link. A driver reads the far one, and reports each frame with nil, and then the end.
func lentWire(t *testing.T, h *Hooks) (near, far *framed.Conn, arrived <-chan error) {
	d := drivertest.Start(t, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	open := func(raw net.Conn, err error) (conn *framed.Conn) {
		if err == nil {
			conn, err = framed.Server(t.Context(), h.WrapLink(framed.Direct(raw), "peer"), nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		return conn
	}
	near, far = open(net.Dial("tcp", listener.Addr().String())), open(listener.Accept())
	events := make(chan error, 100)
	go func() {
		events <- far.Each(d, 1<<20, func([]byte) bool {
			events <- nil
			return true
		})
	}()
	return near, far, events
}

func TestALentLinkIsAsLongAndAsSlowAsTheLabSays(t *testing.T) {
	h := calm()
	near, _, arrived := lentWire(t, h)
	takes := func(least time.Duration, size int) {
		t.Helper()
		began := time.Now()
		if err := errors.Join(near.Send(make([]byte, size)), <-arrived); err != nil || time.Since(began) < least {
			t.Fatalf("%d bytes took %v, want at least %v: %v", size, time.Since(began), least, err)
		}
	}
	takes(0, 1)
	h.set(lab.Conditions{InboundRate: 1e6}, paths{})
	takes(180*ms, 200_000)
	h.setLink(lab.Link{Delay: 50 * ms})
	takes(50*ms, 1)
	takes(50*ms, 1<<20) // The driver leaves a frame this long to the goroutine, whose pump then starts.
	takes(50*ms, 1)
	began := time.Now()
	err := near.Send([]byte("last words"))
	near.Close()
	if err := errors.Join(err, <-arrived); err != nil || !errors.Is(<-arrived, io.EOF) || time.Since(began) < 50*ms {
		t.Fatalf("the last frame and the end took %v: %v", time.Since(began), err)
	}
}

func TestALentLinkThatIsCutClosesAtOnce(t *testing.T) {
	h := calm()
	defer h.setLink(lab.Link{})
	near, far, arrived := lentWire(t, h)
	if err := errors.Join(near.Send(nil), <-arrived); err != nil {
		t.Fatal(err)
	}
	h.setLink(lab.Link{Drop: true})
	far.Close()
	select {
	case err := <-arrived:
		if err == nil {
			t.Error("a frame came that nobody sent")
		}
	case <-time.After(linger / 2):
		t.Error("its reader is still waiting")
	}
}
