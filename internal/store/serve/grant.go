package serve

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/store/participant"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// SharedState is the part of a replica that request goroutines use.
type SharedState struct {
	// Grant is nil unless the replica holds the lease and the engine has every
	// write from before it.
	Grant atomic.Pointer[Grant]
	// Leader is the leader's node, or zero.
	Leader   atomic.Uint32
	Requests atomic.Uint64
	// Pipeline is nil unless the replica holds the lease or is acquiring it.
	Pipeline atomic.Pointer[Pipeline]
	// Locks are those of the lease's latest pipeline. Until it has one, a range with transactions has no grant.
	Locks atomic.Pointer[participant.Locks]
	// Time is the replica's State.Time.
	Time atomic.Int64
	// Throttled means that the loop must admit each write before it is evaluated.
	Throttled atomic.Bool
}

// Prefetch fetches what it takes to judge the grant, and to close time.
func (s *SharedState) Prefetch(depth prefetch.Depth) {
	switch p := s.Pipeline.Load(); depth {
	case 0:
		prefetch.Value(p)
		prefetch.Value(s.Locks.Load())
	case 1:
		if g := s.Grant.Load(); g != nil {
			prefetch.Value(g.Supporters)
		}
		if p != nil {
			prefetch.Value(p.evaluator)
		}
	}
}

// Grant is leave to serve some keys for some time. Only its streaks and its end change.
type Grant struct {
	Desc       *ranges.Descriptor
	Sequence   lease.Sequence
	Supporters *peer.Supporters
	// Lost is the range's lost keys, as of a write that the engine has.
	Lost *keys.Set
	// untilWall and untilMono are its end on each clock. A reader may see those of two extensions.
	// That is safe, since each clock by itself ends the grant in time unless it is the faulty one.
	untilWall, untilMono atomic.Int64
}

// SetUntil follows an extension of the lease that has applied.
func (g *Grant) SetUntil(until clock.Time) {
	g.untilWall.Store(int64(until.Wall))
	g.untilMono.Store(int64(until.Mono))
}

func (g *Grant) until() clock.Time {
	return clock.Time{Wall: clock.Wall(g.untilWall.Load()), Mono: clock.Mono(g.untilMono.Load())}
}

// Valid judges the grant by this machine's clocks alone. That is enough to take a write,
// which the log decides, but a frozen machine passes it, so no read may rest on it.
func (g *Grant) Valid(now clock.Time) bool { return g.validBy(now, stamp.Stamp{}) }

func (g *Grant) validBy(now clock.Time, by stamp.Stamp) bool {
	return g != nil && by.Later(now).Before(g.until()) && g.Supporters.StampedMajority(g.Desc, now, by)
}

// confirms is the check that follows a read which began under before.
//
// It loads the grant twice. The loop drops a supporter from the grant before it takes a
// promise that names the range, so an unchanged grant shows that no such promise was counted.
func (s *SharedState) confirms(before *Grant, now clock.Time, by stamp.Stamp) bool {
	after := s.Grant.Load()
	if !after.validBy(now, by) || after.Sequence != before.Sequence || after.Desc != before.Desc {
		return false
	}
	again := s.Grant.Load()
	return again != nil && again.Supporters == after.Supporters
}

// SampleClock reads this process's clock, for a caller that will stamp its reads.
func (s *Server) SampleClock() *api.ClockSample {
	return &api.ClockSample{NodeId: uint32(s.loop.Node), Process: uint64(s.loop.Process), Nanos: int64(s.loop.Clock.Now().Mono)}
}

// stampOf returns the request's stamp, which is not valid unless it is of this process's clock.
func (s *Server) stampOf(req *api.Request) stamp.Stamp {
	sample := req.GetStamp().GetSample()
	if sample.GetNodeId() != uint32(s.loop.Node) || sample.GetProcess() != uint64(s.loop.Process) {
		return stamp.Stamp{}
	}
	// A caller that names no machine may be on this one.
	machine := clock.Machine(req.Stamp.Machine)
	local := machine == s.loop.Machine || machine == 0
	return stamp.Stamp{Sampled: clock.Mono(sample.GetNanos()), Elapsed: time.Duration(req.Stamp.ElapsedNanos), Local: local}
}

// finishedRead is a read that has run under the grant before, and has yet to be answered.
type finishedRead struct {
	Request
	resp   *api.Response
	shared *SharedState
	before *Grant
	watch  Stopwatch
}

// read reports whether this node has taken q on. It then answers q or routes it afresh,
// now or once a peer's clock has been read.
//
// It checks the grant on both sides of the read. The one before shows that the engine has
// every write that this node has acknowledged. The one after shows that no snapshot, split
// or removal has touched the keys, however long the goroutine was held up. With a stamp, it
// also shows that no other node had taken over when the read began, even if this machine has
// been frozen.
func (s *Server) read(q *Request) bool {
	desc, shared := s.Hooks.Find(q.GetSpace(), q.Shape.Key, q.Shape.Before)
	if shared == nil {
		return false
	}
	before := shared.Grant.Load()
	if !before.Valid(s.loop.Clock.Now()) || !q.Shape.In(before.Desc.Span) {
		return false
	}
	watch := s.timeRead(s.Counts.ReadsStarted.Add(1))
	if shared.Grant.Load() == nil {
		// The store may have stopped, too soon to wait for this read.
		s.Counts.ReadsFinished.Add(1)
		return false
	}
	locks := shared.Locks.Load()
	resp, err := locks.Read(q.Request, q.Shape, func() (*api.Response, error) {
		return s.loop.Engine.ReadPaced(q.Request, before.Desc, before.Lost, s.Now(), q.Ticket)
	})
	s.Counts.ReadsFinished.Add(1)
	if s.interrupted(q, err) {
		return true
	}
	if err != nil {
		s.Hooks.ReportDamage(q.GetSpace(), before.Desc.Span, err)
		q.Done(Refusal(api.Code_CODE_UNAVAILABLE, desc, err.Error()))
		return true
	}
	if shared.Locks.Load() != locks {
		return false // The new ones may have let a transaction in.
	}

	q.ran(resp, 0)
	read := finishedRead{Request: *q, resp: resp, shared: shared, before: before, watch: watch}
	switch now, by := s.loop.Clock.Now(), s.stampOf(q.Request); {
	case by.Valid() && shared.confirms(before, now, by):
		s.answerRead(&read)
	case !shared.confirms(before, now, stamp.Stamp{}):
		return false
	case before.Supporters.Alone(before.Desc):
		s.answerRead(&read)
	default:
		s.hold(read)
	}
	return true
}

func (s *Server) answerRead(read *finishedRead) {
	desc, resp := read.before.Desc, read.resp
	read.shared.Requests.Add(1)
	s.noteRead(read.watch, desc.ID, read.Shape.Key)
	resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(desc.ID), uint64(read.before.Sequence), uint32(s.loop.Node)
	resp.RecoveryEpoch, resp.Timestamp = uint64(desc.RecoveryEpoch()), read.shared.Time.Load()
	read.Done(resp)
}
