package transport

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/wire"
)

const (
	// wireVersion covers all that nodes send each other, frames included.
	wireVersion  = 1
	handshakeKey = "leasekeeper-link-bin"
)

var errNotServing = status.Error(codes.Unavailable, "the node is not serving yet")

// handshake rides on every call that is made on a peer connection.
type handshake struct {
	// addr is the caller's advertised address.
	addr string
	// The rest is zero when a node calls a stranger.
	cluster  string
	from, to ranges.NodeID
}

func (h handshake) attach(ctx context.Context) context.Context {
	buf := wire.Append(nil, wireVersion)
	buf = wire.AppendBytes(wire.AppendBytes(buf, []byte(h.addr)), []byte(h.cluster))
	buf = wire.Append(wire.Append(buf, h.from), h.to)
	return metadata.AppendToOutgoingContext(ctx, handshakeKey, string(buf))
}

func readHandshake(ctx context.Context) (handshake, error) {
	r := wire.NewReader([]byte(strings.Join(metadata.ValueFromIncomingContext(ctx, handshakeKey), "")))
	var version int
	wire.Read(&r, &version)
	if version != wireVersion {
		return handshake{}, refusal("this node speaks wire version %d, and the caller %d: run matching versions", wireVersion, version)
	}
	h := handshake{addr: string(r.Bytes()), cluster: string(r.Bytes())}
	wire.Read(&r, &h.from)
	wire.Read(&r, &h.to)
	if err := r.Err(); err != nil {
		return handshake{}, refusal("handshake: %v", err)
	}
	return h, nil
}

func refusal(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

// memberCheck decides whether to take a call that only cluster members may make.
type memberCheck func(handshake) error

func (member memberCheck) guard(ctx context.Context, method string) error {
	h, err := readHandshake(ctx)
	if err != nil || strings.HasPrefix(method, "/"+peerpb.Formation_ServiceDesc.ServiceName+"/") {
		return err
	}
	return member(h)
}

func (t *Transport) checkMember(h handshake) error {
	switch {
	case h.cluster != t.cfg.Cluster:
		return refusal("%s is in cluster %q, and the caller at %s in %q", t.endpoint.opts.Advertise, t.cfg.Cluster, h.addr, h.cluster)
	case h.to != t.cfg.Node:
		return refusal("%s is now node %d, not node %d", t.endpoint.opts.Advertise, t.cfg.Node, h.to)
	}
	t.cfg.Heard(h.from, h.addr)
	return nil
}

// introduced is a connection whose calls carry a handshake.
type introduced struct {
	conn *grpc.ClientConn
	handshake
}

func (c introduced) Invoke(ctx context.Context, method string, req, reply any, opts ...grpc.CallOption) error {
	return c.conn.Invoke(c.attach(ctx), method, req, reply, opts...)
}

func (c introduced) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.conn.NewStream(c.attach(ctx), desc, method, opts...)
}
