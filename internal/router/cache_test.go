package router

import (
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// Whatever the order of learning, a key's route is from the newest descriptor
// that was accepted for it, and one is refused only for a newer that overlaps.
func TestCacheAgainstAList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.Map(rapid.StringMatching("[a-f]?"), func(s string) []byte { return []byte(s) })
		history := []*ranges.Descriptor{{Generation: 1}}
		live := history[:1:1]
		for _, at := range rapid.SliceOf(key).Draw(t, "splits") {
			for i, d := range live {
				if left, right, err := d.Split(at, 0); err == nil {
					history = append(history, left, right)
					live = append(append(live[:i:i], left, right), live[i+1:]...)
					break
				}
			}
		}
		var c cache
		var accepted []*ranges.Descriptor
		for _, d := range rapid.SliceOf(rapid.SampledFrom(history)).Draw(t, "learned") {
			outdated := false
			for _, other := range accepted {
				outdated = outdated || (other.Generation > d.Generation && other.Span.Overlaps(d.Span))
			}
			if refused := c.learn(d) == nil; refused != outdated {
				t.Fatalf("%v at generation %d: refused is %v", d.Span, d.Generation, refused)
			}
			if !outdated {
				accepted = append(accepted, d)
			}
			shape := batch.Shape{Key: key.Draw(t, "key"), Before: rapid.Bool().Draw(t, "before")}
			var got, want uint64
			for _, other := range accepted {
				if shape.In(other.Span) {
					want = max(want, other.Generation)
				}
			}
			if found, _ := c.find(shape); found != nil {
				got = found.generation
			}
			if got != want {
				t.Fatalf("%+v: found generation %d, want %d", shape, got, want)
			}
		}
	})
}
