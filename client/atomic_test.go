package client_test

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestABatchOfOneRangeDeleteIsAtomic(t *testing.T) {
	_, kv := start(t)
	const stored = batch.MaxDeleteKeys + 1000
	for first := 0; first < stored; first += 1000 {
		var puts []client.Op
		for i := range 1000 {
			puts = append(puts, client.Put(fmt.Sprintf("{g}%05d", first+i), nil))
		}
		must(kv.Do(t.Context(), client.Batch{Then: puts}))
	}
	deleting := func(prefix string) client.Batch {
		return client.Batch{Then: []client.Op{client.DeleteRange(client.Prefix(prefix))}}
	}
	for _, prefix := range []string{"{g}", "{"} {
		_, err := kv.Do(t.Context(), deleting(prefix))
		wantError(t, err, client.ErrInvalid)
		started := make(chan error, 1)
		kv.Start(t.Context(), deleting(prefix), func(_ client.Result, err error) { started <- err })
		wantError(t, <-started, client.ErrInvalid)
	}
	few := must(kv.Do(t.Context(), deleting("{g}0000")))
	want(t, "succeeded", few.Succeeded, true)
	want(t, "deleted at once", few.Ops[0].Number, 10)
	want(t, "deleted in steps", must(kv.DeleteRange(t.Context(), client.Prefix("{"))), stored-10)
}
