package etcdkv_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/etcdkv"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// listSized answers every call with a value of about a list's size.
type listSized struct{ api.UnimplementedKVServer }

func (listSized) Do(context.Context, *api.Request) (*api.Response, error) {
	found := []*api.KeyValue{{Value: make([]byte, 32<<10)}}
	return &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Kvs: found}}}}, nil
}

// lateWriter is the connection of a client that has become busy, and so is late with its window updates.
type lateWriter struct {
	net.Conn
	busy *atomic.Bool
	// late counts its writes since then.
	late *atomic.Int64
}

func (c lateWriter) Write(p []byte) (int, error) {
	if c.busy.Load() {
		c.late.Add(1)
		time.Sleep(5 * time.Millisecond)
	}
	return c.Conn.Write(p)
}

func TestABacklogIsNotHeldToGRPCsDefaultWindow(t *testing.T) {
	synctest.Test(t, drainBacklog)
}

// drainBacklog runs on a simulated clock, so the machine's speed does not affect the client's window.
func drainBacklog(t *testing.T) {
	const calls = 200
	listener := bufconn.Listen(16 << 20)
	node := rpc.NewServer(nil)
	etcdkv.Register(node, listSized{}, nil, admission.New(admission.Config{}), new(etcdkv.Interrupter), "cluster", 1)
	go func() { _ = node.Serve(listener) }()
	defer node.Stop()

	var busy atomic.Bool
	var late atomic.Int64
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := listener.DialContext(ctx)
		return lateWriter{conn, &busy, &late}, err
	}
	conn, err := grpc.NewClient("passthrough:///node", grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	send := func(atOnce int) {
		var group errgroup.Group
		group.SetLimit(atOnce)
		for range calls {
			group.Go(func() error {
				time.Sleep(time.Millisecond)
				_, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	send(1)
	busy.Store(true)
	send(calls)
	// The default window holds two replies, so it would have to be renewed 100 times.
	// A grown one takes three or four writes, depending on how the goroutines interleave.
	if writes := late.Load(); writes > 8 {
		t.Errorf("the client had to write %d times to get %d replies", writes, calls)
	}
}
