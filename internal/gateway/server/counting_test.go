package server_test

import (
	"context"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// holding keeps each request that has a tag until its caller leaves.
type holding struct {
	api.UnimplementedKVServer
	held chan struct{}
}

func (h holding) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	if req.Tag != 0 {
		h.held <- struct{}{}
		<-ctx.Done()
	}
	return &api.Response{}, nil
}

func TestCallsAreChargedBeforeTheyAreDecoded(t *testing.T) {
	const forLargeCalls = 8 << 20
	for name, test := range map[string]struct {
		batch *api.Batch
		fit   int
	}{
		"large values": {&api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Value: make([]byte, 1<<20)}}}}}, 8},
		"empty parts":  {&api.Batch{Conditions: slices.Repeat([]*api.Condition{{}}, 100_000)}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			listener, s, h := must(net.Listen("tcp", "127.0.0.1:0")), rpc.NewServer(nil, grpc.WaitForHandlers(true)), holding{held: make(chan struct{}, 1)}
			counted := server.New(server.Config{Store: &store{memory: 4 * forLargeCalls}})
			api.RegisterKVServer(counted.Counting(s, server.KVOverloaded), h)
			go func() { _ = s.Serve(listener) }()
			defer s.Stop()
			conn := must(rpc.Dial(listener.Addr().String(), nil))
			defer conn.Close()
			kv := api.NewKVClient(conn)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			for range test.fit {
				go func() { _, _ = kv.Do(ctx, &api.Request{Tag: 1, Batch: test.batch}) }()
				<-h.held
			}
			if resp := must(kv.Do(ctx, &api.Request{Batch: test.batch})); resp.Error.GetCode() != api.Code_CODE_OVERLOADED || counted.Admission().Refusals() != 1 {
				t.Errorf("one more got %v, and %d refusals were counted", resp, counted.Admission().Refusals())
			}
			if resp := must(kv.Do(ctx, &api.Request{})); resp.Error != nil {
				t.Errorf("a small call got %v", resp)
			}
			leave()
			for must(kv.Do(t.Context(), &api.Request{Batch: test.batch})).Error != nil {
				t.Log("the callers that left still hold their memory")
			}
		})
	}
}

func TestALargeInvalidRequestIsNotQueued(t *testing.T) {
	stream := open(t, serve(t, server.Config{Store: &store{submit: succeed}}), 0, api.Space_SPACE_USER)
	req := &api.Request{Batch: &api.Batch{Conditions: slices.Repeat([]*api.Condition{{}}, 100_000)}}
	must(0, stream.Send(&api.Requests{Requests: []*api.Request{req}}))
	if got := collect(stream, 1); got[api.Code_CODE_INVALID] != 1 {
		t.Errorf("got %v", got)
	}
}
