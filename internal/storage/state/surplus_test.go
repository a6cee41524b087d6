package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const shops, documentBytes, rowsInAShop = 20, 256 << 10, 500

// openShops stores one large document and many small rows for each shop, all in the last level.
func openShops(t *testing.T, document func(int) string) (*node, *replica.State) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state"})
	st := n.create(1, "", "")
	for shop := range shops {
		ops := []*api.Op{put(documentOf(shop), document(documentBytes))}
		for row := range rowsInAShop {
			ops = append(ops, put(fmt.Sprintf("{%03d}/row/%03d", shop, row), noise(40)))
		}
		n.write(st, request(id(now, shop), ops...))
	}
	must(t, n.Compact(t.Context(), st.Desc))
	return n, st
}

func documentOf(shop int) string { return fmt.Sprintf("{%03d}/document", shop) }

func TestLargeValuesAmongSmallOnesGiveTheirSpaceBack(t *testing.T) {
	remove := func(key string) *api.Op { return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(key)}}} }
	shorten := func(key string) *api.Op { return put(key, "short") }
	for change, steps := range map[string][]func(string) *api.Op{
		"deleted": {remove}, "shortened": {shorten}, "deleted and written again": {remove, shorten},
	} {
		for name, free := range map[string]func(*node) error{
			"Tidy":    func(n *node) error { return n.Tidy(t.Context()) },
			"Reclaim": func(n *node) error { return n.Reclaim(t.Context()) },
		} {
			t.Run(change+"/"+name, func(t *testing.T) {
				n, st := openShops(t, noise)
				must(t, free(n))
				for i, step := range steps {
					for shop := range shops {
						n.write(st, request(id(now, (i+1)*shops+shop), step(documentOf(shop))))
					}
				}
				eventually(t, "the documents' space has come back", func() bool {
					must(t, free(n))
					left, err := n.Estimate(st.Desc)
					must(t, err)
					return left < shops*documentBytes/4
				})
				if len(n.value(st, "{007}/row/123")) != 40 {
					t.Error("a row has lost its value")
				}
			})
		}
	}
}

func TestAStoreWithNoGarbageHasNoSurplus(t *testing.T) {
	for name, document := range map[string]func(int) string{
		"random values":       noise,
		"compressible values": func(size int) string { return strings.Repeat("x", size) },
		"only small values":   func(int) string { return "x" },
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := openShops(t, document)
			eventually(t, "the tables have been weighed", func() bool {
				m := n.db.Metrics()
				return m.Table.InitialStatsCollectionComplete && m.Table.PendingStatsCollectionCount == 0
			})
			h, err := n.holdings()
			must(t, err)
			if surplus, err := h.surplus(prefixExtent(dataPrefix)); surplus > 0 || err != nil {
				t.Errorf("the surplus is %d bytes: %v", surplus, err)
			}
		})
	}
}
