package batch_test

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// largeGroup has one key more than a batch may delete. Any scan finds them all.
type largeGroup struct{ batch.View }

const largeGroupKeys = batch.MaxDeleteKeys + 1

func (largeGroup) Scan(_ keys.Span, _ bool, visit func([]byte, batch.Record) bool) error {
	for i := range largeGroupKeys {
		if !visit(fmt.Appendf(nil, "g}%06d", i), batch.Record{CreateRevision: 1, ModRevision: 1, Version: 1}) {
			break
		}
	}
	return nil
}

func TestALoneDeleteStopsAndSaysWhere(t *testing.T) {
	all := []*api.Op{{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("g}0"), End: []byte("g~")}}}}
	run := func(b *api.Batch) (deleted int, resp *api.Response) {
		e, resp := new(batch.Evaluator), new(api.Response)
		if err := e.Run(b, largeGroup{}, keys.Span{}, 2, resp); err != nil {
			t.Fatal(err)
		}
		for range e.Writes() {
			deleted++
		}
		return deleted, resp
	}
	var bug error
	if deleted, resp := run(&api.Batch{ThenOps: all}); deleted != 0 && deleted != largeGroupKeys {
		if bug = fmt.Errorf("it deleted %d of %d keys", deleted, largeGroupKeys); len(resp.Result.Results[0].Resume) == 0 {
			t.Errorf("%v, and did not say so", bug)
		}
	}
	known.Limit(t, "lone-delete-stops-partway", bug)
	if deleted, resp := run(&api.Batch{ThenOps: all, ElseOps: all}); deleted != 0 || resp.Error.GetCode() != api.Code_CODE_INVALID {
		t.Errorf("in both branches it deleted %d keys, and got %v", deleted, resp.Error)
	}
}
