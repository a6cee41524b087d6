package batch

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func selecting(s *api.Selection) *api.Op {
	op := scan("{g}", "{g~", false)
	op.GetScan().Selection = s
	return op
}

func TestASelectionSeesTheWritesBeforeIt(t *testing.T) {
	for rules, want := range map[Rules]string{Current: "ca", Format1: "abc"} {
		v, e := &mapView{records: map[string]Record{}}, &Evaluator{Rules: rules}
		v.run(e, then(put("{g}a", "1"), put("{g}b", "2")), keys.Span{}, 1)
		newest := selecting(&api.Selection{MinModRevision: 2, SortBy: new(api.Target_TARGET_VALUE), Descending: true})
		resp := v.run(e, then(put("{g}a", "3"), put("{g}c", "4"), newest), keys.Span{}, 2)
		got := ""
		for _, kv := range resp.Result.Results[2].Kvs {
			got += string(kv.Key[len("{g}"):])
		}
		if got != want {
			t.Errorf("under rules %d, got %q, want %q", rules, got, want)
		}
	}
}

func TestASelectionNeedsAKnownOrder(t *testing.T) {
	for target, valid := range map[api.Target]bool{-1: false, api.Target_TARGET_MOD_REVISION: true, api.Target_TARGET_INTEGER: false} {
		if _, err := Check(&api.Request{Batch: then(selecting(&api.Selection{SortBy: &target}))}); (err == nil) != valid {
			t.Errorf("target %d: got %v", target, err)
		}
	}
}
