package batch

import (
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// An earlier version let a range split at a key of any length.
func TestAScanResumesPastABoundaryLongerThanAnyKey(t *testing.T) {
	for _, letter := range []string{"m", "\xff"} {
		boundary := []byte(strings.Repeat(letter, 5000))
		spans := []keys.Span{{End: boundary}, {Start: boundary}}
		view := &mapView{records: map[string]Record{}}
		for _, key := range []string{"a", string(boundary[:MaxKeyBytes]), string(boundary[:MaxKeyBytes-1]) + "n", "z"} {
			view.records[key] = Record{nil, 1, 1, 1, 0}
		}
		for _, reverse := range []bool{false, true} {
			var got []string
			op := scan("", "", reverse)
			for step := 0; ; step++ {
				shape, err := Check(&api.Request{Batch: then(op)})
				if err != nil || step == len(spans) {
					t.Fatalf("%q, reverse %v, step %d: %v", letter, reverse, step, err)
				}
				result := view.run(new(Evaluator), then(op), spans[slices.IndexFunc(spans, shape.In)], 2).Result.Results[0]
				for _, kv := range result.Kvs {
					got = append(got, string(kv.Key))
				}
				if len(result.Resume) == 0 {
					break
				}
				if reverse {
					op.GetScan().End = result.Resume
				} else {
					op.GetScan().Start = result.Resume
				}
			}
			if want := keysIn(view.records, keys.Span{}, reverse); !slices.Equal(got, want) {
				t.Errorf("%q, reverse %v: got %.3q, want %.3q", letter, reverse, got, want)
			}
		}
	}
}
