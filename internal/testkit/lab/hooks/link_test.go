package hooks

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const ms = time.Millisecond

func calm() *Hooks {
	h := &Hooks{}
	h.setLink(lab.Link{})
	return h
}

// setLink applies to both ends of a connection that h wraps twice.
func (h *Hooks) setLink(link lab.Link) {
	h.set(lab.Conditions{}, paths{cutTo: map[string]bool{"peer": link.Drop}, delayFrom: map[string]time.Duration{"peer": link.Delay}})
}

type arrival struct {
	at   time.Duration
	text string
}

// wire returns a wrapped connection, and a function that waits until all is quiet
// and says what has reached its far end.
func wire(t *testing.T, h *Hooks) (net.Conn, func() []arrival) {
	near, end := net.Pipe()
	far := h.WrapLink(end, "peer")
	t.Cleanup(func() { _ = far.Close() })
	arrivals := make(chan arrival, 100)
	go func() {
		began, buf := time.Now(), make([]byte, 2*window)
		for {
			n, err := far.Read(buf)
			if err != nil {
				arrivals <- arrival{time.Since(began), "EOF"}
				return
			} else if n > 0 {
				arrivals <- arrival{time.Since(began), string(buf[:min(n, 10)])}
			}
		}
	}()
	return h.WrapLink(near, "peer"), func() (got []arrival) {
		time.Sleep(time.Second)
		synctest.Wait()
		for len(arrivals) > 0 {
			got = append(got, <-arrivals)
		}
		return got
	}
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, got []arrival, want ...arrival) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestDelaysOverlapAndTheCloseComesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		conn, arrived := wire(t, h)
		send(t, conn, "plain")
		synctest.Wait()
		h.setLink(lab.Link{Delay: 15 * ms})
		for _, text := range []string{"a", "b"} {
			send(t, conn, text)
			time.Sleep(5 * ms)
		}
		if err := conn.Close(); err != nil {
			t.Fatal(err)
		}
		expect(t, arrived(), arrival{0, "plain"}, arrival{15 * ms, "a"}, arrival{20 * ms, "b"}, arrival{25 * ms, "EOF"})
	})
}

func TestBytesInFlightOutliveTheirSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		h.setLink(lab.Link{Delay: 15 * ms})
		sender, end := net.Pipe()
		receiver, began := h.WrapLink(end, "peer"), time.Now()
		defer receiver.Close()
		go func() {
			send(t, sender, "last words")
			_ = sender.Close()
			time.Sleep(ms)
			// The receiver cannot know yet that nobody is listening.
			send(t, receiver, "answer")
		}()
		if got, err := io.ReadAll(receiver); string(got) != "last words" || err != nil || time.Since(began) != 15*ms {
			t.Fatalf("got %q, %v after %v", got, err, time.Since(began))
		}
	})
}

func TestADelayPassesOneWindowAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		h.setLink(lab.Link{Delay: 15 * ms})
		sender, end := net.Pipe()
		receiver, began := h.WrapLink(end, "peer"), time.Now()
		defer receiver.Close()
		sent := bytes.Repeat([]byte("0123456"), 5*window/14)
		go func() {
			_, _ = sender.Write(sent)
			_ = sender.Close()
		}()
		if got, err := io.ReadAll(receiver); !bytes.Equal(got, sent) || err != nil || time.Since(began) != 45*ms {
			t.Fatalf("got %d bytes of %d, %v, after %v, and two and a half windows take three delays", len(got), len(sent), err, time.Since(began))
		}
	})
}

func TestAHealDoesNotReorder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		conn, arrived := wire(t, h)
		h.setLink(lab.Link{Delay: 200 * ms})
		send(t, conn, "a")
		synctest.Wait()
		h.setLink(lab.Link{})
		send(t, conn, "b")
		expect(t, arrived(), arrival{200 * ms, "ab"})
	})
}

func TestACutIsSilentAndLeavesNoHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		conn, arrived := wire(t, h)
		h.setLink(lab.Link{Delay: 15 * ms})
		send(t, conn, "a")
		h.setLink(lab.Link{Delay: 15 * ms, Drop: true})
		send(t, conn, "b")
		if err := conn.Close(); err != nil {
			t.Fatal(err)
		}
		expect(t, arrived(), arrival{15 * ms, "a"})
		h.setLink(lab.Link{Delay: 15 * ms})
		expect(t, arrived(), arrival{time.Second + 15*ms, "b"}, arrival{time.Second + 15*ms, "EOF"})
	})
}

func TestCloseFreesAllThatACutHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		conn, arrived := wire(t, h)
		h.setLink(lab.Link{Drop: true})
		send(t, conn, string(make([]byte, window)))
		ended := make(chan error, 2)
		go func() { _, err := conn.Write([]byte("x")); ended <- err }()
		go func() { _, err := conn.Read(make([]byte, 1)); ended <- err }()
		synctest.Wait()
		if len(ended) > 0 {
			t.Fatalf("a call on a full, quiet link ended with %v", <-ended)
		}
		if err := conn.Close(); err != nil {
			t.Fatal(err)
		}
		if a, b := <-ended, <-ended; a == nil || b == nil || !errors.Is(errors.Join(a, b), net.ErrClosed) {
			t.Fatalf("after Close the calls ended with %v and %v", a, b)
		}
		time.Sleep(linger)
		expect(t, arrived(), arrival{linger, "EOF"})
		// The far end's own close must wait out the cut too.
		h.setLink(lab.Link{})
	})
}

func TestLinksShareTheInboundRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := calm()
		h.set(lab.Conditions{InboundRate: 1e6}, paths{})
		began, read := time.Now(), make(chan int64)
		for range 2 {
			near, far := net.Pipe()
			go func() {
				_, _ = far.Write(make([]byte, 1e6))
				_ = far.Close()
			}()
			go func() {
				n, _ := io.Copy(io.Discard, h.WrapLink(near, "peer"))
				read <- n
			}()
		}
		if n, took := <-read+<-read, time.Since(began); n != 2e6 || took < 1980*ms || took > 2000*ms {
			t.Fatalf("read %d bytes in %v, want 2 MB in 2 s less one burst", n, took)
		}
	})
}
