package transport

import (
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// Visit is a connection for a few unary calls to whoever is at an address. No pool keeps it,
// so a node that visits others at random does not end up connected to them all.
type Visit struct {
	transport *Transport
	conn      *grpc.ClientConn
}

// Visit connects with its first call. The caller closes it.
func (t *Transport) Visit(addr string) (Visit, error) {
	conn, err := rpc.DialPeer(addr, t.endpoint.opts.DialNodes, t.endpoint.dialer(callLane))
	return Visit{t, conn}, err
}

// AsStranger is for the Formation service's Hello.
func (v Visit) AsStranger() grpc.ClientConnInterface {
	return introduced{v.conn, v.transport.endpoint.asStranger()}
}

// To is for calls that only that node will take.
func (v Visit) To(node ranges.NodeID) grpc.ClientConnInterface {
	return introduced{v.conn, v.transport.handshake(node)}
}

// Close ends the visit.
func (v Visit) Close() error { return v.conn.Close() }
