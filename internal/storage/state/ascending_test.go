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
		for i := range 60 {
			key := fmt.Sprintf("g}%02d", i)
			switch rapid.IntRange(0, 9).Draw(t, "action") {
			case 9:
			case 8:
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
