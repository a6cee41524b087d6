package server_test

import (
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/driver/drivertest"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// These are the first bytes of a frame that opens a stream, and of one with a message.
const streamFrame, messageFrame = 2, 3

// framedClient is the client's end of a stream in plain frames, which its server lends to a driver.
type framedClient struct{ *framed.Conn }

func openFramed(t *testing.T, to *store) framedClient {
	d, listener := drivertest.Start(t, to.Admission()), must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near := must(framed.Client(t.Context(), must(net.Dial("tcp", listener.Addr().String())), nil, ""))
	far := must(framed.Server(t.Context(), must(listener.Accept()), nil))
	var serving sync.WaitGroup
	serving.Go(func() {
		defer far.Close()
		kvframes.Serve(t.Context(), far, server.New(server.Config{Store: to}), quota.NewInbox(), d)
	})
	t.Cleanup(func() {
		near.Close()
		serving.Wait()
	})
	must(0, near.SetReadDeadline(time.Now().Add(time.Minute)))
	must(0, near.Send([]byte{streamFrame, 0}))
	c := framedClient{near}
	c.receive()
	return c
}

func (c framedClient) send(requests ...*api.Request) {
	must(0, c.Send(append([]byte{messageFrame}, must((&api.Requests{Requests: requests}).MarshalVT())...)))
}

func (c framedClient) receive() *api.Responses {
	frame := new(api.Responses)
	return must(frame, frame.UnmarshalVT(must(c.Receive(nil, 64<<20))[1:]))
}

// collect waits for one response to each of the tags below count.
func (c framedClient) collect(t *testing.T, count int) {
	t.Helper()
	for seen := map[uint64]bool{}; len(seen) < count; {
		for _, resp := range c.receive().Responses {
			if seen[resp.Tag] || resp.Tag >= uint64(count) {
				t.Fatalf("nobody awaits the response with tag %d", resp.Tag)
			}
			seen[resp.Tag] = true
		}
	}
}

func getOf(tag, keyBytes int) *api.Request {
	get := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: make([]byte, keyBytes)}}}
	return &api.Request{Tag: uint64(tag), Batch: &api.Batch{ThenOps: []*api.Op{get}}}
}

func valueOf(size int) *api.Response {
	return &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Value: make([]byte, size)}}}}}}
}

func TestTheDriverServesAStreamAgainAfterFramesThatAreTooLongForIt(t *testing.T) {
	var driven atomic.Bool
	var answerBytes atomic.Int64
	c := openFramed(t, &store{submit: func(req *api.Request, done func(*api.Response)) {
		stack := make([]byte, 8<<10)
		driven.Store(strings.Contains(string(stack[:runtime.Stack(stack, false)]), "driver.(*Driver).drive("))
		if req.Caller == 0 {
			t.Error("a request does not say who sent it")
		}
		done(valueOf(int(answerBytes.Swap(0))))
	}})
	for _, size := range []struct{ request, answer int }{{1, 1}, {1 << 20, 1}, {1, 200 << 10}, {1, 8 << 20}} {
		answerBytes.Store(int64(size.answer))
		c.send(getOf(0, size.request))
		c.collect(t, 1)
		// On a busy machine the driver can refuse the stream for a while. The connection's deadline bounds this.
		for driven.Store(false); !driven.Load(); time.Sleep(time.Millisecond) {
			c.send(getOf(0, 1))
			c.collect(t, 1)
		}
	}
}

func TestALentStreamShowsThatTheNodeHasStalled(t *testing.T) {
	disk := make(chan struct{})
	to := &store{submit: func(req *api.Request, done func(*api.Response)) {
		if req.Tag == 1 {
			<-disk
		}
		succeed(req, done)
	}}
	c := openFramed(t, to)
	defer close(disk)
	c.send()
	c.receive()
	c.send(getOf(1, 1), getOf(0, 1))
	c.collect(t, 1)
	to.stalled.Store(true)
	for keepalives := 0; keepalives < 3; {
		if c.receive().Stalled {
			keepalives++
		}
	}
}

func TestALentStreamWhoseClientReadsLateLosesNoResponse(t *testing.T) {
	const frames, each = 500, 200
	var served atomic.Int64
	c := openFramed(t, &store{submit: func(_ *api.Request, done func(*api.Response)) {
		served.Add(1)
		done(valueOf(500))
	}})
	for frame := range frames {
		var requests []*api.Request
		for i := range each {
			requests = append(requests, getOf(frame*each+i, 1))
		}
		c.send(requests...)
	}
	for before := int64(-1); before != served.Load(); time.Sleep(100 * time.Millisecond) {
		before = served.Load()
	}
	if served.Load() == frames*each {
		t.Error("the node ran every request for a client that read nothing")
	}
	c.collect(t, frames*each)
}
