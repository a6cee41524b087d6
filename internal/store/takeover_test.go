package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
)

// askAbout has each voter take a question about the holder, from a candidate in the next term.
func askAbout(holder *node, voters ...*node) {
	for _, n := range voters {
		r := n.replicas[theRange]
		q := r.question()
		q.Term++
		q.About = holder.replicas[theRange].subject()
		r.takeover.inquiry = vouch.Inquiry{Question: q}
		r.takeQuestion(q)
	}
}

func TestQuestionEndsOneLeaseOfAHolderThatIsStillHeard(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.Split(theRange, []byte("m"), theRange+1, c.must)
	c.await("both halves", func() bool { return len(holder.Leases()) == 2 })
	c.advance(2 * time.Second)
	first, epoch := c.other(holder), holder.vouching.epoch

	askAbout(holder, first)
	c.advance(5 * step)
	r := first.replicas[theRange]
	if due := r.takeover.inquiry.Due(r.self); len(holder.Leases()) != 2 || due > c.now.Mono {
		t.Errorf("with one voter of two left, the holder serves %v, and the other's answer is due in %v", holder.Leases(), due.Sub(c.now.Mono))
	}
	askAbout(holder, c.other(first))
	c.advance(vouch.MaxLength)
	if held := holder.Leases(); len(held) != 1 || held[0].Desc.ID == theRange || holder.vouching.epoch != epoch {
		t.Errorf("the holder serves %v, and has seen %d new streaks", held, holder.vouching.epoch-epoch)
	}
	var note vouch.Note
	c.must(note.Decode(new(wire.NewReader(first.links.find(holder.cfg.Node).heartbeats.AppendNote(nil, holder.cfg.Process, c.now.Mono)))))
	if names := note.Promise.Names; len(names) > 0 || note.Promise.Streak == 0 {
		t.Errorf("promises still name %v", names)
	}
}

func TestAnswersArriveWithTheVotes(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(2 * time.Second)
	holder.muted = true
	var leader *localReplica
	c.await("an election", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool {
			leader = n.replicas[theRange]
			return n != holder && leader.tenure != nil
		})
	})
	promised := leader.store.links.find(holder.cfg.Node).Heard().Add(vouch.MaxLength)
	if free := leader.free(); free < promised || free > promised.Add(3*step) {
		t.Errorf("the lease is free %v after the leader's own promise runs out", free.Sub(promised))
	}
}

func TestExpiryAloneFreesNoLease(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(time.Second)
	r := c.other(holder).replicas[theRange]
	// The lease has long expired on both clocks, and the replica has yet to ask anybody.
	r.store.now = r.store.now.Add(10 * r.state.Lease.Length)
	if free := r.free(); !r.state.Lease.Held() || free != clock.Never {
		t.Errorf("with no answers, %+v is free in %v", r.state.Lease, free.Sub(c.now.Mono))
	}
}

func TestNodeThatHasJustStartedWaitsOutTheLongestPromise(t *testing.T) {
	_, n := newCluster(t, voters(1)...)
	r := n.replicas[theRange]
	q := r.question()
	q.About = vouch.Subject{Node: 9, Process: 1}
	r.takeover.inquiry = vouch.Inquiry{Question: q}
	r.takeQuestion(q)
	if got := r.takeover.inquiry.Due(r.self).Sub(n.self.startedAt); got != vouch.MaxLength {
		t.Errorf("it vouches for a stranger for %v from its start", got)
	}
}
