package transport

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/rpc"
)

// Config is a cluster member's identity and address book.
type Config struct {
	Cluster string
	Node    ranges.NodeID
	// Resolve returns a node's address, or "" if it is not known.
	Resolve func(ranges.NodeID) string
	// Heard is told the address of each member that calls. It must not block.
	Heard func(node ranges.NodeID, addr string)
	// SnapshotBytesPerSecond is shared by all outgoing snapshots.
	SnapshotBytesPerSecond int
}

// Receiver is the store that frames and snapshots are for.
type Receiver interface {
	Deliver(from ranges.NodeID, frame []byte)
	ReceiveSnapshot(r io.Reader, done func(error))
}

// Transport sends as one member of one cluster. It is safe for concurrent use.
type Transport struct {
	sending sync.WaitGroup // of snapshots

	cfg      Config
	endpoint *Endpoint
	ctx      context.Context
	cancel   context.CancelFunc

	snapshots    *rpc.Pool
	snapshotRate *rate.Limiter

	// mu guards senders, and the queue of each.
	mu      sync.Mutex
	senders map[ranges.NodeID]*frameSender
}

// New returns a transport, which dials a node when it first has something for it.
func New(e *Endpoint, cfg Config) *Transport {
	t := &Transport{
		cfg: cfg, endpoint: e,
		snapshots:    rpc.NewPool(e.opts.DialNodes, e.dialer(callLane)),
		snapshotRate: rate.NewLimiter(rate.Limit(cfg.SnapshotBytesPerSecond), chunkBytes),
		senders:      map[ranges.NodeID]*frameSender{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Close ends every outgoing frame stream and snapshot.
func (t *Transport) Close() error {
	t.cancel()
	return t.snapshots.Close()
}

// Conn returns a connection for calls that only that node will take.
func (t *Transport) Conn(to ranges.NodeID) (grpc.ClientConnInterface, error) {
	return t.reach(to, t.endpoint.calls.Conn)
}

func (t *Transport) reach(to ranges.NodeID, connect func(addr string) (*grpc.ClientConn, error)) (introduced, error) {
	addr := t.cfg.Resolve(to)
	if addr == "" {
		return introduced{}, fmt.Errorf("the address of node %d is not known", to)
	}
	conn, err := connect(addr)
	return introduced{conn, handshake{addr: t.endpoint.opts.Advertise, cluster: t.cfg.Cluster, from: t.cfg.Node, to: to}}, err
}
