package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
)

func TestDialKeepsToItsContextsDeadlineAndNotToTheTimeoutOfRequests(t *testing.T) {
	c, _ := start(t)
	const timeout = 10 * time.Millisecond
	slowly := func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(5 * timeout)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	addrs, opts := []string{c.nodes[1].addr}, client.Options{Timeout: timeout, Connect: slowly}
	_, err := client.Dial(t.Context(), addrs, opts)
	wantError(t, err, client.ErrUnavailable)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	kv, err := client.Dial(ctx, addrs, opts)
	if err != nil {
		t.Fatal(err)
	}
	wantError(t, kv.Close(), nil)
}
