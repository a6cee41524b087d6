package store

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestReportPage(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for i, key := range []string{"f", "d", "b"} {
		finished := false
		holder.Split(theRange, []byte(key), theRange+3-ranges.ID(i), func(err error) {
			c.must(err)
			finished = true
		})
		c.await("a split", func() bool { return finished })
	}
	all := func(*ranges.Descriptor) bool { return true }
	notB := func(desc *ranges.Descriptor) bool { return string(desc.Span.Start) != "b" }
	for name, tc := range map[string]struct {
		page Page
		want []string
	}{
		"up to the limit":          {Page{userSpace, nil, 2, all}, []string{"", "b"}},
		"from a range's start":     {Page{userSpace, []byte("d"), 9, all}, []string{"d", "f"}},
		"from inside a range":      {Page{userSpace, []byte("d0"), 9, all}, []string{"f"}},
		"only those kept count":    {Page{userSpace, nil, 2, notB}, []string{"", "d"}},
		"empty, and not stopped":   {Page{userSpace, []byte("z"), 9, all}, nil},
		"nothing of another space": {Page{systemSpace, nil, 9, all}, nil},
	} {
		var reports []Report
		holder.ReportPage(tc.page, func(page []Report) { reports = page })
		c.await(name, func() bool { return reports != nil })
		var starts []string
		for _, r := range reports {
			starts = append(starts, string(r.Desc.Span.Start))
		}
		if !slices.Equal(starts, tc.want) {
			t.Errorf("%s: got %q, want %q", name, starts, tc.want)
		}
	}
}
