package web

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func TestCoverageAddsUpToOneOnlyWhenEveryRangeIsServed(t *testing.T) {
	bounds := []string{"", "a", "b", "c", "d", ""}
	const count, everyRange = 5, 1<<5 - 1
	for served := range everyRange + 1 {
		var nodes [2][]stats.Held
		for i := range count {
			if served&(1<<i) != 0 {
				desc := &ranges.Descriptor{Space: api.Space_SPACE_USER, Span: keys.Span{Start: []byte(bounds[i]), End: []byte(bounds[i+1])}}
				nodes[i%2] = append(nodes[i%2], stats.Held{Desc: desc})
			}
		}
		one, other := coverage(nodes[0]), coverage(nodes[1])
		if sum := one[api.Space_SPACE_USER] + other[api.Space_SPACE_USER]; (sum == 1) != (served == everyRange) {
			t.Errorf("with ranges %05b served, the sum is %d", served, sum)
		}
		if sum := one[api.Space_SPACE_SYSTEM]; sum != 0 {
			t.Errorf("user ranges gave the system class %d", sum)
		}
	}
}
