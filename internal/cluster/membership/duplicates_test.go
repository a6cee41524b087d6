package membership_test

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestAnIDThatWasGivenTwiceBelongsToTheStoredDirectory(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	lost, winner := newCluster(t).tracker(), c.tracker()
	first, err := lost.Register(ctx, membership.Applicant{Directory: "a", Addr: "a:1", Region: "east"})
	c.ok(err)
	_, err = lost.Mark(ctx, first.ID, drain)
	c.ok(err)
	second, err := winner.Register(ctx, membership.Applicant{Directory: "b", Addr: "b:1", Region: "east"})
	c.ok(err)

	winner.Merge(lost.View())
	if !winner.View().GivesToAnother(second.ID, "b") {
		t.Fatal("gossip should have brought the record of the history that lost")
	}
	c.ok(winner.CheckOwner(ctx, second.ID, "b"))

	loser := c.returning(lost)
	c.ok(loser.RefreshNodes(ctx))
	if err := loser.CheckOwner(ctx, first.ID, "a"); !errors.Is(err, membership.ErrIDTaken) {
		t.Fatalf("the directory of the history that lost got %v", err)
	}
	again := membership.Applicant{Directory: "c", Addr: "a:1", Region: "east", Replaces: first.ID}
	if got := loser.View().Predecessor(again, "b"); got != second.ID {
		t.Errorf("the owner's directory would succeed node %d", got)
	}
	if got := loser.View().Predecessor(again, "a"); got != 0 {
		t.Errorf("the other directory would succeed node %d", got)
	}
	_, err = loser.Register(ctx, membership.Applicant{Directory: "c", Addr: "a:1", Region: "east"})
	if c.ok(err); loser.View().Predecessor(again, "") != 0 {
		t.Error("after a crash, the other directory would succeed the owner")
	}
}
