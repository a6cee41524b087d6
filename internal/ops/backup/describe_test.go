package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func (d describer) serve(t *testing.T) (addr string) { return serve(t, d) }

func serve(t *testing.T, d api.BackupServer) (addr string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	api.RegisterBackupServer(server, d)
	if security, ok := d.(api.SecurityServer); ok {
		api.RegisterSecurityServer(server, security)
	}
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
		m := new(Manifest)
		if err := c.addSettings(t.Context(), m); err != nil || m.PlacementCached != allCached || len(m.Revoked) != 2 {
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
	s.check(s.events().Put(t.Context(), fmt.Sprintf(revokedFormat, 0), []byte("damaged")))
	v, err := s.VerifyAt(t.Context(), time.Unix(80, 0), patient, new(Progress))
	s.check(err)
	defer v.Close()
	if len(v.Revoked) != 2 {
		t.Errorf("it revokes %v", v.Revoked)
	}
}

func TestADamagedLastListOfRevocationsCountsAsLost(t *testing.T) {
	s := newSketch(t)
	s.check(putDocument(t.Context(), s.events(), fmt.Sprintf(revokedFormat, 1), []Revoked{{Key: []byte("a")}}))
	s.check(s.events().Put(t.Context(), fmt.Sprintf(revokedFormat, 2), nil))
	v, err := s.VerifyAt(t.Context(), time.Unix(80, 0), patient, new(Progress))
	s.check(err)
	defer v.Close()
	if !v.LostRevocations || len(v.Revoked) != 1 {
		t.Errorf("it revokes %v, and says that some are lost: %t", v.Revoked, v.LostRevocations)
	}
}

func TestAListOfRevocationsThatIsLostIsSavedAgain(t *testing.T) {
	s, opts := newSketch(t), patient
	opts.Addrs = []string{describer{revoked: "a"}.serve(t)}
	saver := &revokedSaver{follower: s.follower()}
	saver.cluster = newCluster(opts)
	defer saver.cluster.conns.Close()
	s.check(saver.save(t.Context()))
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 30) }} {
		s.check(harm(s.events().Path(fmt.Sprintf(revokedFormat, 1))))
		s.check(saver.saveLast(t.Context()))
		v, err := s.VerifyAt(t.Context(), time.Unix(80, 0), patient, new(Progress))
		s.check(err)
		if s.check(v.Close()); len(v.Revoked) != 1 {
			t.Fatalf("it revokes %v", v.Revoked)
		}
	}
}

func TestTheLossOfTheLastListOfRevocationsShows(t *testing.T) {
	s, opts := newSketch(t), patient
	opts.Addrs = []string{describer{revoked: "a"}.serve(t)}
	f := s.follower()
	f.cluster = newCluster(opts)
	defer f.cluster.conns.Close()
	s.check((&revokedSaver{follower: f}).save(t.Context()))
	w := &logWriter{follower: f, last: *f.saved.Load()}
	w.last.Cursor = "unbroken"
	s.check(w.save(t.Context(), pending{mark: w.last.Mark}))
	for _, lost := range []bool{false, true} {
		v, err := s.VerifyAt(t.Context(), time.Unix(80, 0), patient, new(Progress))
		s.check(err)
		if s.check(v.Close()); v.LostRevocations != lost {
			t.Errorf("the list is lost: %t, and the backup says %t", lost, v.LostRevocations)
		}
		s.check(s.events().Remove(t.Context(), fmt.Sprintf(revokedFormat, 1)))
	}
}

// restoredAlready is a cluster that was restored from the backup "id", and has revoked the key "a".
type restoredAlready struct {
	api.UnimplementedBackupServer
	api.UnimplementedSecurityServer
	asked chan []*api.RevokedKey
}

func (restoredAlready) Describe(context.Context, *api.DescribeRequest) (*api.DescribeResponse, error) {
	return &api.DescribeResponse{RestoredFrom: "id", Revoked: []*api.RevokedKey{{Key: []byte("a")}}}, nil
}

func (c restoredAlready) Revoke(_ context.Context, req *api.RevokedKeys) (*api.RevokeResponse, error) {
	c.asked <- req.Keys
	return &api.RevokeResponse{}, nil
}

func TestARepeatedRestoreRevokesWhatTheClusterLacks(t *testing.T) {
	node, opts := restoredAlready{asked: make(chan []*api.RevokedKey, 1)}, patient
	opts.Addrs = []string{serve(t, node)}
	v := &Verified{Manifest: &Manifest{ID: "id", Revoked: []Revoked{{Key: []byte("a")}, {Key: []byte("b")}}}}
	if outcome, err := v.Restore(t.Context(), opts, new(Progress)); err != nil || outcome.Revoked != 1 {
		t.Fatalf("got %+v, %v", outcome, err)
	}
	if keys := <-node.asked; len(keys) != 1 || string(keys[0].Key) != "b" {
		t.Errorf("it revoked %v", keys)
	}
}

// lateRevoker is a cluster of one node, in which a key is revoked just before a backup's instant. It exports nothing.
type lateRevoker struct {
	api.UnimplementedBackupServer
	held atomic.Bool
}

func (n *lateRevoker) Describe(context.Context, *api.DescribeRequest) (*api.DescribeResponse, error) {
	if !n.held.Load() {
		return new(api.DescribeResponse), nil
	}
	return &api.DescribeResponse{Revoked: []*api.RevokedKey{{}}}, nil
}

func (*lateRevoker) Identify(context.Context, *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	return &api.IdentifyResponse{NodeId: 1, Process: 1}, nil
}

func (n *lateRevoker) Hold(context.Context, *api.HoldRequest) (*api.HoldResponse, error) {
	n.held.Store(true)
	return new(api.HoldResponse), nil
}

func (*lateRevoker) Resume(context.Context, *api.ResumeRequest) (*api.ResumeResponse, error) {
	return new(api.ResumeResponse), nil
}

func (*lateRevoker) ListPins(_ context.Context, req *api.ListPinsRequest) (*api.ListPinsResponse, error) {
	return &api.ListPinsResponse{Pins: []*api.PinnedRange{{RangeId: 1, Index: 1, HolderNodeId: 1, HolderProcess: 1}}[req.Skip:]}, nil
}

func (*lateRevoker) Export(*api.ExportRequest, api.Backup_ExportServer) error {
	return status.Error(codes.NotFound, "no")
}

func TestRevocationsAreReadAfterTheInstant(t *testing.T) {
	opts, m := patient, new(Manifest)
	opts.Addrs = []string{serve(t, new(lateRevoker))}
	c := &coordinator{cluster: newCluster(opts), progress: new(Progress), members: map[string]bool{opts.Addrs[0]: true}}
	defer c.conns.Close()
	if err := c.copyInstant(t.Context(), m, &fileSet{ctx: t.Context(), store: storeAt(t, t.TempDir())}); len(m.Revoked) != 1 {
		t.Errorf("it revokes %v: %v", m.Revoked, err)
	}
}
