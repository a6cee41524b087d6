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

// The directory crashed before it took its first new ID, and asks again under another name.
func TestMarksOutlastAnIDThatWasNeverTaken(t *testing.T) {
	c := newCluster(t)
	_, err := c.tracker().Mark(t.Context(), 4, func(marks *membership.Marks) { marks.Decommissioning = true })
	c.ok(err)
	for _, name := range []string{"first", "second"} {
		node, err := c.tracker().Register(t.Context(), membership.Applicant{Directory: name, Addr: "host4:7000", Region: "east", Replaces: 4})
		if c.ok(err); !node.Decommissioning {
			t.Errorf("its %s new ID has %+v", name, node.Marks)
		}
	}
}
