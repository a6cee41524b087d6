package replicas

import (
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const userSpace, systemSpace = api.Space_SPACE_USER, api.Space_SPACE_SYSTEM

func spanning(id ranges.ID, space api.Space, start, end string) *Replica {
	return &Replica{State: replica.State{Desc: &ranges.Descriptor{ID: id, Space: space, Span: keys.Span{Start: []byte(start), End: []byte(end)}}}}
}

// gappy has user ranges 1 [b, d), 2 [d, f) and 3 [m, end), and system range 4 [c, e).
func gappy() *Set {
	s := new(Set)
	for _, r := range []*Replica{spanning(3, userSpace, "m", ""), spanning(4, systemSpace, "c", "e"), spanning(1, userSpace, "b", "d"), spanning(2, userSpace, "d", "f")} {
		s.Index.add(r)
	}
	s.Index.publish()
	return s
}

func listed(s *Set, space api.Space) (ids []ranges.ID) {
	for desc := range s.Descriptors(space) {
		ids = append(ids, desc.ID)
	}
	return ids
}

func TestLookup(t *testing.T) {
	s := gappy()
	for _, c := range []struct {
		name       string
		space      api.Space
		key        string
		at, before ranges.ID
	}{
		{"below them all", userSpace, "a", 0, 0},
		{"the first start", userSpace, "b", 1, 0},
		{"inside", userSpace, "c", 1, 1},
		{"between neighbours", userSpace, "d", 2, 1},
		{"where a gap begins", userSpace, "f", 0, 2},
		{"in the gap", userSpace, "g", 0, 0},
		{"the ends of the key space", userSpace, "", 0, 3},
		{"not the other space's last range", systemSpace, "b", 0, 0},
		{"a system key", systemSpace, "d", 4, 4},
		{"the ends of the system space", systemSpace, "", 0, 0},
	} {
		for before, want := range map[bool]ranges.ID{false: c.at, true: c.before} {
			if desc, _ := s.Lookup(c.space, []byte(c.key), before); desc == nil && want != 0 || desc != nil && desc.ID != want {
				t.Errorf("%s, with before %t: got %+v, want range %d", c.name, before, desc, want)
			}
		}
	}
}

func TestOverlapping(t *testing.T) {
	for _, c := range []struct {
		name     string
		snapshot *Replica
		want     []ranges.ID
	}{
		{"fills a gap", spanning(9, userSpace, "f", "m"), nil},
		{"one key too far", spanning(9, userSpace, "f", "m\x00"), []ranges.ID{3}},
		{"a right half whose parent has not split here", spanning(9, userSpace, "c", "d"), []ranges.ID{1}},
		{"swallows several", spanning(9, userSpace, "", ""), []ranges.ID{1, 2, 3}},
		{"its own replica", spanning(1, userSpace, "b", "c"), []ranges.ID{1}},
		{"from before its own split", spanning(1, userSpace, "b", "f"), []ranges.ID{1, 2}},
		{"the same keys in the other space", spanning(9, systemSpace, "m", ""), nil},
	} {
		var got []ranges.ID
		for _, e := range gappy().Index.Current.overlapping(c.snapshot.State.Desc) {
			got = append(got, e.Desc.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}

func TestReadersSeeNoChangeUntilItIsPublished(t *testing.T) {
	s := gappy()
	before := s.Index.all()
	left := before[2].Replica
	left.State.Desc = spanning(3, userSpace, "m", "p").State.Desc
	s.Index.update(left)
	s.Index.add(spanning(5, userSpace, "p", ""))
	s.Index.remove(before[0].Replica)
	if desc, _ := s.Lookup(userSpace, []byte("x"), false); desc.ID != 3 || !slices.Equal(listed(s, userSpace), []ranges.ID{1, 2, 3}) {
		t.Errorf("readers already see %v", listed(s, userSpace))
	}
	s.Index.publish()
	if !slices.Equal(listed(s, userSpace), []ranges.ID{2, 3, 5}) || !slices.Equal(listed(s, systemSpace), []ranges.ID{4}) {
		t.Errorf("readers see %v and %v", listed(s, userSpace), listed(s, systemSpace))
	}
}

func TestSearchOrdersKeysThatShareAHead(t *testing.T) {
	long := strings.Repeat("k", 8*len(head{})-1)
	starts := []string{"", "\x00", "a", "a\x00", "a\x00\x00", "a\x01", long[1:], long, long + "\x00", long + "a", long + "b", "\xff"}
	var all Entries
	for _, space := range []api.Space{api.Space_SPACE_USER, api.Space_SPACE_SYSTEM} {
		for _, start := range starts {
			desc := &ranges.Descriptor{Space: space, Span: keys.Span{Start: []byte(start)}}
			all = append(all, Entry{Desc: desc, head: headOf(space, desc.Span.Start)})
		}
	}
	for want, e := range all {
		if got, exact := all.Search(e.Desc.Space, e.Desc.Span.Start); got != want || !exact {
			t.Errorf("%q is at %d: got %d, %t", e.Desc.Span.Start, want, got, exact)
		}
		without := slices.Delete(slices.Clone(all), want, want+1)
		if got, exact := without.Search(e.Desc.Space, e.Desc.Span.Start); got != want || exact {
			t.Errorf("%q belongs at %d: got %d, %t", e.Desc.Span.Start, want, got, exact)
		}
	}
}
