package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// news is the changes in peers' conditions that the replicas have not been told of.
// Telling them takes a pass over them all, and is the only time that the keeper
// looks at many at once. A lagging node's peers come and go several times a second,
// so it lets their changes gather.
type news struct {
	changes []change
	toldAt  clock.Mono
	// returnedAt is when a peer last stopped being silent.
	returnedAt clock.Mono
}

type change struct {
	node ranges.NodeID
	// returned means that it was silent, and turned that it has become or stopped
	// being healthy. With neither, it has become fit.
	returned, turned bool
}

func (s *Store) peerChanged(l *link, was health.Condition) {
	returned, turned := was == health.Silent, (was < health.Healthy) != (l.Condition() < health.Healthy)
	switch {
	case l.Condition() == health.Silent:
		l.out.reset()
		s.snapshots.forsakeAll(l.node)
		l.quickSnapshots = false
		s.cfg.Logger.Warn("peer fell silent", "peer", l.node, "timeout", l.heartbeats.Timeout())
	case l.Condition() == health.Distant:
		s.cfg.Logger.Warn("peer is heard too late to hold leases", "peer", l.node, "round_trip", l.RoundTrip)
	case turned:
		s.cfg.Logger.Info("peer is healthy", "peer", l.node)
	case l.Condition() != health.Fit:
		return
	}
	n := &s.news
	if returned {
		n.returnedAt = s.now.Mono
	}
	i := slices.IndexFunc(n.changes, func(c change) bool { return c.node == l.node })
	if i < 0 {
		i, n.changes = len(n.changes), append(n.changes, change{node: l.node})
	}
	c := &n.changes[i]
	c.returned, c.turned = c.returned || returned, c.turned || turned
}

// spreadNews returns when to try again, if it is too soon.
func (s *Store) spreadNews() clock.Mono {
	n := &s.news
	if len(n.changes) == 0 {
		return clock.Never
	}
	if due := n.toldAt.Add(s.self.lag.patience()); s.now.Mono < due {
		return due
	}
	for _, e := range s.index.current {
		e.replica.hear(n.changes)
	}
	n.changes, n.toldAt = n.changes[:0], s.now.Mono
	return clock.Never
}

// hear has the keeper look again, if a change could alter its last decision.
func (r *localReplica) hear(changes []change) {
	for _, c := range changes {
		member, shared := r.state.Desc.On(c.node)
		switch {
		case !shared && r.stranger.Node != c.node:
		case r.tenure != nil:
			r.poke()
			if shared && c.returned {
				r.repair(member.ID)
			}
		case !c.turned || r.keeping.queued:
		case r.keeping.reason != keeper.Following || r.leader().Node == c.node:
			r.poke()
		}
	}
}

// peerRestarted makes followers forget leaders that a new process knows nothing of.
func (s *Store) peerRestarted(l *link) {
	for _, e := range s.index.current {
		if e.replica.leader().Node == l.node {
			e.replica.group.ForgetLeader()
		}
	}
}
