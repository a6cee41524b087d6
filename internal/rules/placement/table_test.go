package placement

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func policy(prefix string, regions ...string) Policy {
	return Policy{Prefix: []byte(prefix), Regions: regions}
}

func TestRangesAndPolicies(t *testing.T) {
	table, err := NewTable([]Policy{policy("west/", "west"), policy("east/{7}", "central"), policy("east/", "east")})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct{ start, end, home, boundary string }{
		"no policy at all":             {"a", "b", "", ""},
		"ends where a policy starts":   {"a", "east/", "", ""},
		"runs into a policy":           {"", "east/{1}", "east", ""},
		"has a moved merchant":         {"east/", "f", "east", "east/{7}"},
		"starts at the moved merchant": {"east/{7}", "f", "central", "east/{7~"},
		"runs out of its policy":       {"east/{8}", "west/", "east", ""},
		"runs into a second policy":    {"east/{8}", "", "east", "west/"},
		"after the last policy":        {"west0", "", "", ""},
	} {
		desc := &ranges.Descriptor{Span: keys.Span{Start: []byte(c.start), End: []byte(c.end)}}
		if home, boundary := strings.Join(table.Preferred(desc), ","), table.Boundary(desc.Span); home != c.home || string(boundary) != c.boundary {
			t.Errorf("%s: home %q and boundary %q, want %q and %q", name, home, boundary, c.home, c.boundary)
		}
	}
	if got := table.Preferred(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}); got != nil {
		t.Errorf("a system range prefers %v", got)
	}
	if none := (*Table)(nil); none.Preferred(&ranges.Descriptor{}) != nil || none.Boundary(keys.Span{}) != nil {
		t.Error("a nil table is not empty")
	}
}

func TestLongestPrefixWins(t *testing.T) {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		var policies []Policy
		for _, prefix := range rapid.SliceOfNDistinct(key, 0, 8, func(k []byte) string { return string(k) }).Draw(t, "prefixes") {
			policies = append(policies, Policy{Prefix: prefix, Regions: []string{rapid.SampledFrom(regionNames).Draw(t, "region")}})
		}
		table, err := NewTable(policies)
		if err != nil {
			t.Fatal(err)
		}
		k := key.Draw(t, "key")
		var want Policy
		for _, p := range policies {
			if bytes.HasPrefix(k, p.Prefix) && len(p.Prefix) >= len(want.Prefix) {
				want = p
			}
		}
		if got := table.Preferred(&ranges.Descriptor{Span: keys.GroupSpan(k)}); !slices.Equal(got, want.Regions) {
			t.Fatalf("got %v, want %v", got, want.Regions)
		}
	})
}

func TestBadPolicies(t *testing.T) {
	for want, policies := range map[string][]Policy{
		"inside key group": {policy("east/{7}/balance", "east")},
		"no region":        {policy("a")},
		"twice":            {policy("a", "east", "east")},
		"two policies":     {policy("a", "east"), policy("a", "west")},
		"without spaces":   {policy("a", "east,west")},
		"over the limit":   {policy(strings.Repeat("a", MaxPrefix+1), "east")},
	} {
		if _, err := NewTable(policies); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}
