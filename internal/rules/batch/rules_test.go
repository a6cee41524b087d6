package batch

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestTwoNestedBatchesWithOneID(t *testing.T) {
	once := nest(&api.Batch{
		Conditions: []*api.Condition{{Key: []byte("m}id")}},
		ThenOps:    []*api.Op{add("m}balance", 100), put("m}id", "")},
	})
	for name, c := range map[string]struct {
		rules           Rules
		conditionsFirst bool
		want            string
	}{
		"the second sees the first":    {Current, false, "100"},
		"etcd decides both beforehand": {Current, true, "200"},
		"so does a log of format 1":    {Format1, false, "200"},
	} {
		view := &mapView{records: map[string]Record{}}
		view.run(&Evaluator{Rules: c.rules}, &api.Batch{ThenOps: []*api.Op{once, once}, ConditionsFirst: c.conditionsFirst}, keys.Span{}, 1)
		if got := string(view.records["m}balance"].Value); got != c.want {
			t.Errorf("%s: the balance is %s, want %s", name, got, c.want)
		}
	}
}

func integerIs(key string, is api.Comparison, n int64) *api.Batch {
	return &api.Batch{Conditions: []*api.Condition{{Key: []byte(key), Target: api.Target_TARGET_INTEGER, Comparison: is, Number: n}}}
}

func TestIntegerConditions(t *testing.T) {
	const equal, less, greater = api.Comparison_COMPARISON_EQUAL, api.Comparison_COMPARISON_LESS, api.Comparison_COMPARISON_GREATER
	view, e := &mapView{records: map[string]Record{}}, new(Evaluator)
	view.run(e, then(add("m}n", 900), add("m}debt", -20), put("m}text", "nine")), keys.Span{}, 1)
	for name, c := range map[string]struct {
		batch *api.Batch
		holds bool
		code  api.Code
	}{
		"900 > 1000":   {batch: integerIs("m}n", greater, 1000)},
		"900 > 900":    {batch: integerIs("m}n", greater, 900)},
		"900 > 899":    {batch: integerIs("m}n", greater, 899), holds: true},
		"-20 < -3":     {batch: integerIs("m}debt", less, -3), holds: true},
		"missing is 0": {batch: integerIs("m}none", equal, 0), holds: true},
		"text":         {batch: integerIs("m}text", less, 0), code: api.Code_CODE_NOT_INTEGER},
	} {
		resp := view.run(e, c.batch, keys.Span{}, 2)
		if resp.Result.GetSucceeded() != c.holds || resp.Error.GetCode() != c.code {
			t.Errorf("%s: got %v", name, resp)
		}
	}
}

func TestFormat1RefusesIntegerConditions(t *testing.T) {
	req := &api.Request{Batch: integerIs("k", api.Comparison_COMPARISON_EQUAL, 0)}
	if _, err := Format1.Check(req); err == nil {
		t.Error("format 1 accepted it")
	}
	if _, err := Check(req); err != nil {
		t.Error(err)
	}
}
