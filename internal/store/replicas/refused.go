package replicas

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// A queue holds the replicas that wait for one allowance of the keeper's budget.
type queue uint8

const (
	failoverCampaigns queue = iota
	awaitedCampaigns
	otherCampaigns
	balancingMoves
	otherMoves
	queueCount
)

// moveRecheck bounds the wait of a move that is queued behind others which are no longer wanted.
const moveRecheck = time.Second

// refused has the replicas whose decisions the budget did not allow, oldest first. They cost nothing
// there, whereas deciding for thousands again on each tick would take most of a core.
type refused [queueCount][]*Replica

func (all *refused) add(q queue, r *Replica) {
	if !r.keeping.queued[q] {
		r.keeping.queued[q], all[q] = true, append(all[q], r)
	}
}

// release has the keeper look again at up to limit replicas, and returns how many there were. It passes
// over those that have since found a leader to follow, as four in five do in a cold start.
func (all *refused) release(q queue, limit int) (released int) {
	for ; released < limit && len(all[q]) > 0; all[q][0], all[q] = nil, all[q][1:] {
		r := all[q][0]
		if r.keeping.queued[q] = false; r.keeping.stance() != rows.Following {
			r.Poke()
			released++
		}
	}
	return released
}

// postponeMove queues one that the budget did not allow. It returns when to look again if no release comes first.
func (r *keeping) postponeMove(d keeper.Decision) clock.Mono {
	s, q := r.set, otherMoves
	if d.Reason == keeper.Balancing {
		q = balancingMoves
	}
	s.refused.add(q, r.Replica)
	return max(min(r.leadership.renewAt, s.Loop.Pulse.Next.Add(moveRecheck)), s.Loop.Pulse.Next)
}

func (r *keeping) awaitsCampaign() bool {
	return r.queued[failoverCampaigns] || r.queued[awaitedCampaigns] || r.queued[otherCampaigns]
}
