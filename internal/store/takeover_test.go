package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// askAbout has each voter take a question about the holder, from a candidate in the next term.
func askAbout(holder *node, voters ...*node) {
	for _, n := range voters {
		r := n.Replicas.Get(theRange)
		q := r.Takeover().Question()
		q.Term++
		q.About = holder.Replicas.Get(theRange).Takeover().Subject()
		r.Takeover().Inquiry = support.Inquiry{Question: q}
		r.Takeover().TakeQuestion(q)
	}
}

func TestQuestionEndsOneLeaseOfAHolderThatIsStillHeard(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.Replicas.Split(theRange, []byte("m"), theRange+1, c.must)
	c.await("both halves", func() bool { return len(holder.Replicas.Leases()) == 2 })
	c.advance(2 * time.Second)
	first, epoch := c.other(holder), holder.Peers.Epoch

	askAbout(holder, first)
	c.advance(5 * step)
	r := first.Replicas.Get(theRange)
	if due := r.Takeover().Inquiry.Due(r.Self); len(holder.Replicas.Leases()) != 2 || due > c.now.Mono {
		t.Errorf("with one voter of two left, the holder serves %v, and the other's answer is due in %v", holder.Replicas.Leases(), due.Sub(c.now.Mono))
	}
	askAbout(holder, c.other(first))
	c.advance(support.MaxLength)
	if held := holder.Replicas.Leases(); len(held) != 1 || held[0].Desc.ID == theRange || holder.Peers.Epoch != epoch {
		t.Errorf("the holder serves %v, and has seen %d new streaks", held, holder.Peers.Epoch-epoch)
	}
	var note support.Note
	c.must(note.Decode(new(wire.NewReader(first.Peers.Links.Find(holder.loop.Node).Heartbeats.AppendNote(nil, holder.loop.Process, c.now.Mono)))))
	if names := note.Promise.Names; len(names) > 0 || note.Promise.Streak == 0 {
		t.Errorf("promises still name %v", names)
	}
}

func TestAnswersArriveWithTheVotes(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(2 * time.Second)
	holder.muted = true
	var leader *replicas.Replica
	c.await("an election", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool {
			leader = n.Replicas.Get(theRange)
			return n != holder && leader.Leadership() != nil
		})
	})
	promised := c.nodes[leader.Self-1].Peers.Links.Find(holder.loop.Node).Heard().Add(support.MaxLength)
	if free := leader.Takeover().Free(); free < promised || free > promised.Add(3*step) {
		t.Errorf("the lease is free %v after the leader's own promise runs out", free.Sub(promised))
	}
}

func TestExpiryAloneFreesNoLease(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(time.Second)
	r := c.other(holder).Replicas.Get(theRange)
	// The lease has long expired on both clocks, and the replica has yet to ask anybody.
	c.other(holder).loop.Now = c.other(holder).loop.Now.Add(10 * r.State.Lease.Length)
	if free := r.Takeover().Free(); !r.State.Lease.Held() || free != clock.Never {
		t.Errorf("with no answers, %+v is free in %v", r.State.Lease, free.Sub(c.now.Mono))
	}
}

func TestNodeThatHasJustStartedWaitsOutTheLongestPromise(t *testing.T) {
	_, n := newCluster(t, voters(1)...)
	r := n.Replicas.Get(theRange)
	q := r.Takeover().Question()
	q.About = support.Subject{Node: 9, Process: 1}
	r.Takeover().Inquiry = support.Inquiry{Question: q}
	r.Takeover().TakeQuestion(q)
	if got := r.Takeover().Inquiry.Due(r.Self).Sub(n.Peers.Self.StartedAt); got != support.MaxLength {
		t.Errorf("it supports a stranger for %v from its start", got)
	}
}
