package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestThePacerIsToldWhatAReadHoldsBesidesItsResult(t *testing.T) {
	const values = 20
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	w := e.NewWriter()
	var conditions []*api.Condition
	for i := range values {
		key := fmt.Appendf(nil, "{g}/%02d", i)
		w.Put(api.Space_SPACE_USER, key, make([]byte, sliceBytes), 1)
		conditions = append(conditions, &api.Condition{Key: key, Target: api.Target_TARGET_VERSION, Number: 1})
	}
	if err := w.Commit(); err != nil {
		t.Fatal(err)
	}
	first := func(selection *api.Selection) *api.Batch {
		scan := &api.Scan{Start: []byte("{g}/"), End: []byte("{g}0"), MaxKeys: 1, Count: true, Selection: selection}
		return &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Scan{Scan: scan}}}}
	}
	// The last report comes before the last value is copied.
	for name, c := range map[string]struct {
		batch *api.Batch
		holds int
	}{
		"a count":       {first(nil), 0},
		"a filter":      {first(&api.Selection{MinModRevision: 1}), 1},
		"a sorted scan": {first(&api.Selection{SortBy: new(api.Target_TARGET_VALUE)}), values - 1},
		"conditions":    {&api.Batch{Conditions: conditions}, values - 1},
	} {
		pacer := new(stopAt)
		resp, err := e.ReadPaced(&api.Request{Batch: c.batch}, &ranges.Descriptor{ID: 1}, nil, 0, pacer)
		if err != nil || resp.Error != nil || pacer.last.Held/sliceBytes != c.holds {
			t.Errorf("%s held %d values, not %d, and returned %v, %v", name, pacer.last.Held/sliceBytes, c.holds, resp.GetError(), err)
		}
	}
}
