package kvframes

import (
	"context"
	"io"
	"net"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// releaseTaker passes on the release of each stream's caller.
type releaseTaker struct {
	api.UnimplementedKVServer
	named chan string
}

func (r releaseTaker) Stream(stream api.KV_StreamServer) error {
	r.named <- rpc.CallersRelease(stream.Context())
	return stream.Send(&api.Responses{})
}

func TestAStreamNamesItsClientsRelease(t *testing.T) {
	node := releaseTaker{named: make(chan string, 1)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		_, _ = io.ReadFull(raw, make([]byte, 1)) // The greeting. Any failure is the next read's too.
		if conn, err := framed.Server(context.Background(), raw, nil); err == nil {
			defer conn.Close()
			Serve(context.Background(), conn, node, quota.NewInbox(), new(driver.Driver))
		}
	}()
	dialer := NewDialer(nil, nil)
	defer dialer.Close()
	if _, err := dialer.Open(t.Context(), listener.Addr().String(), "c"); err != nil {
		t.Fatal(err)
	}
	if got := <-node.named; got != version.Release {
		t.Errorf("the caller named release %q", got)
	}
}
