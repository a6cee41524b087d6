//go:build faults

package faults

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	timerate "golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const linkSegment = 8 << 10

// slowConn is one of the connections that share a link. The link loses nothing.
type slowConn struct {
	net.Conn
	up, down *timerate.Limiter
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), linkSegment)])
	_ = c.down.WaitN(suite, n) // It fails only once the suite has ended.
	return n, err
}

func (c slowConn) Write(p []byte) (done int, err error) {
	for segment := range slices.Chunk(p, linkSegment) {
		_ = c.up.WaitN(suite, len(segment))
		n, err := c.Conn.Write(segment)
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

func (c cluster) connectSlowly(t *testing.T, bytesPerSecond timerate.Limit) *client.Client {
	up, down := timerate.NewLimiter(bytesPerSecond, linkSegment), timerate.NewLimiter(bytesPerSecond, linkSegment)
	kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{Connect: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn, up, down}, err
	}}))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	return kv
}

// Each request needs two seconds of the client's link, and has fifteen.
func TestLargeValuesCrossASlowClientLink(t *testing.T) {
	t.Parallel()
	const key, link = "east/{00000043}/logo", batch.MaxValueBytes / 2
	c, value := newClusterOf(t, 5, 3), noise(batch.MaxValueBytes)
	check(t, c.connect(t).Put(c.ctx, key, value))

	got, getErr := c.connectSlowly(t, link).Get(t.Context(), key)
	if getErr == nil && !bytes.Equal(got.Value, value) {
		t.Error("the value has changed")
	}
	putErr := c.connectSlowly(t, link).Put(t.Context(), key, value)
	check(t, errors.Join(getErr, putErr))
}
