package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/vouch"
)

func TestTakeoverNeedsAnswersFromAfterTheElection(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(2 * time.Second)
	rival := c.other(holder)
	r, inquiry := rival.replicas[theRange], &rival.links.find(c.other(rival).cfg.Node).vouching.inquiry
	denial := &vouch.Note{Denied: []vouch.Subject{r.subject()}}

	r.askVoters()
	inquiry.Hear(denial, r.since-1)
	if r.disowned() != clock.Never {
		t.Error("an answer from before the election counted")
	}
	// The rival completes the majority, once its own promise has run out.
	promised := rival.links.find(holder.cfg.Node).Heard().Add(vouch.Period)
	inquiry.Hear(denial, r.since)
	if r.disowned() != promised {
		t.Errorf("the lease is free at %d, want %d", r.disowned(), promised)
	}
}

func TestNodeThatHasJustStartedDeniesNobody(t *testing.T) {
	_, n := newCluster(t, voters(1)...)
	if got := n.vouchedUntil(vouch.Subject{Node: 9, Process: 1}).Sub(n.self.startedAt); got != vouch.Period {
		t.Errorf("it vouches for a stranger for %v from its start", got)
	}
}
