package peer

import (
	"tallybrook.example/leasekeeper/internal/rules/balance"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// SurveyWork runs on each tick. It gives the planner the reports of the nodes that share ranges with this one.
func (s *Set) SurveyWork() {
	peers := make([]*balance.Peer, 0, len(s.Links))
	for _, l := range s.Links {
		if p := &l.Balance; l.Shared > 0 {
			p.Node, p.Region, p.Away, p.Reported = l.Node, l.region, l.Condition() < health.Healthy || l.Promptness().Slow, l.Latest.Work
			p.Tail, p.InArrears = l.Promptness().Tail, l.Latest.Strain >= health.Lagging
			peers = append(peers, p)
		}
	}
	s.Planner.Region = s.Hooks.Replicas.Region()
	s.Planner.Survey(peers, s.loop.Now.Mono)
}
