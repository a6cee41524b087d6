package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/checker"
)

// sender makes one request. It returns nil if the request may have been sent and
// nothing came back.
type sender func(context.Context, checker.Group, checker.Request) *api.Response

// throughClient sends as an application would. By the client's contract, any error
// but ErrOutcomeUnknown means that nothing happened.
func throughClient(kv *client.Client) sender {
	return func(ctx context.Context, g checker.Group, req checker.Request) *api.Response {
		b := client.Batch{Then: clientOps(g, req.Then, req.Mark)}
		if test := req.If; test != nil {
			b.If, b.Else = []client.Condition{client.Version(g.Key(test.Key), client.Equal, test.Version)}, clientOps(g, req.Else, req.Mark)
		}
		result, err := kv.Do(ctx, b)
		if failure, ok := errors.AsType[*client.Error](err); ok {
			return &api.Response{Error: &api.Error{Code: failure.Code, Message: err.Error()}}
		} else if err != nil {
			return unsent(err.Error())
		}
		return &api.Response{
			Result:  &api.BatchResult{Succeeded: result.Succeeded, Results: result.Ops},
			RangeId: result.Range, LeaseSequence: result.LeaseSequence, NodeId: result.Node,
		}
	}
}

func clientOps(g checker.Group, steps []checker.Step, mark checker.Mark) (ops []client.Op) {
	for _, s := range steps {
		switch key := g.Key(s.Key); s.Verb {
		case checker.Get:
			ops = append(ops, client.Get(key))
		case checker.Scan:
			start, end := g.KeySpan()
			ops = append(ops, client.Scan(client.Span{Start: start, End: end}, client.ScanOptions{}))
		case checker.Put:
			ops = append(ops, client.Put(key, strconv.AppendInt(nil, s.N, 10)))
		case checker.Delete:
			ops = append(ops, client.Delete(key))
		case checker.Add:
			ops = append(ops, client.Add(key, s.N, client.AtLeast(0)))
		}
	}
	if mark != 0 {
		ops = append(ops, client.Add(g.MarkKey(mark), 1))
	}
	return ops
}

func unsent(why string) *api.Response {
	return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "not sent: " + why}}
}

// underWrongClocks is for a sender whose IDs have the true time, in a round in which the
// cluster's own may be far behind that. The store must then refuse them as being from the
// future, which like any refusal is checked never to happen.
func underWrongClocks(send sender) sender {
	return func(ctx context.Context, g checker.Group, req checker.Request) *api.Response {
		resp := send(ctx, g, req)
		if e := resp.GetError(); e.GetCode() == api.Code_CODE_INVALID && e.GetIdUnixMilli() != 0 {
			return unsent(e.GetMessage())
		}
		return resp
	}
}

// route is what a node that is asked directly may do with the request.
type route int

const (
	serveOrRefuse route = iota
	forwardOnce
	routeAndRetry
	routes
)

// toNode makes one attempt at one node, whether or not it should be serving.
func toNode(conn *grpc.ClientConn, cluster string, how route) sender {
	return func(ctx context.Context, g checker.Group, req checker.Request) *api.Response {
		// Or a dead node would turn every write into one of unknown outcome.
		if state := conn.GetState(); state != connectivity.Ready {
			conn.Connect()
			return unsent(state.String())
		}
		ctx = rpc.ForCluster(ctx, cluster)
		wire := &api.Request{Batch: req.Batch(g), Forward: how == forwardOnce}
		if req.Writes() {
			// A lab's time is this machine's, unless most of its clocks are wrong.
			wire.Id = &api.RequestID{UnixMilli: time.Now().UnixMilli(), Nonce: make([]byte, 16)}
			rand.Read(wire.Id.Nonce)
		}
		if how == routeAndRetry {
			resp, _ := api.NewKVClient(conn).Do(ctx, wire) // A broken call leaves the outcome unknown.
			return resp
		}
		stream, err := api.NewKVClient(conn).Stream(ctx)
		if err != nil {
			return unsent(err.Error())
		}
		var frame *api.Responses
		for err = stream.Send(&api.Requests{Requests: []*api.Request{wire}}); err == nil; {
			if frame, err = stream.Recv(); len(frame.GetResponses()) > 0 {
				return frame.Responses[0]
			}
		}
		return nil
	}
}
