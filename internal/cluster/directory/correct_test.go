package directory_test

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
)

func TestRangesOnBothSidesOfAnOverlongBoundaryAreCorrected(t *testing.T) {
	c := newCluster(t)
	long := []byte("k05" + strings.Repeat("x", 2*directory.MaxBoundary))
	for _, span := range []keys.Span{{Start: []byte("k05"), End: long}, {Start: long, End: []byte("k06")}} {
		rebuilt := *c.truth[len(c.truth)-1]
		rebuilt.Span, rebuilt.Generation = span, 1<<20
		if err := directory.Correct(t.Context(), c.Do, &rebuilt); err != nil {
			t.Error(err)
		}
	}
}
