package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

func TestSetAsideDataIsDeletedOnlyWhenNoRangeCanNeedIt(t *testing.T) {
	for _, c := range []struct {
		name string
		left *api.RemainingResponse
		err  error
		// unsaved is why writes that only the files have could not be saved.
		unsaved error
		kept    int
	}{
		{"a range still names the node", &api.RemainingResponse{Replicas: 1}, nil, nil, 1},
		{"some range has no holder to ask", &api.RemainingResponse{Unknown: true}, nil, nil, 1},
		{"the cluster does not answer", nil, errors.New("down"), nil, 1},
		{"every range has removed it", &api.RemainingResponse{}, nil, nil, 0},
		{"it has a write that a recovery went on without", &api.RemainingResponse{}, nil, errors.New("no room"), 1},
	} {
		fs := vfs.NewMem()
		dir, err := datadir.Open(datadir.Options{FS: fs, Path: "/d", Region: "east"})
		must(t, err)
		must(t, errors.Join(dir.Assign("c", 7), disk.WriteFile(fs, "/d/log/x", nil), disk.WriteFile(fs, "/d/state/x", nil), dir.Retire("heir")))
		p := &process{cfg: Config{FS: fs}, dir: dir, log: slog.New(slog.DiscardHandler)}
		err = p.deleteUnneeded(t.Context(), "the disk is nearly full", func(context.Context, *api.NodeRef) (*api.RemainingResponse, error) { return c.left, c.err },
			func(context.Context, datadir.Store) error { return c.unsaved })
		if stores, _ := dir.SetAside(); len(stores) != c.kept || !errors.Is(err, cmp.Or(c.err, c.unsaved)) {
			t.Errorf("%s: got %v, and %v is left", c.name, err, stores)
		}
		must(t, dir.Close())
	}
}

func TestACopyThatWasSetAsideIsSavedUnlessItsRangeMustHaveItsWrites(t *testing.T) {
	moved, naming := ranges.Descriptor{Generation: 5}, ranges.Descriptor{Replicas: []ranges.Replica{{ID: 1, Node: 7}}}
	var continued ranges.Descriptor
	continued.StartEpoch(1e15, &moved, 3, 20)
	at := &api.LogPosition{Term: 2, Index: 8}
	held := &api.RangeCopy{Range: naming.Proto(), Head: at, Last: at}
	for name, c := range map[string]struct {
		current ranges.Descriptor
		want    fate
	}{
		"its range has moved on":                {moved, unneeded},
		"its range may yet be recovered":        {naming, undecided},
		"a recovery went on from a later entry": {continued, unneeded},
		"a recovery started no epoch":           {ranges.Descriptor{Generation: ranges.GenerationLeap}, lacking},
	} {
		if got := fateOf(held, []*ranges.Descriptor{&c.current}, 7); got != c.want {
			t.Errorf("%s: the fate is %d, not %d", name, got, c.want)
		}
	}
}

func TestFilesThatWereSetAsideWhileDisksWereTrustedAreNotDeleted(t *testing.T) {
	m := &member{process: &process{cfg: Config{FS: vfs.NewMem()}}}
	must(t, errors.Join(disk.MakeDir(m.cfg.FS, "/log"), disk.WriteFile(m.cfg.FS, "/log/trust", []byte("open\n0"))))
	if m.preserve(t.Context(), datadir.Store{Log: "/log"}) == nil {
		t.Error("the node may delete them")
	}
}
