package store

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/heartbeat"
)

// loopSlack is how long the loop, the applier or reads may make no progress before heartbeats
// say so. Unlike a sync of the log they can be slow for want of CPU alone, so with the shortest
// timeout they get as long as an idle node's do.
const loopSlack = health.Silence - health.MinTimeout

func (s *Store) newHeartbeats() *heartbeat.Set {
	return heartbeat.NewSet(heartbeat.Config{
		Process: s.cfg.Process, Clock: s.cfg.Clock, Prefix: heartbeatFrame, Send: s.cfg.Network.SendHeartbeat, Stalled: s.stalled,
		Unusual: func(from ranges.NodeID, giver ranges.ProcessID, p *vouch.Promise) {
			s.inbox.post(func() {
				if l := s.links.find(from); l != nil && l.Latest.Process == giver {
					s.takePromise(l, giver, p)
				}
			}, nil)
		},
		Resumed: func() { s.inbox.post(s.retryParked, nil) },
	})
}

// stalled returns how long the node's disk or loop has been overdue. It is safe from any goroutine.
func (s *Store) stalled(now clock.Mono) time.Duration {
	return max(s.syncOverdue(now), now.Sub(clock.Mono(s.board.progress.Load()))-loopSlack-time.Duration(s.board.patience.Load()))
}

// syncWait returns how long the present sync of the log has taken, or zero.
func (s *Store) syncWait(now clock.Mono) time.Duration {
	if since := clock.Mono(s.board.syncingSince.Load()); since != 0 {
		return max(now.Sub(since), 0)
	}
	return 0
}

// syncOverdue returns how much longer that is than a slow disk has lately needed.
func (s *Store) syncOverdue(now clock.Mono) time.Duration {
	return max(s.syncWait(now)-s.heartbeats.Pace(), 0)
}

// startHeartbeats runs on each beat.
func (s *Store) startHeartbeats() {
	if attempts := s.board.userAttempts.Load(); attempts != s.self.userAttempts {
		s.self.userAttempts = attempts
		s.heartbeats.NoteRequests(s.now.Mono)
	}
	if refusals := s.admission.Refusals(); refusals != s.self.refusals || s.admission.Busy() || s.strugglesWithReturn() {
		s.self.refusals = refusals
		s.heartbeats.NoteOverload(s.now.Mono)
	}
	if s.heartbeats.Wanted(s.now.Mono) {
		signal(s.board.heartbeatsWanted)
	}
}

// returnWork is how long the catching up and the moves that follow a peer's return may go on.
const returnWork = time.Minute

// strugglesWithReturn reports whether that work has found the node short of CPU. It is not made
// of requests, so it can make heartbeats late before any request is held back.
func (s *Store) strugglesWithReturn() bool {
	return s.shortOfCPU() && s.now.Mono.Sub(s.news.returnedAt) < returnWork
}

// Heartbeat sends the quick heartbeats that are due. It is for callers that do not use Run,
// which must call it every health.QuickBeat.
func (s *Store) Heartbeat() { s.heartbeats.Tick() }

// runHeartbeats sleeps while the node is idle.
func (s *Store) runHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(health.QuickBeat)
	defer ticker.Stop()
	for {
		ticks, wanted := ticker.C, s.board.heartbeatsWanted
		if s.heartbeats.Tick() {
			wanted = nil
		} else {
			ticks = nil
		}
		select {
		case <-ticks:
		case <-wanted:
		case <-ctx.Done():
			return
		}
	}
}

// hearQuickly brings what the link's health.Peer knows of quick heartbeats up to now. It returns
// when the peer will have timed out, unless another comes first.
func (s *Store) hearQuickly(l *link) clock.Mono {
	var left time.Duration
	l.QuickQuiet, left = l.heartbeats.Quiet(s.now.Mono)
	if l.wanted(s.now.Mono) && s.takesPart() {
		l.heartbeats.Accept(l.Latest.Process, l.FramesUntil())
	} else {
		l.heartbeats.Accept(0, 0)
	}
	if left <= 0 {
		return clock.Never
	}
	return s.now.Mono.Add(left)
}

// leaderSuspected reports whether a majority of the voters have just said that they do not hear
// the leader. They would grant a pre-vote, so asking for one would only cost a round trip.
func (r *localReplica) leaderSuspected() bool {
	s, leader := r.store, r.leader()
	return leader.ID != 0 && s.node(leader.Node).Condition < health.Healthy && r.state.Desc.Majority(func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return member.ID == r.self || l != nil && l.heartbeats.Suspects(leader.Node, s.now.Mono)
	})
}

func (l *link) lateness(now clock.Mono) health.Lateness {
	return health.Lateness{Region: l.region, Late: l.heartbeats.Late(now) || l.loss.Lossy()}
}

// compareLateness runs on each beat. It finds the peers that are slower than the rest of their
// region, which their next frames tell them, and counts those that say the same of this node.
func (s *Store) compareLateness() {
	now := s.now.Mono
	peers := make([]health.Lateness, 0, len(s.links))
	for _, l := range s.links {
		if s.cfg.Packets != nil {
			l.loss.Sample(now, l.Condition() == health.Silent, func() health.Packets { return s.cfg.Packets(l.node) })
		}
		if l.Condition() != health.Silent {
			peers = append(peers, l.lateness(now))
		}
	}
	accusers := 0
	for _, l := range s.links {
		l.outlier = health.Outlier(l.lateness(now), peers)
		if l.Condition() != health.Silent && l.Latest.Flags&health.Lagging != 0 {
			accusers++
		}
	}
	was := s.self.degradation.Degraded(now)
	if s.self.degradation.Judge(2*accusers > len(peers), s.self.leases > 0, now); !was && s.self.degradation.Degraded(now) {
		s.cfg.Logger.Error("most peers find this node slower than the rest of its region: giving its leases away")
	}
}
