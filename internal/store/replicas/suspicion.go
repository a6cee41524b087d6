package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// unevenFor is how long before a leader's last frame its entries may have reached only some followers.
// Those that no write waits for are sent theirs once a tick.
const unevenFor = health.Tick + health.Tick/2

// watchLeaders uses the time between suspecting a peer and timing it out, to get ready for taking over its ranges.
func (s *Set) watchLeaders() {
	var suspects []ranges.NodeID
	for _, l := range s.Peers.Links {
		if l.Condition() >= health.Healthy && keeper.Suspected(l.Quiet(s.Loop.Now.Mono)) {
			if suspects = append(suspects, l.Node); !slices.Contains(s.suspects, l.Node) {
				s.prepareToReplace(l)
			}
		}
	}
	s.suspects = suspects
}

func (s *Set) prepareToReplace(leader *peer.Link) {
	if s.Loop.Failover != nil && leader.Latest.Work.Load > 0 {
		s.Loop.Failover()
	}
	concerned := func(_ rows.Row, stance rows.Stance, led ranges.NodeID) bool {
		return led == leader.Node || led == rows.NoLeader && stance == rows.Unsettled
	}
	for r := range prefetched(s.rows.Where(concerned)) {
		if first := r.election.firstInLine; first != 0 && r.Member(first).Node == leader.Node {
			r.Poke() // The next in line need not wait for a successor that has itself gone quiet.
		}
		if ranges.NodeID(r.Shared.Leader.Load()) != leader.Node {
			continue
		}
		r.Group.Relay(leader.LatestAt.Add(-unevenFor))
		// A new holder serves nothing until its engine has its deferred writes.
		if r.keeping.succession.Load > 0 && keeper.FirstInLine(r.keeping.facts(), s.schedule.nodes) {
			r.Cursor.ApplyDeferred()
		}
	}
}

// takeRelay takes only entries that the lease's holder has signed. Where a disk has gone back in
// time, the sender may have followed another leader of the same term.
func (r *Replica) takeRelay(m *consensus.Message) {
	if held := r.State.Lease; held.Term == m.Term {
		r.Group.TakeRelay(m, held.Holder.Replica, func(command []byte) bool {
			c, err := replica.DecodeCommand(command)
			return err == nil && c.Signature == replica.SignatureOf(held.Holder)
		})
	}
}
