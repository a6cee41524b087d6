package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// reportsPerTurn keeps a turn to about a millisecond, however many replicas there are.
const reportsPerTurn = 1024

// Report is what one replica knows of its range. Taking it changes nothing.
type Report struct {
	Desc *ranges.Descriptor
	// Lease is the last that the replica applied, which on a follower may be one
	// renewal old. Holder is its node, or zero if it is released.
	Lease  lease.Lease
	Holder ranges.NodeID
	// Leader is zero if none is known. LeaderFor is how long that has been so.
	Leader    ranges.NodeID
	LeaderFor time.Duration
	Term      uint64
	Applied   uint64
	// Serving means that this node would answer at this instant, and Preferred
	// that this node is in the range's first preferred region, or that it has none.
	Serving, Preferred bool
	// Damaged means that the replica waits to be refilled.
	Damaged bool
	// Unproved means that its node has rebooted, and that the range has not yet named the new incarnation.
	Unproved bool
	// TrustsAny means that the replica is from release 0.2, and has yet to learn the name of some voter.
	TrustsAny bool
	// Reason explains the keeper's latest decision.
	Reason keeper.Reason
	// Load is in requests a second. A follower sees only writes.
	Load int
	// Size is the bytes of its keys and values, and only a guess while Unmeasured is set.
	Size       int64
	Unmeasured bool
	// Lost has the keys that the range has lost.
	Lost *keys.Set
	// Followers is set on a leader.
	Followers []FollowerReport
	// History is set by Store.Report alone.
	History []LeaseChange
}

// FollowerReport is a leader's view of another replica.
type FollowerReport struct {
	Replica ranges.Replica
	// Lag is how many of the leader's entries it is not known to have.
	Lag uint64
	// Healthy means that its node's heartbeats are heard, and CaughtUp that it is
	// also proved, and keeping up with the log.
	Healthy, CaughtUp bool
	// NeedsSnapshot includes one that is queued or on its way.
	NeedsSnapshot bool
	// Refused means that it is a learner which its node will never take under this replica ID.
	Refused bool
}

// Reports describes every local replica, in key order, over a few turns of the loop. A leader
// shows a voter as gone only once no loss of power can bring it back.
func (s *Store) Reports(done func([]Report)) {
	all := *s.index.published.Load()
	s.reportOn(all, len(all), func(*ranges.Descriptor) bool { return true }, done)
}

// Page chooses up to Limit of a space's replicas: the first that start at or after
// From, and that Keep accepts. Keep runs on the loop.
type Page struct {
	Space api.Space
	From  []byte
	Limit int
	Keep  func(*ranges.Descriptor) bool
}

// ReportPage is Reports for one page, so that listing them all page by page takes
// the loop past each replica once.
func (s *Store) ReportPage(p Page, done func([]Report)) {
	all := *s.index.published.Load()
	first, _ := all.search(p.Space, p.From)
	end, _ := all.search(p.Space+1, nil)
	s.reportOn(all[first:end], p.Limit, p.Keep, done)
}

// reportOn gives done nil only if the store has stopped.
func (s *Store) reportOn(left entries, limit int, keep func(*ranges.Descriptor) bool, done func([]Report)) {
	reports := make([]Report, 0, min(limit, len(left)))
	var next func()
	stopped := func() { done(nil) }
	next = func() {
		turn := left[:min(len(left), reportsPerTurn)]
		for _, e := range turn {
			if len(reports) < limit && keep(e.desc) && !e.replica.closed {
				reports = append(reports, e.replica.lastingReport())
			}
		}
		if left = left[len(turn):]; len(left) == 0 || len(reports) == limit {
			done(reports)
			return
		}
		s.inbox.post(next, stopped)
	}
	s.inbox.post(next, stopped)
}

// Report describes the local replica of one range, if there is one.
func (s *Store) Report(id ranges.ID, done func(Report, bool)) {
	none := func() { done(Report{}, false) }
	s.inbox.post(func() {
		r := s.replicas[id]
		if r == nil {
			none()
			return
		}
		report := r.report()
		report.History = slices.Clone(r.history)
		done(report, true)
	}, none)
}

func (r *localReplica) report() Report {
	s, desc := r.store, r.state.Desc
	r.keeping.load.read(r.door.requests.Load(), s.now.Mono)
	report := Report{
		Desc: desc, Lease: r.state.Lease, Leader: r.leader().Node, LeaderFor: s.now.Mono.Sub(r.since),
		Term: r.group.Standing().Term, Applied: r.state.Applied.Index,
		Serving: r.door.grant.Load().valid(s.now), Preferred: s.preferred(desc),
		Reason: r.keeping.reason, Load: r.keeping.load.rate, Size: r.state.Size, Unmeasured: r.state.Unmeasured, Damaged: r.damaged(),
		Unproved: !r.proved(r.member(r.self)), TrustsAny: r.state.Roll.TrustsAny(desc),
		Lost: r.state.Lost,
	}
	if r.state.Lease.Held() {
		report.Holder = r.member(r.state.Lease.Holder.Replica).Node
	}
	if r.tenure == nil {
		return report
	}
	report.Followers = make([]FollowerReport, 0, len(desc.Replicas)-1)
	for _, f := range r.followerStates() {
		member := r.member(f.Replica)
		report.Followers = append(report.Followers, FollowerReport{
			Replica: member, Lag: r.group.Last() - f.Match,
			Healthy: s.node(member.Node).Condition != health.Silent, CaughtUp: r.caughtUp(f),
			NeedsSnapshot: f.NeedsSnapshot || s.snapshots.wanted[raftlog.Key{Range: desc.ID, Replica: f.Replica}],
			Refused:       r.group.Refused(f.Replica),
		})
	}
	return report
}

// preferred may be called from any goroutine.
func (s *Store) preferred(desc *ranges.Descriptor) bool {
	self, _ := desc.On(s.cfg.Node)
	return keeper.Preference(s.board.placement.Load().Preferred(desc), self.Region) == 0
}

// Held is a lease that this node serves.
type Held struct {
	// Desc says which keys are served, and must not be taken for the range's descriptor.
	// While a split is in the log it is the left half, which may never commit.
	Desc     *ranges.Descriptor
	Sequence lease.Sequence
	// Preferred is as in Report.
	Preferred bool
}

// Leases returns the ranges that this node would serve at this instant, by the
// same test as a read. It does not involve the loop or the disk.
func (s *Store) Leases() (held []Held) {
	for _, e := range *s.index.published.Load() {
		if g := e.replica.door.grant.Load(); g != nil && g.valid(s.cfg.Clock.Now()) {
			held = append(held, Held{Desc: g.desc, Sequence: g.sequence, Preferred: s.preferred(g.desc)})
		}
	}
	return held
}

// LeaseCounts sums up leases. Preferred counts user ranges.
type LeaseCounts struct{ User, System, Preferred int }

// CountLeases counts what Leases returned.
func CountLeases(held []Held) (sum LeaseCounts) {
	for _, h := range held {
		if h.Desc.System() {
			sum.System++
			continue
		}
		sum.User++
		if h.Preferred {
			sum.Preferred++
		}
	}
	return sum
}
