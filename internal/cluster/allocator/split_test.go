package allocator

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func span(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }

func TestDivisible(t *testing.T) {
	const system = api.Space_SPACE_SYSTEM
	for name, c := range map[string]struct {
		desc ranges.Descriptor
		want bool
	}{
		"all keys":           {ranges.Descriptor{}, true},
		"a group and more":   {ranges.Descriptor{Span: span("m/{1}", "m/{2}")}, true},
		"exactly a group":    {ranges.Descriptor{Span: span("m/{1}", "m/{1~")}, false},
		"exactly a key":      {ranges.Descriptor{Span: span("k", "k\x00")}, false},
		"the liveness range": {ranges.Descriptor{Space: system, Span: span("", "placement/")}, false},
		"placement":          {ranges.Descriptor{Space: system, Span: span("placement/", "ranges/")}, false},
		"the directory":      {ranges.Descriptor{Space: system, Span: span("ranges/", "")}, true},
	} {
		if got := divisible(&c.desc); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestCuts(t *testing.T) {
	w := newWorld(0)
	policies := []placement.Policy{{Regions: []string{"east"}}}
	for _, prefix := range []string{"m/{1}", "m/{3}", "m/{5}"} {
		policies = append(policies, placement.Policy{Prefix: []byte(prefix), Regions: []string{"west"}})
	}
	w.place(policies...)
	policy := func(space api.Space, start, end string) []byte {
		return policyCut(w.view.Rules.Table, &ranges.Descriptor{Space: space, Span: span(start, end)})
	}
	long := strings.Repeat("x", directory.MaxBoundary)
	for name, c := range map[string]struct {
		got  []byte
		want string
	}{
		"the middle of six boundaries":     {policy(0, "", ""), "m/{3~"},
		"a merchant's end":                 {policy(0, "m/{1}", "m/{2}"), "m/{1~"},
		"a merchant alone":                 {policy(0, "m/{1}", "m/{1~"), ""},
		"policies are not for system keys": {policy(api.Space_SPACE_SYSTEM, "", ""), ""},
		"before a group":                   {groupCut(span("a", "z"), []byte("m/{1}/x")), "m/{1}"},
		"after it":                         {groupCut(span("m/{1}", "z"), []byte("m/{1}/x")), "m/{1~"},
		"and no more":                      {groupCut(span("m/{1}", "m/{1~"), []byte("m/{1}/x")), ""},
		"a key too long for the directory": {cutAt(span("a", ""), []byte(long+"y")), long},
		"and nothing shorter will do":      {cutAt(span(long, ""), []byte(long+"y")), ""},
	} {
		if string(c.got) != c.want {
			t.Errorf("%s: got %.40q, want %.40q", name, c.got, c.want)
		}
	}
}

func TestLoadCut(t *testing.T) {
	// sample has n requests, for groups numbered by group.
	sample := func(n int, group func(i int) int) (groups [][]byte) {
		for i := range n {
			groups = append(groups, fmt.Appendf(nil, "{%03d}", group(i)))
		}
		return groups
	}
	even := sample(100, func(i int) int { return i })
	busyAtEnd := func(others int) [][]byte { return sample(100, func(i int) int { return min(i, others) }) }
	for name, c := range map[string]struct {
		earlier, later [][]byte
		want           string
	}{
		"even":                       {even, even, "{050}"},
		"one group":                  {busyAtEnd(0), busyAtEnd(0), ""},
		"a group that has over 80%":  {busyAtEnd(19), busyAtEnd(19), ""},
		"a group that has 80%":       {busyAtEnd(20), busyAtEnd(20), "{020}"},
		"keys that only rise":        {even, sample(100, func(i int) int { return 100 + i }), ""},
		"the load has gone meantime": {even, even[:minSample-1], ""},
	} {
		if got := loadCut(keys.Span{}, c.earlier, c.later); string(got) != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestSamplerTakesOnlyItsRangesGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Sampler
		get := func(space api.Space, key string) {
			s.Observe(&api.Request{Space: space, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}})
		}
		get(0, "b{early}")
		taken := make(chan [][]byte)
		go func() { taken <- s.take(context.Background(), &ranges.Descriptor{Span: span("b", "c")}) }()
		synctest.Wait()
		get(0, "a{1}")
		get(0, "b{2}/balance")
		get(api.Space_SPACE_SYSTEM, "b{3}")
		s.Observe(&api.Request{})
		if got := fmt.Sprintf("%s", <-taken); got != "[b{2}]" {
			t.Errorf("got %s", got)
		}
	})
}

func TestASplitBySizeCutsBusyKeysOffFromThoseThatGrow(t *testing.T) {
	reads := func(count int, prefix string) (groups [][]byte) {
		for i := range count {
			groups = append(groups, append([]byte(prefix), byte('a'+i%26)))
		}
		return groups
	}
	for name, test := range map[string]struct {
		middle string
		reads  [][]byte
		want   string
	}{
		"IDs above the entries":    {"m~e/5", reads(100, "m~id/"), "m~i"},
		"reads below do not count": {"m~e/5", append(reads(200, "l"), reads(50, "m~id/")...), "m~i"},
		"too few reads above":      {"m~e/5", append(reads(200, "l"), reads(5, "m~id/")...), ""},
		"reads all over":           {"m~id/g", reads(100, "m~id/"), ""},
		"reads of the growing end": {"m~e/5", append(reads(50, "m~e/9"), reads(50, "m~id/")...), ""},
		"no reads":                 {"m~e/5", nil, ""},
	} {
		if got := busyCut(span("a", "z"), []byte(test.middle), test.reads); string(got) != test.want {
			t.Errorf("%s: the cut is at %q, want %q", name, got, test.want)
		}
	}
}
