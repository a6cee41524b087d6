package security

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// peer is a connection that can only share lists.
type peer struct {
	grpc.ClientConnInterface
	*Local
}

func (p peer) Invoke(ctx context.Context, _ string, req, reply any, _ ...grpc.CallOption) error {
	resp, err := p.ShareRevoked(ctx, req.(*api.RevokedKeys))
	proto.Merge(reply.(proto.Message), resp)
	return err
}

// firstOfNine returns node 1 of nine, which reaches only the given peers. A tenth has been decommissioned.
func firstOfNine(do system.Do, informed, starting int) (*Service, []*Local) {
	var nodes []membership.Node
	for id := range ranges.NodeID(10) {
		nodes = append(nodes, membership.Node{ID: id + 1, Marks: membership.Marks{Decommissioning: id == 9}})
	}
	var peers []*Local
	for i := range informed + starting {
		peers = append(peers, NewLocal(nil, nil))
		peers[i].informed.Store(i < informed)
	}
	return New(Config{
		Node: 1, Local: NewLocal(nil, nil), Nodes: func() []membership.Node { return nodes }, Do: do,
		Conn: func(id ranges.NodeID) (grpc.ClientConnInterface, error) {
			if int(id-2) >= len(peers) {
				return nil, errors.New("cut off")
			}
			return peer{Local: peers[id-2]}, nil
		},
	}), peers
}

var leaked = list{{Key: slices.Repeat([]byte{7}, len(auth.KeyID{}))}}

func TestWithoutThePlacementRangeANodeCatchesUpOnlyFromMostNodes(t *testing.T) {
	down := func(context.Context, *api.Request) (*api.Response, error) { return nil, errors.New("no majority") }
	for _, test := range []struct {
		informed, starting, withFiles, rebooted int
		want                                    bool
	}{
		{0, 8, 0, 0, false}, {1, 1, 0, 0, false}, {4, 4, 0, 0, false}, {5, 0, 0, 0, true},
		{0, 8, 4, 0, false}, {0, 5, 5, 0, true}, {0, 5, 5, 1, false}, {0, 6, 6, 1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, peers := firstOfNine(down, test.informed, test.starting)
			peers[0].Revocations.Learn(leaked)
			for i, p := range peers[:test.withFiles] {
				p.DiskProved.Store(i >= test.rebooted)
				if err := p.Revocations.Load(leaked.encode()); err != nil {
					t.Fatal(err)
				}
			}
			if got := s.catchUp(t.Context()); got != test.want || got && len(s.Known()) != 1 {
				t.Errorf("with %+v, catching up gave %t and the list %v", test, got, s.Known())
			}
		})
	}
}

func TestARevocationIsConfirmedOnlyOnceMostNodesHaveIt(t *testing.T) {
	for saving, want := range map[int]bool{4: false, 5: true} {
		synctest.Test(t, func(t *testing.T) {
			s, peers := firstOfNine((&placementRange{values: map[string][]byte{}}).do, 8, 0)
			for _, p := range peers[:saving] {
				go func() {
					<-p.Revocations.Grown()
					_ = p.Revocations.Save(func([]byte) error { return nil })
				}()
			}
			if _, err := s.revoke(t.Context(), leaked); (err == nil) != want {
				t.Errorf("with %d nodes of nine able to save, revoking gave %v", saving, err)
			}
		})
	}
}
