package batch

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestANegativeSumIsNotPaddedIntoAKey(t *testing.T) {
	for _, c := range []struct {
		name  string
		rules Rules
		sum   int64
		width uint32
		// key is empty if the batch is undone.
		key string
	}{
		{"zero", Current, 0, 3, "g}e000"},
		{"negative", Current, -1, 3, ""},
		{"negative, with no width", Current, -1, 0, "g}e-1"},
		{"negative, in a log of format 1", Format1, -1, 3, "g}e-001"},
	} {
		entry := put("g}e", "")
		entry.GetPut().KeySplices = []*api.Splice{{Offset: 3, Width: c.width}}
		view := &mapView{records: map[string]Record{}}
		resp := view.run(&Evaluator{Rules: c.rules}, then(add("g}n", c.sum), entry), keys.Span{}, 2)
		stored := keysIn(view.records, keys.Span{}, false)
		undone := resp.Error.GetCode() == api.Code_CODE_OUT_OF_BOUNDS && len(stored) == 0
		if c.key == "" && !undone || c.key != "" && !slices.Equal(stored, []string{c.key, "g}n"}) {
			t.Errorf("%s: got %v, and the keys %q", c.name, resp.Error, stored)
		}
	}
}
