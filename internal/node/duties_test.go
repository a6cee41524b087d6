package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

func TestSetAsideDataIsDeletedOnlyWhenNoRangeCanNeedIt(t *testing.T) {
	for _, c := range []struct {
		name string
		left *api.RemainingResponse
		err  error
		kept int
	}{
		{"a range still names the node", &api.RemainingResponse{Replicas: 1}, nil, 1},
		{"some range has no holder to ask", &api.RemainingResponse{Unknown: true}, nil, 1},
		{"the cluster does not answer", nil, errors.New("down"), 1},
		{"every range has removed it", &api.RemainingResponse{}, nil, 0},
	} {
		fs := vfs.NewMem()
		dir, err := datadir.Open(datadir.Options{FS: fs, Path: "/d", Region: "east"})
		must(t, err)
		must(t, errors.Join(dir.Assign("c", 7), disk.WriteFile(fs, "/d/log/x", nil), disk.WriteFile(fs, "/d/state/x", nil), dir.Retire("heir")))
		p := &process{cfg: Config{FS: fs}, dir: dir, log: slog.New(slog.DiscardHandler)}
		err = p.deleteUnneeded(t.Context(), func(context.Context, *api.NodeRef) (*api.RemainingResponse, error) { return c.left, c.err })
		if stores, _ := dir.SetAside(); len(stores) != c.kept || !errors.Is(err, c.err) {
			t.Errorf("%s: got %v, and %v is left", c.name, err, stores)
		}
		must(t, dir.Close())
	}
}
