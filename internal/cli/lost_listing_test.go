package cli

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// electing has two ranges with lost keys. The first has no holder for some listings, and its followers have yet to apply the mark.
type electing struct {
	api.UnimplementedAdminServer
	listings atomic.Int64
}

func (e *electing) Ranges(context.Context, *api.RangesRequest) (*api.RangesResponse, error) {
	first := &api.ReplicaView{Range: &api.Range{Id: 1, End: []byte("m")}}
	if e.listings.Add(-1) < 0 {
		first.Serving, first.Lost = true, []*api.LostSpan{{Start: []byte("a"), End: []byte("b")}}
	}
	second := &api.ReplicaView{Range: &api.Range{Id: 2, Start: []byte("m")}, Serving: true, Lost: []*api.LostSpan{{Start: []byte("x"), End: []byte("y")}}}
	return &api.RangesResponse{Ranges: []*api.ReplicaView{first, second}}, nil
}

func serveElecting(t *testing.T, listings int64) string {
	node := new(electing)
	node.listings.Store(listings)
	return serveNode(t, func(s *grpc.Server, _ string) { api.RegisterAdminServer(s, node) })
}

func TestLostKeysAreListedOnceTheirRangeHasAHolder(t *testing.T) {
	var out strings.Builder
	code := Run(t.Context(), []string{"lost", "list", "--addr", serveElecting(t, 2)}, nil, &out, &out)
	if got := strings.Join(strings.Fields(out.String()), " "); code != 0 || got != `RANGE LOST KEYS 1 ["a", "b") 2 ["x", "y")` {
		t.Errorf("it exited with %d:\n%s", code, &out)
	}
}

func TestKeysWithNoHolderAreNotCalledSound(t *testing.T) {
	c := &cluster{addrs: addrList{list: []string{serveElecting(t, 1)}}, timeout: time.Minute}
	err := c.withAdmin(t.Context(), func(node api.AdminClient) error {
		found, err := listLost(t.Context(), node, keys.Span{}, 0)
		if doubts := fmt.Sprint(found.doubts()); len(found.lost) != 1 || !strings.Contains(doubts, `the keys in ["", "m") have no holder`) {
			t.Errorf("it found %v, with the doubts %s", found.lost, doubts)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
