package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

func TestARebuiltPlacementRangeHasOnlyTheLatestPolicies(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	check(err)
	defer engine.Close()
	desc := &ranges.Descriptor{ID: 2, Space: api.Space_SPACE_SYSTEM, Generation: ranges.GenerationLeap}
	// Each is written over the copy that the one before has left, whose version has leapt.
	for _, cache := range []struct {
		prefix  string
		version uint64
	}{{"old/", 1}, {"new/", ranges.GenerationLeap + 2}, {"stale/", ranges.GenerationLeap + 1}} {
		table, err := placement.NewTable([]placement.Policy{{Prefix: []byte(cache.prefix), Regions: []string{"east"}}})
		check(err)
		b, err := rebuilding(&api.RebuiltRange{Range: desc.Proto(), Revision: 7}, &membership.View{Rules: placement.Rules{Version: cache.version, Table: table}}, 9)
		check(err)
		w := engine.NewWriter()
		b.Seed(w)
		check(w.Commit())
	}
	span := membership.Policies()
	scan := &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: span.Start, End: span.End}}}
	resp, err := engine.Read(&api.Request{Space: desc.Space, Batch: &api.Batch{ThenOps: []*api.Op{scan}}}, desc)
	check(err)
	if kvs := resp.GetResult().GetResults()[0].GetKvs(); len(kvs) != 1 || !strings.HasSuffix(string(kvs[0].Key), "new/") {
		t.Errorf("the policies are %v", kvs)
	}
}

func TestARunThatSeedsLastLeavesNoRecordOfALaterPlan(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	check(err)
	defer engine.Close()
	desc := &ranges.Descriptor{ID: 1, Space: api.Space_SPACE_SYSTEM}
	view := &membership.View{Version: 1, Nodes: []membership.Node{{ID: 1, Version: 1}}}
	for _, desc.Generation = range []uint64{ranges.GenerationLeap + 50, ranges.GenerationLeap} {
		b, err := rebuilding(&api.RebuiltRange{Range: desc.Proto(), Revision: 7}, view, 9)
		check(err)
		w := engine.NewWriter()
		b.Seed(w)
		check(w.Commit())
	}
	span := view.RecordsPast(0)
	scan := &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: span.Start, End: span.End}}}
	resp, err := engine.Read(&api.Request{Space: desc.Space, Batch: &api.Batch{ThenOps: []*api.Op{scan}}}, desc)
	check(err)
	if kvs := resp.GetResult().GetResults()[0].GetKvs(); len(kvs) != 1 || string(kvs[0].Key) != string(view.RecordsPast(ranges.GenerationLeap).Start) {
		t.Errorf("the records are %v", kvs)
	}
}

func TestEverySeededRecordHasASpare(t *testing.T) {
	desc := &ranges.Descriptor{ID: 2, Space: api.Space_SPACE_SYSTEM, Generation: ranges.GenerationLeap}
	view := &membership.View{Version: 1, Nodes: []membership.Node{{ID: 1, Version: 1}}}
	b, err := rebuilding(&api.RebuiltRange{Range: desc.Proto(), Revision: 7}, view, 9)
	var want, got []string
	seeding := view.Reseed(func(key, _ []byte) { want = append(want, string(key)) }, 9, ranges.GenerationLeap)
	for _, kv := range b.Spares.Keys {
		if kv.Version == 1 && kv.ModRevision == 7 {
			got = append(got, string(kv.Key))
		}
	}
	if slices.Sort(want); err != nil || seeding != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v and %v, want %q", got, err, seeding, want)
	}
}
