package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// describer is a node that knows of one revoked key.
type describer struct {
	api.UnimplementedBackupServer
	cached  bool
	revoked string
	members map[uint32]string
}

func (d describer) Describe(context.Context, *api.DescribeRequest) (*api.DescribeResponse, error) {
	return &api.DescribeResponse{Cached: d.cached, Members: d.members, Revoked: []*api.RevokedKey{{Key: []byte(d.revoked)}}}, nil
}

func (d describer) serve(t *testing.T) (addr string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	api.RegisterBackupServer(server, d)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestABackupLooksBeyondANodeThatIsCutOff(t *testing.T) {
	for _, allCached := range []bool{false, true} {
		other, opts := describer{cached: allCached, revoked: "b", members: map[uint32]string{3: describer{cached: true, revoked: "a"}.serve(t)}}.serve(t), patient
		opts.Addrs = []string{describer{cached: true, revoked: "a", members: map[uint32]string{2: other}}.serve(t)}
		c := &coordinator{cluster: newCluster(opts), members: map[string]bool{}}
		defer c.conns.Close()
		if m, err := c.newManifest(t.Context()); err != nil || m.PlacementCached != allCached || len(m.Revoked) != 2 {
			t.Errorf("if the other node's answer is cached (%v), it got %+v: %v", allCached, m, err)
		}
	}
}

func TestOnlyAPartialBackupMayLackRevocations(t *testing.T) {
	for partial, want := range map[bool]error{false: ErrRevocationsUnknown, true: nil} {
		c := newCluster(Options{Addrs: []string{describer{cached: true}.serve(t)}, Timeout: time.Minute, Patience: time.Millisecond, Partial: partial})
		defer c.conns.Close()
		c.opts.Security = func() *tls.Config { return nil } // The connections stay plain.
		if _, err := c.describeForBackup(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAShorterListOfRevocationsDoesNotReplaceALongerOne(t *testing.T) {
	s := newSketch(t)
	for i, list := range [][]Revoked{{{Key: []byte("a")}, {Key: []byte("b")}}, {{Key: []byte("a")}}} {
		s.check(putDocument(t.Context(), s.events(), fmt.Sprintf(revokedFormat, i+1), list))
	}
	v, err := s.VerifyAt(t.Context(), time.Unix(80, 0), patient, new(Progress))
	s.check(err)
	defer v.Close()
	if len(v.Revoked) != 2 {
		t.Errorf("it revokes %v", v.Revoked)
	}
}
