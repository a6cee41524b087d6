package membership_test

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestMarksPassToTheSameDirectoryUnderANewID(t *testing.T) {
	rejoins := membership.Applicant{Directory: "new", Addr: "host4:7000", Region: "east", Replaces: 4}
	emptyDisk := membership.Applicant{Directory: "new", Addr: "host4:7000", Region: "east"}
	for name, tc := range map[string]struct {
		applicant membership.Applicant
		had, want membership.Marks
	}{
		"a decommission":         {rejoins, membership.Marks{Decommissioning: true}, membership.Marks{Decommissioning: true}},
		"a drain":                {rejoins, membership.Marks{Draining: true}, membership.Marks{Draining: true}},
		"not by address alone":   {emptyDisk, membership.Marks{Decommissioning: true}, membership.Marks{}},
		"not a recovery's marks": {rejoins, membership.Marks{Decommissioning: true, Lost: true}, membership.Marks{}},
	} {
		c := newCluster(t)
		_, err := c.tracker().Mark(t.Context(), 4, func(marks *membership.Marks) { *marks = tc.had })
		c.ok(err)
		node, err := c.tracker().Register(t.Context(), tc.applicant)
		c.ok(err)
		if node.Marks != tc.want {
			t.Errorf("%s: the new node has %+v, want %+v", name, node.Marks, tc.want)
		}
	}
}
