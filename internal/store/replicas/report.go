package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/rows"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// ReportsPerTurn keeps a turn to about a millisecond, however many replicas there are.
const ReportsPerTurn = 1024

// Reports describes every local replica, in key order, over a few turns of the loop. A leader
// shows a voter as gone only once no loss of power can bring it back.
func (s *Set) Reports(done func([]stats.Report)) {
	all := s.Published()
	s.reportOn(all, len(all), func(Entry) bool { return true }, done)
}

// Survey is Reports without the four replicas in five that only follow a healthy leader, and those that wait to campaign.
func (s *Set) Survey(done func([]stats.Report)) {
	all := s.Published()
	s.reportOn(all, len(all), func(e Entry) bool {
		stance := s.rows.Stance(e.row)
		return stance != rows.Following && stance != rows.Queued || e.Desc.Sealed
	}, done)
}

// ReportPage is Reports for one page, so that listing them all page by page takes
// the loop past each replica once.
func (s *Set) ReportPage(p stats.Page, done func([]stats.Report)) {
	all := s.Published()
	first, _ := all.Search(p.Space, p.From)
	end, _ := all.Search(p.Space+1, nil)
	s.reportOn(all[first:end], p.Limit, func(e Entry) bool { return p.Keep(e.Desc) }, done)
}

// reportOn gives done nil only if the store has stopped.
func (s *Set) reportOn(left Entries, limit int, keep func(Entry) bool, done func([]stats.Report)) {
	var reports []stats.Report
	var next func()
	stopped := func() { done(nil) }
	next = func() {
		if reports == nil {
			room := 0
			for range left[:min(limit, len(left))].replicas(keep) {
				room++
			}
			reports = make([]stats.Report, 0, room)
		}
		turn := left[:min(len(left), ReportsPerTurn)]
		for r := range prefetched(turn.replicas(keep)) {
			if len(reports) < limit && !r.Closed {
				reports = append(reports, r.lastingReport())
			}
		}
		if left = left[len(turn):]; len(left) == 0 || len(reports) == limit {
			done(reports)
			return
		}
		s.Loop.Post(next, stopped)
	}
	s.Loop.Post(next, stopped)
}

// Report describes the local replica of one range, if there is one.
func (s *Set) Report(id ranges.ID, done func(stats.Report, bool)) {
	none := func() { done(stats.Report{}, false) }
	s.Loop.Post(func() {
		r := s.Get(id)
		if r == nil {
			none()
			return
		}
		report := r.Report()
		report.History = r.history.all()
		done(report, true)
	}, none)
}

// Report describes the replica.
func (r *Replica) Report() stats.Report {
	s, desc := r.set, r.State.Desc
	report := stats.Report{
		Desc: desc, Lease: r.State.Lease, Leader: r.Leader().Node, LeaderFor: s.Loop.Now.Mono.Sub(r.election.since),
		Term: r.Group.Standing().Term, Applied: r.State.Applied.Index,
		Serving: r.Serving(), Preferred: keeper.Preference(r.keeping.preferred(), r.Member(r.Self).Region) == 0,
		Reason: r.keeping.reason, Load: r.keeping.load(), Size: r.State.Size, Unmeasured: r.State.Unmeasured, Damaged: r.Damaged(),
		Unproved: !r.proving.proved(r.Member(r.Self)),
		Lost:     r.State.Lost,
	}
	if r.State.Lease.Held() {
		report.Holder = r.Member(r.State.Lease.Holder.Replica).Node
	}
	if r.SealInDoubt() {
		report.Reason = keeper.SealInDoubt
	}
	if r.leadership == nil {
		return report
	}
	report.Followers = make([]stats.FollowerReport, 0, len(desc.Replicas)-1)
	for _, f := range r.FollowerStates() {
		member := r.Member(f.Replica)
		report.Followers = append(report.Followers, stats.FollowerReport{
			Replica: member, Lag: r.Group.Last() - f.Match,
			Healthy: s.Peers.ConditionOf(member.Node) != health.Silent, CaughtUp: r.leadership.Followers.CaughtUp(f),
			NeedsSnapshot: f.NeedsSnapshot || r.Upkeep.SnapshotWanted(f.Replica),
			Refused:       r.Group.Refused(f.Replica),
		})
	}
	return report
}

// preferred may be called from any goroutine.
func (s *Set) preferred(desc *ranges.Descriptor) bool {
	self, _ := desc.On(s.Loop.Node)
	return keeper.Preference(s.publishedPlacement.Load().Preferred(desc), self.Region) == 0
}

// Leases returns the ranges that this node would serve at this instant, by the
// same test as a read. It does not involve the loop or the disk.
func (s *Set) Leases() (held []stats.Held) {
	for _, e := range s.Published() {
		if g := e.Replica.Shared.Grant.Load(); g != nil && g.Valid(s.Loop.Clock.Now()) {
			held = append(held, stats.Held{Desc: g.Desc, Sequence: g.Sequence, Preferred: s.preferred(g.Desc), LostKeys: len(g.Lost.Spans()) > 0})
		}
	}
	return held
}
