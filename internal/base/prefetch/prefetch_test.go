package prefetch

import (
	"slices"
	"testing"
)

func TestHintsTakeAnySliceAndChangeNothing(t *testing.T) {
	Value[int](nil)
	Value(&struct{}{})
	for _, s := range [][]int{nil, {}, make([]int, 0, 1), {1}, {1, 2, 3}, make([]int, maxBytes, 2*maxBytes)} {
		before := slices.Clone(s)
		Slice(s)
		End(s)
		if !slices.Equal(s, before) {
			t.Errorf("%v became %v", before, s)
		}
	}
}

func TestAllFinishesEachDepthBeforeTheNext(t *testing.T) {
	calls := 0
	All([]int{0, 1, 2}, func(item int, depth Depth) {
		if item != calls%3 || depth != Depth(calls/3) {
			t.Errorf("call %d was for item %d at depth %d", calls, item, depth)
		}
		calls++
	})
	if want := 3 * int(depths); calls != want {
		t.Errorf("there were %d calls, want %d", calls, want)
	}
}
