package transport

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Config is a cluster member's identity and address book.
type Config struct {
	Cluster string
	Node    ranges.NodeID
	// Resolve returns a node's address, or "" if it is not known.
	Resolve func(ranges.NodeID) string
	// Heard is told the address of each member that sends frames, about every
	// HeardEvery while it does. It must not block.
	Heard func(node ranges.NodeID, addr string)
	// Dismissed, if set, reports whether the cluster has told a node to leave. Calls to it
	// say so, since its address may since have gone to a node of another cluster.
	Dismissed func(ranges.NodeID) bool
	// Party returns this node's history, and what it has seen of the given node.
	Party func(ranges.NodeID) health.Party
	// ProvedOld is told of a peer's proof that this node has lost what it
	// acknowledged. It must not block.
	ProvedOld func(proof string)
	// Advance is told of a member that is at a later stage than Options.Version. It makes that
	// stage durable, and then raises the gate. The member's call waits for it.
	Advance func(version.Stage) error
	// SnapshotBytesPerSecond is the most that all outgoing snapshots may share. Zero sets no limit.
	SnapshotBytesPerSecond int
	// Delay returns what the node's queues have lately added to a request. Snapshots slow down as it grows.
	Delay func() time.Duration
	// Driver, if set, reads the frames of peers. It never reads their heartbeats, which no work may delay.
	Driver *driver.Driver
}

// Receiver is the store that frames and snapshots are for.
type Receiver interface {
	Deliver(from ranges.NodeID, frame []byte)
	// HangUp says that the last of a node's connections for heartbeats has ended. It must not block.
	HangUp(from ranges.NodeID)
	ReceiveSnapshot(r io.Reader, done func(error))
}

// Transport sends as one member of one cluster. It is safe for concurrent use.
type Transport struct {
	sending sync.WaitGroup // of snapshots

	cfg      Config
	endpoint *Endpoint
	ctx      context.Context
	cancel   context.CancelFunc

	snapshots *rpc.Pool
	// Incoming snapshots that are urgent have a pacer of their own, since the others may be dozens.
	outgoing, incoming, urgent *pacer

	// receivers has those of the latest servers, for the two lanes of frames.
	receivers [lanes]atomic.Pointer[frameReceiver]

	// mu guards senders. It is taken before any sender's own.
	mu      sync.Mutex
	senders map[destination]*frameSender
}

// New returns a transport, which dials a node when it first has something for it.
func New(e *Endpoint, cfg Config) *Transport {
	t := &Transport{
		cfg: cfg, endpoint: e,
		snapshots: rpc.NewPeerPool(e.opts.DialNodes, e.dialer(callLane), grpc.WithIdleTimeout(callsIdleAfter)),
		outgoing:  newPacer(cfg.SnapshotBytesPerSecond, cfg.Delay), incoming: newPacer(0, cfg.Delay), urgent: newPacer(0, cfg.Delay),
		senders: map[destination]*frameSender{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Close ends every outgoing connection for frames, and every snapshot.
func (t *Transport) Close() error {
	t.cancel()
	return t.snapshots.Close()
}

// Conn returns a connection for calls that only that node will take.
func (t *Transport) Conn(to ranges.NodeID) (grpc.ClientConnInterface, error) {
	return t.reach(to, t.endpoint.calls.Conn)
}

// ControlConn is Conn for the calls that operators' commands make. It carries no client's
// work, of which a slow link can have many seconds queued just when an operator must reach the node.
func (t *Transport) ControlConn(to ranges.NodeID) (grpc.ClientConnInterface, error) {
	return t.reach(to, t.endpoint.control.Conn)
}

func (t *Transport) address(of ranges.NodeID) (string, error) {
	addr := t.cfg.Resolve(of)
	if addr == "" {
		return "", fmt.Errorf("the address of node %d is not known", of)
	}
	return addr, nil
}

func (t *Transport) reach(to ranges.NodeID, connect func(addr string) (*grpc.ClientConn, error)) (introduced, error) {
	addr, err := t.address(to)
	if err != nil {
		return introduced{}, err
	}
	conn, err := connect(addr)
	return introduced{conn, t.handshake(to)}, err
}

func (t *Transport) handshake(to ranges.NodeID) handshake {
	return handshake{
		addr: t.endpoint.opts.Advertise, stage: t.endpoint.opts.Version.Stage(),
		cluster: t.cfg.Cluster, from: t.cfg.Node, to: to, caller: t.cfg.Party(to),
		dismissed: t.cfg.Dismissed != nil && t.cfg.Dismissed(to),
	}
}
