package state

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
)

func TestAWriteThatGoesThroughKeysInOrderSeesEachAsItIs(t *testing.T) {
	n := newNode(t)
	st, model := n.create(1, "", ""), map[string]int64{}
	rapid.Check(t, func(t *rapid.T) {
		var ops []*api.Op
		var want []int64
		// Few deletes leave runs of stored keys, and many leave gaps.
		deletes := rapid.SampledFrom([]int{1, 8}).Draw(t, "deletes in ten")
		for i := range 60 {
			key := fmt.Sprintf("g}%0100d", i) // It is too long for the row cache.
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action == 9:
			case action < deletes:
				ops, want = append(ops, &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(key)}}}), append(want, min(model[key], 1))
				delete(model, key)
			default:
				model[key]++
				ops, want = append(ops, add(key, 1)), append(want, model[key])
			}
		}
		for i, result := range n.write(st, request(nil, ops...)).Result.Results {
			if result.Number != want[i] {
				t.Fatalf("%v gave %d, want %d", ops[i], result.Number, want[i])
			}
		}
		if rapid.Bool().Draw(t, "flush") {
			must(n.t, n.db.Flush())
		}
	})
}
