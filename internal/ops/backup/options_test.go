package backup

import (
	"context"
	"slices"
	"testing"
)

func TestSpreadTakesEachRangeOnceAndEachRegionEarly(t *testing.T) {
	for _, total := range []int{1, 2, 3, 4, 6, 63, 1024, 120_000} {
		var order []int
		err := spread(t.Context(), 1, total, new(Progress), func(_ context.Context, _, i int) error {
			order = append(order, i)
			return nil
		})
		if err != nil || len(order) != total || len(slices.Compact(slices.Sorted(slices.Values(order)))) != total {
			t.Fatalf("%d ranges took %d turns, or one was repeated: %v", total, len(order), err)
		}
		thirds := map[int]bool{}
		for _, i := range order[:min(total, 6)] {
			thirds[3*i/total] = true
		}
		if len(thirds) < min(total, 3) {
			t.Errorf("of %d ranges, the first were %v", total, order[:6])
		}
	}
}
