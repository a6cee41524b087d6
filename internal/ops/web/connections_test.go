package web

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// serveSlowly starts a server whose page takes the given time, and returns its address and the most connections that it has had.
func serveSlowly(t *testing.T, limit int, each time.Duration) (addr string, most *atomic.Int64) {
	s, listener, most := New(slog.New(slog.DiscardHandler)), must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Int64)
	open := newConnections(listener, limit)
	s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		open.mu.Lock()
		most.Store(max(most.Load(), int64(len(open.open))))
		open.mu.Unlock()
		time.Sleep(each)
		_, _ = io.WriteString(w, r.Proto)
	})
	s.serve(open, open)
	t.Cleanup(func() { _ = s.Close() })
	return listener.Addr().String(), most
}

// callAtOnce makes each call with the client that it is given. The calls are posts, which Go's client does not repeat.
func callAtOnce(t *testing.T, addr string, calls int, protocol string, client func() *http.Client) {
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			resp, err := client().Post("http://"+addr, "", nil)
			if err != nil {
				t.Error(err)
				return
			}
			defer resp.Body.Close()
			if got, err := io.ReadAll(resp.Body); string(got) != protocol {
				t.Errorf("got %q: %v", got, err)
			}
		})
	}
	all.Wait()
}

func ownConnection() *http.Client {
	return &http.Client{Transport: new(http.Transport), Timeout: time.Minute}
}

func TestCallersBeyondTheLimitWaitAndNoCallIsCut(t *testing.T) {
	t.Parallel()
	addr, most := serveSlowly(t, 8, settleTime+200*time.Millisecond)
	callAtOnce(t, addr, 16, "HTTP/1.1", ownConnection)
	if most.Load() != 8 {
		t.Errorf("%d connections were open at once", most.Load())
	}
}

func TestSilentCallersCannotLockAProbeOut(t *testing.T) {
	t.Parallel()
	addr, _ := serveSlowly(t, 8, 0)
	for range 12 {
		conn := must(net.Dial("tcp", addr))
		t.Cleanup(func() { _ = conn.Close() })
	}
	// The server would close them by itself after 10 s.
	callAtOnce(t, addr, 1, "HTTP/1.1", func() *http.Client { return &http.Client{Transport: new(http.Transport), Timeout: 8 * time.Second} })
}

func TestManyCallsShareAConnectionOfHTTP2(t *testing.T) {
	t.Parallel()
	addr, most := serveSlowly(t, 8, 50*time.Millisecond)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	shared := func() *http.Client { return &http.Client{Transport: transport} }
	callAtOnce(t, addr, 1, "HTTP/2.0", shared)
	if callAtOnce(t, addr, 500, "HTTP/2.0", shared); most.Load() != 1 {
		t.Errorf("the calls took %d connections", most.Load())
	}
}
