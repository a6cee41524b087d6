package store

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

// door is the part of a replica that request goroutines use.
type door struct {
	// grant is nil unless the replica holds the lease and the engine has every
	// write from before it.
	grant atomic.Pointer[grant]
	// leader is the leader's node, or zero.
	leader   atomic.Uint32
	requests atomic.Uint64
}

// grant is leave to serve some keys for some time. Only its streaks change.
type grant struct {
	desc     *ranges.Descriptor
	sequence lease.Sequence
	until    clock.Time
	vouchers *vouchers
	// lost is the range's lost keys, as of a write that the engine has.
	lost *keys.Set
}

// valid judges the grant by this machine's clocks alone. That is enough to take a write,
// which the log decides, but a frozen machine passes it, so no read may rest on it.
func (g *grant) valid(now clock.Time) bool { return g.validBy(now, stamp.Stamp{}) }

func (g *grant) validBy(now clock.Time, by stamp.Stamp) bool {
	return g != nil && by.Later(now).Before(g.until) && g.vouchers.stampedMajority(g.desc, now, by)
}

// confirms is the check that follows a read which began under before.
//
// It loads the grant twice. The loop drops a voucher from the grant before it takes a
// promise that names the range, so an unchanged grant shows that no such promise was counted.
func (d *door) confirms(before *grant, now clock.Time, by stamp.Stamp) bool {
	after := d.grant.Load()
	if !after.validBy(now, by) || after.sequence != before.sequence || after.desc != before.desc {
		return false
	}
	again := d.grant.Load()
	return again != nil && again.vouchers == after.vouchers
}

// SampleClock reads this process's clock, for a caller that will stamp its reads.
func (s *Store) SampleClock() *api.ClockSample {
	return &api.ClockSample{NodeId: uint32(s.cfg.Node), Process: uint64(s.cfg.Process), Nanos: int64(s.cfg.Clock.Now().Mono)}
}

// stampOf returns the request's stamp, which is not valid unless it is of this process's clock.
func (s *Store) stampOf(req *api.Request) stamp.Stamp {
	sample := req.GetStamp().GetSample()
	if sample.GetNodeId() != uint32(s.cfg.Node) || sample.GetProcess() != uint64(s.cfg.Process) {
		return stamp.Stamp{}
	}
	// A caller that names no machine may be on this one. Until an upgrade is final that would
	// slow down every read from the previous release's nodes and clients.
	machine := clock.Machine(req.Stamp.Machine)
	local := machine == s.cfg.Machine || machine == 0 && s.cfg.Version.Allows(version.StampsNameMachines)
	return stamp.Stamp{Sampled: clock.Mono(sample.GetNanos()), Elapsed: time.Duration(req.Stamp.ElapsedNanos), Local: local}
}

// finishedRead is a read that has run under the grant before, and has yet to be answered.
type finishedRead struct {
	request
	resp   *api.Response
	door   *door
	before *grant
	watch  stopwatch
}

// read reports whether this node has taken q on. It then answers q or routes it afresh,
// now or once a peer's clock has been read.
//
// It checks the grant on both sides of the read. The one before shows that the engine has
// every write that this node has acknowledged. The one after shows that no snapshot, split
// or removal has touched the keys, however long the goroutine was held up. With a stamp, it
// also shows that no other node had taken over when the read began, even if this machine has
// been frozen.
func (s *Store) read(q *request) bool {
	e, ok := s.index.published.Load().find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		return false
	}
	door := &e.replica.door
	before := door.grant.Load()
	if !before.valid(s.cfg.Clock.Now()) || !q.shape.In(before.desc.Span) {
		return false
	}
	watch := s.timeRead(s.board.readsStarted.Add(1))
	if door.grant.Load() == nil {
		// The store may have stopped, too soon to wait for this read.
		s.board.readsFinished.Add(1)
		return false
	}
	resp, err := s.cfg.Engine.ReadPaced(q.Request, before.desc, before.lost, q.ticket)
	s.board.readsFinished.Add(1)
	if s.interrupted(q, err) {
		return true
	}
	if err != nil {
		s.ReportDamage(q.GetSpace(), before.desc.Span, err)
		q.done(refusal(api.Code_CODE_UNAVAILABLE, e.desc, err.Error()))
		return true
	}

	q.ran(resp, 0)
	read := finishedRead{request: *q, resp: resp, door: door, before: before, watch: watch}
	switch now, by := s.cfg.Clock.Now(), s.stampOf(q.Request); {
	case by.Valid() && door.confirms(before, now, by):
		s.answerRead(&read)
	case !door.confirms(before, now, stamp.Stamp{}):
		return false
	case before.vouchers.alone(before.desc):
		s.answerRead(&read)
	default:
		s.hold(read)
	}
	return true
}

func (s *Store) answerRead(read *finishedRead) {
	desc, resp := read.before.desc, read.resp
	read.door.requests.Add(1)
	s.noteRead(read.watch, desc.ID, read.shape.Key)
	resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(desc.ID), uint64(read.before.sequence), uint32(s.cfg.Node)
	resp.RecoveryEpoch = uint64(desc.RecoveryEpoch())
	read.done(resp)
}
