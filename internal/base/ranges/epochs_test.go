package ranges

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestATableHasTheHighestEpochOfEachKeyInWhateverOrderItWasTold(t *testing.T) {
	points := [][]byte{nil, []byte("a"), []byte("b"), []byte("c"), []byte("d"), []byte("e")}
	spaces := []api.Space{api.Space_SPACE_USER, api.Space_SPACE_SYSTEM}
	anySpan := rapid.Custom(func(t *rapid.T) EpochSpan {
		span := keys.Span{Start: rapid.SampledFrom(points).Draw(t, "start"), End: rapid.SampledFrom(points).Draw(t, "end")}
		return EpochSpan{rapid.SampledFrom(spaces).Draw(t, "space"), span, RecoveryEpoch(rapid.IntRange(0, 3).Draw(t, "epoch"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		var table, reversed Epochs
		want := [2][]RecoveryEpoch{make([]RecoveryEpoch, len(points)), make([]RecoveryEpoch, len(points))}
		all := rapid.SliceOf(anySpan).Draw(t, "news")
		for _, news := range all {
			isNews, highest := false, RecoveryEpoch(0)
			for i, key := range points {
				if known := &want[news.Space][i]; news.Span.Contains(key) {
					isNews, highest, *known = isNews || news.Epoch > *known, max(highest, *known, news.Epoch), max(*known, news.Epoch)
				}
			}
			if got := table.Raise(news); got != isNews {
				t.Fatalf("raising %v reported %t", news, got)
			}
			if got := table.Highest(news.Space, news.Span).Epoch; got != highest && news.Span.Contains(news.Span.Start) {
				t.Fatalf("the highest epoch in %v is %d, not %d", news, highest, got)
			}
		}
		for _, space := range spaces {
			for i, key := range points {
				at, below := table.At(space, key, false), table.At(space, points[(i+1)%len(points)], true)
				if at.Epoch != want[space][i] || below.Epoch != want[space][i] {
					t.Fatalf("key %q is in epoch %d, and the table %v gives %v and %v", key, want[space][i], table.spans, at, below)
				}
			}
		}
		for _, news := range slices.Backward(all) {
			reversed.Raise(news)
		}
		if diff := cmp.Diff(table.All(), reversed.All(), cmpopts.EquateEmpty()); diff != "" {
			t.Fatal(diff)
		}
	})
}
