package cli

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func TestAMovedAccountKeepsItsOtherRegionsAndItsConfinement(t *testing.T) {
	const own = "east/{00000042"
	for _, c := range []struct {
		old        placement.Policy
		home, want string
	}{
		{placement.Policy{}, "west", "west"},
		{placement.Policy{Prefix: []byte("east/"), Regions: []string{"east", "central", "west"}}, "west", "west,east,central"},
		// Without --only of its own, it follows any later change to the shorter prefix's.
		{placement.Policy{Prefix: []byte("east/"), Regions: []string{"east", "central"}, Only: true}, "central", "central,east"},
		{placement.Policy{Prefix: []byte(own), Regions: []string{"east", "central"}, Only: true}, "central", "central,east --only"},
		{placement.Policy{Prefix: []byte(own), Regions: []string{"east", "central"}, Only: true}, "west", ""},
	} {
		policy, err := rehomed(c.old, []byte(own), c.home)
		if got := newPolicyRow(policy).regionsText(); got != c.want || (err != nil) != (c.want == "") {
			t.Errorf("moving from %v to %s gave %q and %v", c.old.Regions, c.home, got, err)
		}
	}
}
