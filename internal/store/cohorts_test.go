package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// counted sums the stores' counters of reviews and renewals.
func counted(nodes []*node) (reviews, renewals uint64) {
	for _, n := range nodes {
		reviews, renewals = reviews+n.loop.Counters.Reviews, renewals+n.loop.Counters.RenewalEntries
	}
	return reviews, renewals
}

func TestAnIdleRenewalNeedsNoReview(t *testing.T) {
	c := newCrowd(t, 20)
	c.advance(10 * time.Second)
	reviewsBefore, renewalsBefore := counted(c.nodes)
	c.advance(21 * time.Second)
	if reviews, renewals := counted(c.nodes); reviews != reviewsBefore || int(renewals-renewalsBefore) < 4*c.ranges {
		t.Errorf("%d ranges had %d renewals and %d reviews", c.ranges, renewals-renewalsBefore, reviews-reviewsBefore)
	}
}

func TestAMinorityThatIsCutOffSendsNothingUntilALinkChanges(t *testing.T) {
	c := newCrowd(t, 20)
	holder, minority := c.nodes[0], c.nodes[3:]
	// One of the two misses a renewal, so their logs differ.
	minority[0].deaf = true
	for _, e := range holder.Replicas.All() {
		e.Replica.CloseTimeNow()
	}
	c.advance(3 * step)
	cutOff(c.nodes[:3]...)
	minority[0].deaf = false
	if minority[0].Replicas.Get(1).Group.End() == minority[1].Replicas.Get(1).Group.End() {
		t.Fatal("the logs are level already")
	}

	c.advance(6 * time.Second)
	messages := c.received
	reviewsBefore, _ := counted(minority)
	c.advance(20 * time.Second)
	if reviews, _ := counted(minority); c.received != messages || reviews != reviewsBefore {
		t.Errorf("it sent %d messages, and had %d reviews", c.received-messages, reviews-reviewsBefore)
	}
	for _, e := range minority[0].Replicas.All() {
		if r := e.Replica; r.Report().Reason != keeper.NoMajority || r.Group.End() != minority[1].Replicas.Get(e.Desc.ID).Group.End() {
			t.Fatalf("range %d is %q, and its log ends at %v", e.Desc.ID, r.Report().Reason, r.Group.End())
		}
	}

	// That makes a majority, in which the one that has returned would be first in line if it could win.
	c.nodes[2].muted, c.nodes[2].deaf = false, false
	c.awaitHolder(c.nodes[2])
}
