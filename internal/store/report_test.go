package store

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func TestReportPage(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for i, key := range []string{"f", "d", "b"} {
		finished := false
		holder.Replicas.Split(theRange, []byte(key), theRange+3-ranges.ID(i), func(err error) {
			c.must(err)
			finished = true
		})
		c.await("a split", func() bool { return finished })
	}
	all := func(*ranges.Descriptor) bool { return true }
	notB := func(desc *ranges.Descriptor) bool { return string(desc.Span.Start) != "b" }
	for name, tc := range map[string]struct {
		page stats.Page
		want []string
	}{
		"up to the limit":          {stats.Page{Space: api.Space_SPACE_USER, From: nil, Limit: 2, Keep: all}, []string{"", "b"}},
		"from a range's start":     {stats.Page{Space: api.Space_SPACE_USER, From: []byte("d"), Limit: 9, Keep: all}, []string{"d", "f"}},
		"from inside a range":      {stats.Page{Space: api.Space_SPACE_USER, From: []byte("d0"), Limit: 9, Keep: all}, []string{"f"}},
		"only those kept count":    {stats.Page{Space: api.Space_SPACE_USER, From: nil, Limit: 2, Keep: notB}, []string{"", "d"}},
		"empty, and not stopped":   {stats.Page{Space: api.Space_SPACE_USER, From: []byte("z"), Limit: 9, Keep: all}, nil},
		"nothing of another space": {stats.Page{Space: api.Space_SPACE_SYSTEM, From: nil, Limit: 9, Keep: all}, nil},
	} {
		var reports []stats.Report
		holder.Replicas.ReportPage(tc.page, func(page []stats.Report) { reports = page })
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
