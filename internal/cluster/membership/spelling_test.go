package membership_test

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestANewRegionMayNotDifferOnlyInCase(t *testing.T) {
	for region, want := range map[string]error{"east": nil, "North": nil, "East": membership.ErrBadApplicant} {
		_, err := newCluster(t).tracker().Register(t.Context(), membership.Applicant{Directory: "new", Addr: "new:7000", Region: region})
		if !errors.Is(err, want) {
			t.Errorf("joining %s got %v, want %v", region, err, want)
		}
	}
}
