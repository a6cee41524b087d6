package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/test/bufconn"
)

func TestPoolDropsOnlyWhatIsDownAndUnaskedFor(t *testing.T) {
	// A name would be looked up by the real resolver, which cannot serve a second bubble.
	const upAddr, wantedAddr, leftAddr, newAddr = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), NewServer(nil)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		pool := NewPool(nil, grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != upAddr {
				return nil, net.ErrClosed
			}
			return listener.DialContext(ctx)
		}))
		defer pool.Close()
		ask := func(addr string) *grpc.ClientConn {
			conn, err := pool.Conn(addr)
			if err != nil {
				t.Fatal(err)
			}
			conn.Connect()
			return conn
		}

		up, wanted, left := ask(upAddr), ask(wantedAddr), ask(leftAddr)
		time.Sleep(abandonedAfter)
		ask(wantedAddr)
		time.Sleep(time.Second)
		ask(newAddr)
		for conn, closed := range map[*grpc.ClientConn]bool{up: false, wanted: false, left: true} {
			if state := conn.GetState(); (state == connectivity.Shutdown) != closed {
				t.Errorf("%s is %v", conn.Target(), state)
			}
		}
		if ask(leftAddr) == left {
			t.Error("a node that returned got its closed connection")
		}
	})
}
