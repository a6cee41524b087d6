// Package placement says where leases and replicas belong. A Table maps keys to
// preferred regions, and a Topology picks the nodes for a range's replicas. Both
// are immutable, and the same inputs give the same answer on every node.
package placement

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// MaxPolicies bounds what every node keeps, and reads again on each change.
	MaxPolicies = 10_000
	// MaxPrefix is the longest prefix of a policy, in bytes.
	MaxPrefix = 1024

	maxRegionName = 63
)

// ErrInvalid marks a policy, region or set of nodes that cannot be used.
var ErrInvalid = errors.New("invalid placement")

// Policy gives the keys that start with Prefix an ordered list of preferred
// regions. The first is their home. An empty prefix matches every key.
type Policy struct {
	Prefix  []byte
	Regions []string
}

// Validate checks p on its own.
func (p Policy) Validate() error {
	switch group := keys.ThroughBrace(p.Prefix); {
	case len(p.Prefix) > MaxPrefix:
		return fmt.Errorf("%w: a prefix of %d bytes is over the limit of %d", ErrInvalid, len(p.Prefix), MaxPrefix)
	case len(group) != len(p.Prefix):
		return fmt.Errorf("%w: prefix %q is inside key group %q, which stays in one range: place the whole group", ErrInvalid, p.Prefix, group)
	case len(p.Regions) == 0:
		return fmt.Errorf("%w: prefix %q names no region", ErrInvalid, p.Prefix)
	}
	for i, region := range p.Regions {
		if err := CheckRegion(region); err != nil {
			return err
		}
		if slices.Contains(p.Regions[:i], region) {
			return fmt.Errorf("%w: prefix %q names region %q twice", ErrInvalid, p.Prefix, region)
		}
	}
	return nil
}

// Within rejects a policy that names a region outside known, most likely a typo.
func (p Policy) Within(known []string) error {
	for _, region := range p.Regions {
		if !slices.Contains(known, region) {
			return fmt.Errorf("%w: prefix %q prefers region %q, which has no node: the regions are %s",
				ErrInvalid, p.Prefix, region, strings.Join(known, ", "))
		}
	}
	return nil
}

// CheckRegion rejects a name that could not be written in a list of regions.
func CheckRegion(name string) error {
	bad := func(r rune) bool { return r == ',' || r == '"' || unicode.IsSpace(r) || !unicode.IsPrint(r) }
	if name == "" || len(name) > maxRegionName || !utf8.ValidString(name) || strings.ContainsFunc(name, bad) {
		return fmt.Errorf("%w: region %q must be 1 to %d bytes of text without spaces, commas or quotes", ErrInvalid, name, maxRegionName)
	}
	return nil
}

// Table is a set of policies, of which the longest matching prefix wins. A nil
// Table is empty. Callers must not change the slices that it returns.
type Table struct {
	policies []Policy // by prefix
	// zones cut the whole key space, in order. Neighbours differ in regions.
	zones []zone
}

// zone lasts until the next one starts. It has no regions if no policy applies.
type zone struct {
	start   []byte
	regions []string
}

// NewTable checks the policies and keeps them.
func NewTable(policies []Policy) (*Table, error) {
	if len(policies) > MaxPolicies {
		return nil, fmt.Errorf("%w: %d policies are over the limit of %d", ErrInvalid, len(policies), MaxPolicies)
	}
	t := &Table{policies: slices.Clone(policies)}
	slices.SortFunc(t.policies, func(a, b Policy) int { return bytes.Compare(a.Prefix, b.Prefix) })
	byPrefix := make(map[string][]string, len(policies))
	edges := [][]byte{nil}
	for _, p := range t.policies {
		if err := p.Validate(); err != nil {
			return nil, err
		}
		if byPrefix[string(p.Prefix)] != nil {
			return nil, fmt.Errorf("%w: prefix %q has two policies", ErrInvalid, p.Prefix)
		}
		byPrefix[string(p.Prefix)] = p.Regions
		edges = append(edges, p.Prefix, keys.Prefix(p.Prefix).End)
	}
	slices.SortFunc(edges, bytes.Compare)
	for _, edge := range edges {
		var regions []string
		for n := len(edge); n >= 0 && regions == nil; n-- {
			regions = byPrefix[string(edge[:n])]
		}
		if len(t.zones) == 0 || !slices.Equal(regions, t.zones[len(t.zones)-1].regions) {
			t.zones = append(t.zones, zone{edge, regions})
		}
	}
	return t, nil
}

// Policies returns the policies in order of prefix.
func (t *Table) Policies() []Policy {
	if t == nil {
		return nil
	}
	return t.policies
}

// Preferred returns the ordered regions for the range's start key, or nil for
// none or for a system range. Keys without a policy may live anywhere, so a range
// that starts with such keys follows the first policy that begins inside it.
func (t *Table) Preferred(desc *ranges.Descriptor) []string {
	if desc.System() {
		return nil
	}
	if zones := t.governing(desc.Span); len(zones) > 0 {
		return zones[0].regions
	}
	return nil
}

// Boundary returns the first key at which span must split for each of its keys to
// get its own policy, or nil if there is none. The key begins a key group.
func (t *Table) Boundary(span keys.Span) []byte {
	zones := t.governing(span)
	for _, z := range zones {
		if z.regions != nil && !slices.Equal(z.regions, zones[0].regions) {
			return z.start
		}
	}
	return nil
}

// governing returns the zones that overlap span, from the first with a policy.
func (t *Table) governing(span keys.Span) []zone {
	if t == nil {
		return nil
	}
	after := sort.Search(len(t.zones), func(i int) bool { return bytes.Compare(t.zones[i].start, span.Start) > 0 })
	inside := sort.Search(len(t.zones)-after, func(i int) bool { return !span.Contains(t.zones[after+i].start) })
	zones := t.zones[after-1 : after+inside]
	if zones[0].regions == nil {
		return zones[1:]
	}
	return zones
}
