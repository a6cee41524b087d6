package membership_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func drain(m *membership.Marks) { m.Draining = true }

// returning returns a tracker that has cached the history of lost, and now reads that of c.
func (c cluster) returning(lost *membership.Tracker) *membership.Tracker {
	view := *lost.View()
	view.Cluster = c.Plan.View().Cluster
	return membership.NewTracker(&view, c.Do)
}

func TestACacheOfAHistoryThatLostFollowsTheWinner(t *testing.T) {
	// The history that loses makes two changes of each kind.
	for name, changes := range map[string]int{"the winner is unchanged": 0, "behind": 1, "level": 2, "ahead": 3} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newCluster(t), t.Context()
			change := func(through *membership.Tracker, id int) {
				_, err := through.Mark(ctx, ranges.NodeID(id), drain)
				c.ok(errors.Join(err, through.SetPolicy(ctx, placement.Policy{Prefix: fmt.Append(nil, id), Regions: []string{"west"}})))
			}
			lost, winner := newCluster(t).tracker(), c.tracker()
			change(lost, 1)
			change(lost, 2)
			for i := range changes {
				change(winner, 3+i)
			}
			loser := c.returning(lost)
			c.ok(errors.Join(loser.RefreshNodes(ctx), loser.RefreshRules(ctx), winner.RefreshNodes(ctx)))
			winner.Merge(lost.View()) // Late gossip brings nothing back.
			if got, want := loser.View().Encode(), winner.View().Encode(); !bytes.Equal(got, want) {
				t.Fatalf("the loser has\n%s\nand the winner\n%s", got, want)
			}
			for _, node := range loser.View().Nodes {
				if want := node.ID >= 3 && int(node.ID) < 3+changes; node.Draining != want {
					t.Errorf("got %+v", node)
				}
			}
			change(loser, 9)
		})
	}
}

func TestBarsAndIDsOutlastTheirHistory(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	lost, winner := newCluster(t).tracker(), c.tracker()
	_, err := lost.Mark(ctx, 1, func(m *membership.Marks) { m.Decommissioning, m.Lost = true, true })
	c.ok(err)
	joined, err := lost.Register(ctx, membership.Applicant{Directory: "a", Addr: "host4:7000", Region: "east"})
	c.ok(err)
	for _, id := range []ranges.NodeID{2, 3, 5, 1} {
		_, err = winner.Mark(ctx, id, drain)
		c.ok(err)
	}

	c.ok(c.returning(lost).RefreshNodes(ctx))
	next, err := winner.Register(ctx, membership.Applicant{Directory: "b", Addr: "b:1", Region: "east"})
	c.ok(err)
	barred, _ := winner.View().Node(1)
	replaced, _ := winner.View().Node(4)
	if !barred.Lost || replaced.ReplacedBy != joined.ID || next.ID <= joined.ID {
		t.Errorf("got %+v", winner.View().Nodes)
	}
	_, err = winner.View().Topology()
	c.ok(err)
}

func TestACopyDoesNotReadBackTheAddressesOfItsOriginal(t *testing.T) {
	c := newCluster(t)
	view := c.Plan.View().WithoutAddresses()
	copied := membership.NewTracker(view, c.Do)
	c.ok(copied.RefreshNodes(t.Context()))
	if copied.View() != view {
		t.Errorf("it learned %s", copied.View().Encode())
	}
}

func TestNorDoesACopyThatHasLostItsCache(t *testing.T) {
	c := newCluster(t)
	copied := membership.NewTracker(&membership.View{Cluster: c.Plan.View().Cluster}, c.Do)
	for range 2 {
		c.ok(copied.RefreshNodes(t.Context()))
		if got, want := copied.View().Nodes, c.Plan.View().WithoutAddresses().Nodes; !slices.Equal(got, want) {
			t.Errorf("it learned %+v", got)
		}
	}
}

func TestAChangeIsReadWithoutTheRestOfTheList(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	records := 0
	changer, follower := c.tracker(), membership.NewTracker(c.Plan.View(), func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.Do(ctx, req)
		for _, result := range resp.GetResult().GetResults() {
			records += len(result.Kvs)
		}
		return resp, err
	})
	c.ok(follower.RefreshNodes(ctx))
	// The second change replaces the record that the follower has last seen.
	for _, draining := range []bool{true, false} {
		_, err := changer.Mark(ctx, 3, func(m *membership.Marks) { m.Draining = draining })
		records = 0
		c.ok(errors.Join(err, follower.RefreshNodes(ctx)))
		if records > 2 || !bytes.Equal(follower.View().Encode(), changer.View().Encode()) {
			t.Errorf("%d records were read, and gave %s", records, follower.View().Encode())
		}
	}
}

func TestAMeasuredRoundTripOnlyFallsAndOnlyByMuch(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	for _, step := range []struct{ measured, want time.Duration }{{60, 60}, {90, 60}, {45, 60}, {30, 30}} {
		tracker := c.tracker()
		c.ok(tracker.NoteRoundTrip(ctx, placement.RoundTrip{A: "metro", B: "east", Time: step.measured * time.Millisecond}))
		if got, _ := tracker.View().Rules.Measured.Between("east", "metro"); got != step.want*time.Millisecond {
			t.Errorf("after %d ms, the round trip is %v", step.measured, got)
		}
	}
}
