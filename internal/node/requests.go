package node

import (
	"context"
	"io"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/memory"
	"tallybrook.example/leasekeeper/internal/gateway/etcdkv"
	"tallybrook.example/leasekeeper/internal/gateway/feedserver"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/guard"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// requestMemory returns the budget for requests and responses.
func requestMemory() int64 {
	limit, _ := memory.Limit()
	return admission.Budget(limit)
}

// registerKV adds the APIs that read and write keys. A node that has no store yet has no memory to count.
func registerKV(s grpc.ServiceRegistrar, id datadir.Identity, kv api.KVServer, feeds *feedserver.Server, etcdWrites *etcdkv.Interrupter) *ledgerapi.Service {
	var controller *admission.Controller
	counting := func(server.Overloaded) grpc.ServiceRegistrar { return s }
	if serving, ok := kv.(*server.Server); ok {
		controller = serving.Admission()
		counting = func(overloaded server.Overloaded) grpc.ServiceRegistrar { return serving.Counting(s, overloaded) }
	}
	api.RegisterKVServer(counting(server.KVOverloaded), kv)
	etcdkv.Register(counting(etcdkv.Overloaded), kv, feeds.Watch, controller, etcdWrites, id.Cluster, id.Node)
	books := ledgerapi.New(id.Cluster, func(ctx context.Context, req *api.Request) (*api.Response, error) {
		return kv.Do(guard.ForLedger(ctx), req)
	}, feeds.Run)
	ledgerapi.Register(counting(ledgerapi.Overloaded), books)
	return books
}

// yielding is a snapshot that gives way to requests, unless its range needs it for a majority.
type yielding struct {
	*state.Snapshot
	controller *admission.Controller
}

func (y yielding) WriteTo(w io.Writer) (int64, error) {
	if !y.Urgent {
		w = y.controller.NewPacer().Writer(context.Background(), w)
	}
	return y.Snapshot.WriteTo(w)
}
