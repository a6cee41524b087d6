package framed

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

// Turns has a server's TLS handshakes start one at a time. The zero value is ready.
//
// Each takes about a millisecond. If a crowd's were all runnable at once, every other goroutine would wait seconds for a
// core, and the callers would take that for silence and dial again. Here a waiting one costs nothing, even if its caller leaves.
type Turns struct {
	mu      sync.Mutex
	taken   bool
	waiting []net.Conn
}

// Server is the package's Server, in its turn.
func (t *Turns) Server(ctx context.Context, conn net.Conn, config *tls.Config) (*Conn, error) {
	if config != nil {
		choose := config.GetConfigForClient
		config = config.Clone()
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if err := t.await(hello.Conn); err != nil || choose == nil {
				return nil, err
			}
			return choose(hello)
		}
	}
	return Server(ctx, conn, config)
}

// await returns in conn's turn, unless it fails first. Its caller has sent a hello, and has nothing more to send.
func (t *Turns) await(conn net.Conn) error {
	t.mu.Lock()
	waits := t.taken
	if t.taken = true; waits {
		t.waiting = append(t.waiting, conn)
	}
	t.mu.Unlock()
	if waits {
		// A deadline ends this read when the turn has come.
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.leave(conn)
			return cmp.Or(err, errors.New("the caller spoke before its hello was answered"))
		}
	}
	runtime.Gosched() // All that is runnable goes first.
	t.leave(conn)
	return conn.SetReadDeadline(time.Time{})
}

// leave takes conn out of the queue, or passes the turn on if it has that.
func (t *Turns) leave(conn net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.waiting, conn); i >= 0 {
		t.remove(i)
		return
	}
	if t.taken = len(t.waiting) > 0; t.taken {
		// A client that has dialled several nodes is then served by one, and has left the others before its turn there.
		_ = t.remove(rand.IntN(len(t.waiting))).SetReadDeadline(time.Unix(1, 0)) // If it is closed, its read has failed too.
	}
}

func (t *Turns) remove(i int) net.Conn {
	conn, last := t.waiting[i], len(t.waiting)-1
	t.waiting[i] = t.waiting[last]
	t.waiting[last], t.waiting = nil, t.waiting[:last]
	return conn
}
