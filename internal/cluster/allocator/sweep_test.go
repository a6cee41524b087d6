package allocator

import (
	"context"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// shown is a store that notes the proofs that it is given.
type shown struct {
	Store
	ids []ranges.ID
}

func (s *shown) Forget(proofs ...*ranges.Descriptor) {
	for _, proof := range proofs {
		s.ids = append(s.ids, proof.ID)
	}
}

// locateByTwos is a directory in which user ranges 1 to 5 start at "", b, c, d and e.
func locateByTwos(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	bounds, resp := []string{"", "b", "c", "d", "e", ""}, new(api.LocateResponse)
	if req.Space == api.Space_SPACE_SYSTEM {
		bounds = []string{"", ""}
	}
	for i := range len(bounds) - 1 {
		if end := bounds[i+1]; len(resp.Ranges) < 2 && (end == "" || string(req.Key) < end) {
			id := uint64(i+1) + 100*uint64(req.Space)
			resp.Ranges = append(resp.Ranges, &api.LocatedRange{Range: &api.Range{Id: id, Space: req.Space, Start: []byte(bounds[i]), End: []byte(end)}})
		}
	}
	return resp, nil
}

func TestLeftoversAreShownTheirRanges(t *testing.T) {
	remnant := [2][]keys.Span{api.Space_SPACE_USER: {{Start: []byte("b"), End: []byte("e")}}}
	for name, c := range map[string]struct {
		left stats.Leftovers
		want []ranges.ID
	}{
		"a remnant that is now in three ranges": {stats.Leftovers{Spans: remnant}, []ranges.ID{2, 3, 4}},
		"with its log":                          {stats.Leftovers{Spans: remnant, Logs: []ranges.ID{2}}, []ranges.ID{2, 3, 4}},
		"logs alone":                            {stats.Leftovers{Logs: []ranges.ID{5, 101}}, []ranges.ID{101, 5}},
	} {
		s := new(shown)
		cfg := Config{Store: s, Locate: locateByTwos}
		if err := cfg.findProofs(t.Context(), c.left); err != nil || !slices.Equal(s.ids, c.want) {
			t.Errorf("%s: it was shown %v, with error %v", name, s.ids, err)
		}
	}
}
