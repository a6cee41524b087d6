package transport

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// handshakeKey names the caller's handshake, and versionsKey the callee's answer.
	handshakeKey = "leasekeeper-link-bin"
	versionsKey  = "leasekeeper-versions-bin"
)

var errNotServing = status.Error(codes.Unavailable, "the node is not serving yet")

// handshake rides on every call that is made on a peer connection, and opens each
// connection for frames. The caller's versions precede it.
type handshake struct {
	// addr is the caller's advertised address.
	addr string
	// stage is the caller's. Its floor is the oldest version that the caller speaks.
	stage version.Stage
	// newest is the newest version that the caller speaks. Only decoding sets it.
	newest version.Cluster
	// The rest is zero when a node calls a stranger.
	cluster  string
	from, to ranges.NodeID
	caller   health.Party
	// dismissed means that the caller's cluster has told the node that it calls to leave.
	dismissed bool
}

func (h handshake) attach(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, handshakeKey, string(h.encode(speaking(h.stage))))
}

func (h handshake) encode(v versions) []byte {
	buf := v.encode()
	buf = wire.Append(buf, h.stage.Active)
	buf = wire.AppendBytes(wire.AppendBytes(buf, []byte(h.addr)), []byte(h.cluster))
	var dismissed uint8
	if h.dismissed {
		dismissed = 1
	}
	buf = h.caller.Encode(wire.Append(wire.Append(wire.Append(buf, h.from), h.to), dismissed))
	return buf
}

func readHandshake(ctx context.Context, ours versions) (handshake, error) {
	return decodeHandshake([]byte(strings.Join(metadata.ValueFromIncomingContext(ctx, handshakeKey), "")), ours)
}

func decodeHandshake(opening []byte, ours versions) (handshake, error) {
	r := wire.NewReader(opening)
	theirs := readVersions(&r)
	if err := ours.admit(theirs); err != nil {
		return handshake{}, err
	}
	h := handshake{newest: theirs.newest, stage: version.Stage{Floor: theirs.oldest}}
	// Release 0.4 leaves this out while its floor is that of an empty directory. It must then still be able to join.
	unversioned := theirs.oldest <= version.V2
	if !unversioned {
		wire.Read(&r, &h.stage.Active)
	}
	h.addr, h.cluster = string(r.Bytes()), string(r.Bytes())
	if unversioned && h.cluster != "" {
		return handshake{}, refusal("the caller is a member at version %d, and this node needs version %d", theirs.oldest, ours.oldest)
	}
	wire.Read(&r, &h.from)
	wire.Read(&r, &h.to)
	var dismissed uint8
	wire.Read(&r, &dismissed)
	h.dismissed = dismissed != 0
	// Release 0.4 may go on with what it knows of third nodes.
	if err := h.caller.Decode(&r); err != nil {
		return handshake{}, refusal("handshake: %v", err)
	}
	return h, nil
}

func refusal(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

// memberCheck decides whether to take a call that only cluster members may make.
type memberCheck func(handshake) error

func (member memberCheck) guard(ctx context.Context, method string, ours versions) error {
	if err := grpc.SetHeader(ctx, metadata.Pairs(versionsKey, string(ours.encode()))); err != nil {
		return err
	}
	h, err := readHandshake(ctx, ours)
	forStrangers := strings.HasPrefix(method, "/"+peerpb.Formation_ServiceDesc.ServiceName+"/") &&
		method != peerpb.Formation_Gossip_FullMethodName && method != peerpb.Formation_Epochs_FullMethodName
	if err != nil || forStrangers {
		return err
	}
	return member(h)
}

// checkMember refuses a caller unless each node is the one that the other has known.
// So nothing that an old directory or a copied cluster sends reaches the store.
func (t *Transport) checkMember(h handshake) error {
	addr := t.endpoint.opts.Advertise
	switch {
	case h.cluster != t.cfg.Cluster:
		return refusal("%s is in cluster %q, and the caller at %s in %q", addr, t.cfg.Cluster, h.addr, h.cluster)
	case h.to != t.cfg.Node:
		return refusal("%s is now node %d, not node %d", addr, t.cfg.Node, h.to)
	}
	self := t.cfg.Party(h.from)
	if self.Trusts(h.caller) && h.caller.Trusts(self) {
		return t.catchUp(h.stage)
	}
	if h.caller.ProvesOld(self) {
		t.cfg.ProvedOld(proof(h.from, h.to, h.caller))
	}
	if self.ProvesOld(h.caller) {
		return withDetail(refusal("%s", proof(h.to, h.from, self)), &peerpb.Outdated{})
	}
	return refusal(
		"node %d at %s and node %d at %s do not share one history: one of them is an old directory, or belongs to a copy of the cluster", h.to, addr, h.from, h.addr)
}

func withDetail(refused error, detail protoadapt.MessageV1) error {
	detailed, err := status.Convert(refused).WithDetails(detail)
	return cmp.Or(err, detailed.Err())
}

func proof(witness, old ranges.NodeID, p health.Party) string {
	return fmt.Sprintf("node %d saw write %d of node %d, which this directory does not have", witness, p.Saw.Position, old)
}

// Heed passes on what a peer's refusal proves of this node, and returns it.
func (t *Transport) Heed(refused error) error {
	s := status.Convert(refused)
	for _, detail := range s.Details() {
		if _, outdated := detail.(*peerpb.Outdated); outdated {
			t.cfg.ProvedOld(s.Message())
		}
	}
	return refused
}

// afresh makes each call on a connection of its own.
type afresh struct {
	grpc.ClientConnInterface
	endpoint *Endpoint
	addr     string
}

func (a afresh) Invoke(ctx context.Context, method string, req, reply any, opts ...grpc.CallOption) error {
	e := a.endpoint
	conn, err := rpc.DialPeer(a.addr, e.opts.DialNodes, e.dialer(callLane))
	if err != nil {
		return err
	}
	defer conn.Close()
	return introduced{conn: conn, handshake: e.asStranger()}.Invoke(ctx, method, req, reply, opts...)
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
