package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// reads collects the results of gets that are started without waiting.
type reads struct {
	sync.WaitGroup
	mu     sync.Mutex
	values [][]byte
}

func (r *reads) start(ctx context.Context, kv *client.Client, key string) {
	r.Add(1)
	kv.Start(ctx, client.Batch{Then: []client.Op{client.Get(key)}}, func(result client.Result, err error) {
		defer r.Done()
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil && len(result.Ops[0].Kvs) > 0 {
			r.values = append(r.values, result.Ops[0].Kvs[0].Value)
		}
	})
}

// heldConn stops writing while its lock is held, so that requests queue in the client.
type heldConn struct {
	net.Conn
	hold *sync.RWMutex
}

func (c heldConn) Write(p []byte) (int, error) {
	c.hold.RLock()
	defer c.hold.RUnlock()
	return c.Conn.Write(p)
}

func TestGetsThatQueueTogetherShareARequestAndNoMemory(t *testing.T) {
	c := newCluster()
	defer c.close()
	writer := c.dial()
	defer writer.Close()
	wantError(t, writer.Put(t.Context(), "k", []byte("v")), nil)

	for _, firstGivesUp := range []bool{false, true} {
		var hold sync.RWMutex
		kv := c.dialWith(client.Options{Connect: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return heldConn{conn, &hold}, err
		}})
		defer kv.Close()
		wantError(t, kv.Preload(t.Context(), client.Span{}), nil)
		c.nodes[1].requests()

		// The client has yet to connect to the holder, and sends nothing until it has.
		hold.Lock()
		var first, rest reads
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		first.start(ctx, kv, "k")
		for range 100 {
			rest.start(t.Context(), kv, "k")
			rest.start(t.Context(), kv, "missing")
		}
		if firstGivesUp {
			giveUp()
			first.Wait()
		}
		hold.Unlock()
		rest.Wait()

		want(t, "values", len(rest.values), 100)
		for _, value := range rest.values {
			want(t, "value", string(value), "v")
			value[0] = 'x'
		}
		if !firstGivesUp {
			want(t, "requests", len(c.nodes[1].requests()), 2)
		}
	}
}

func TestAGetNeverSharesARequestThatHasBeenSent(t *testing.T) {
	c := newCluster()
	defer c.close()
	kv := c.dial()
	defer kv.Close()
	wantError(t, kv.Put(t.Context(), "k", []byte("old")), nil)

	answers := make(chan func(), 16)
	c.nodes[1].set(false, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		serve(func(resp *api.Response) { answers <- func() { done(resp) } })
	})
	var early, late reads
	early.start(t.Context(), kv, "k")
	answerEarly := <-answers
	c.nodes[1].set(false, nil)
	wantError(t, kv.Put(t.Context(), "k", []byte("new")), nil)
	late.start(t.Context(), kv, "k")
	answerEarly()
	early.Wait()
	late.Wait()
	want(t, "the later read", string(late.values[0]), "new")
}
