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
	// Only confines every copy of the keys to Regions. It also binds the longer prefixes that do not set it themselves.
	Only bool `json:",omitzero"`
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
	// runs cut the whole key space, in order. Neighbours differ in regions or confinement.
	runs []run
}

// run lasts until the next one starts. It has no regions if no policy applies.
type run struct {
	start   []byte
	regions []string
	only    Confinement
}

// NewTable checks the policies and keeps them.
func NewTable(policies []Policy) (*Table, error) {
	if len(policies) > MaxPolicies {
		return nil, fmt.Errorf("%w: %d policies are over the limit of %d", ErrInvalid, len(policies), MaxPolicies)
	}
	t := &Table{policies: slices.Clone(policies)}
	slices.SortFunc(t.policies, func(a, b Policy) int { return bytes.Compare(a.Prefix, b.Prefix) })
	byPrefix := make(map[string]Policy, len(policies))
	edges := [][]byte{nil}
	for _, p := range t.policies {
		if err := p.Validate(); err != nil {
			return nil, err
		}
		if byPrefix[string(p.Prefix)].Regions != nil {
			return nil, fmt.Errorf("%w: prefix %q has two policies", ErrInvalid, p.Prefix)
		}
		byPrefix[string(p.Prefix)] = p
		edges = append(edges, p.Prefix, keys.Prefix(p.Prefix).End)
	}
	slices.SortFunc(edges, bytes.Compare)
	for _, edge := range edges {
		next, err := runAt(edge, byPrefix)
		if err != nil {
			return nil, err
		}
		if len(t.runs) == 0 || !next.like(t.runs[len(t.runs)-1]) {
			t.runs = append(t.runs, next)
		}
	}
	return t, nil
}

// runAt finds the longest policy that matches key, and the longest that confines it.
func runAt(key []byte, byPrefix map[string]Policy) (run, error) {
	var longest Policy
	for n := len(key); n >= 0; n-- {
		p := byPrefix[string(key[:n])]
		if longest.Regions == nil {
			longest = p
		}
		if p.Only {
			return run{key, longest.Regions, p.Regions}, p.checkInner(longest)
		}
	}
	return run{start: key, regions: longest.Regions}, nil
}

func (r run) like(other run) bool {
	return slices.Equal(r.regions, other.regions) && slices.Equal(r.only, other.only)
}

// At returns the longest policy that matches key, which has no regions if none does.
func (t *Table) At(key []byte) (longest Policy) {
	for _, p := range t.Policies() {
		if bytes.HasPrefix(key, p.Prefix) {
			longest = p
		}
	}
	return longest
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
	if runs := t.governing(desc.Span); len(runs) > 0 {
		return runs[0].regions
	}
	return nil
}

// Boundary returns the first key at which span must split for each of its keys to
// get its own policy, or nil if there is none. The key begins a key group.
func (t *Table) Boundary(span keys.Span) []byte {
	all, governing := t.overlapping(span), t.governing(span)
	for _, r := range all {
		// Keys with no policy share a range with any but confined ones, so that no range is partly confined.
		if !slices.Equal(r.only, all[0].only) || r.regions != nil && !r.like(governing[0]) {
			return r.start
		}
	}
	return nil
}

// governing returns the runs that overlap span, from the first with a policy.
func (t *Table) governing(span keys.Span) []run {
	runs := t.overlapping(span)
	if len(runs) > 0 && runs[0].regions == nil {
		return runs[1:]
	}
	return runs
}

func (t *Table) overlapping(span keys.Span) []run {
	if t == nil {
		return nil
	}
	after := sort.Search(len(t.runs), func(i int) bool { return bytes.Compare(t.runs[i].start, span.Start) > 0 })
	inside := sort.Search(len(t.runs)-after, func(i int) bool { return !span.Contains(t.runs[after+i].start) })
	return t.runs[after-1 : after+inside]
}
