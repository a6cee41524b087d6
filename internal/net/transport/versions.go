package transport

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// versions is the range of cluster versions that a node speaks. Two nodes talk only if
// their ranges overlap.
type versions struct{ newest, oldest version.Cluster }

// supported is what a node speaks until its floor is raised.
var supported = versions{newest: version.Latest, oldest: version.Oldest}

// speaking returns what a node speaks at the given stage.
func speaking(stage version.Stage) versions {
	return versions{newest: supported.newest, oldest: max(supported.oldest, stage.Floor)}
}

func (e *Endpoint) speaks() versions { return speaking(e.opts.Version.Stage()) }

// encode puts the newest first, where version 1 had its only number.
func (v versions) encode() []byte { return wire.Append(wire.Append(nil, v.newest), v.oldest) }

func readVersions(r *wire.Reader) (v versions) {
	wire.Read(r, &v.newest)
	wire.Read(r, &v.oldest)
	return v
}

// admit returns the refusal of a caller that has no version in common with v, or nil.
func (v versions) admit(theirs versions) error {
	if theirs.newest >= v.oldest && theirs.oldest <= v.newest {
		return nil
	}
	return refusal("this node speaks wire versions %d to %d, and the caller %d to %d: run matching versions",
		v.oldest, v.newest, min(theirs.oldest, theirs.newest), theirs.newest)
}

// shutsOut reports whether the node's floor has passed a peer's newest version. The floor
// can rise while a connection is open, so this is asked for each message.
func shutsOut(gate *version.Gate, newest version.Cluster) bool { return newest < gate.Stage().Floor }

// catchUp brings this node to the stage of a member that calls it, before anything that the
// member sends is used. So a node that missed an upgrade, because it was new or its directory was
// an old copy, never stores a new format while an earlier program could still read it or call it.
func (t *Transport) catchUp(theirs version.Stage) error {
	if ours := t.endpoint.opts.Version.Stage(); ours.Merge(theirs) == ours {
		return nil
	}
	if err := t.cfg.Advance(theirs); err != nil {
		return status.Errorf(codes.Unavailable, "node %d cannot record its cluster's upgrade: %v", t.cfg.Node, err)
	}
	return nil
}

// endOutdatedStreams ends a peer's stream at its first message after its program has been shut out.
func (e *Endpoint) endOutdatedStreams(srv any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	h, err := readHandshake(stream.Context(), e.speaks())
	if err != nil {
		return err
	}
	return next(srv, versionedStream{stream, e, versions{newest: h.newest, oldest: h.stage.Floor}})
}

type versionedStream struct {
	grpc.ServerStream
	endpoint *Endpoint
	caller   versions
}

func (s versionedStream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	return s.endpoint.speaks().admit(s.caller)
}

// CheckFinal returns an error unless the member at addr has shut out the versions that this program does not speak.
// This node's first call as a member would otherwise finalize that cluster's upgrade, whatever its other nodes run.
func (e *Endpoint) CheckFinal(ctx context.Context, addr string) error {
	conn, err := e.Stranger(addr)
	if err != nil {
		return err
	}
	var header metadata.MD
	if _, err := peerpb.NewFormationClient(conn).Hello(ctx, &peerpb.HelloRequest{}, grpc.Header(&header)); err != nil {
		return fmt.Errorf("through %s: %s", addr, status.Convert(err).Message())
	}
	r := wire.NewReader([]byte(strings.Join(header.Get(versionsKey), "")))
	if theirs := readVersions(&r); theirs.oldest < supported.oldest {
		return fmt.Errorf("the cluster of %s is at version %d, and release %s needs version %d: run 'leasekeeper upgrade finalize' of release %s first",
			addr, theirs.oldest, version.Release, supported.oldest, supported.oldest.Release())
	}
	return nil
}
