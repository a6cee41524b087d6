package store

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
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
}

func (g *grant) valid(now clock.Time) bool {
	return g != nil && now.Before(g.until) && g.vouchers.majority(g.desc, now)
}

// stillGrants is the check that follows a read which began under before.
func (d *door) stillGrants(before *grant, c clock.Clock) bool {
	after := d.grant.Load()
	return after.valid(c.Now()) && after.sequence == before.sequence && after.desc == before.desc
}

// read returns nil unless this node may answer q.
//
// It checks the grant on both sides of the read. The one before shows that the
// engine has every write acknowledged so far. The one after, with a fresh clock,
// shows that no other node can have served meanwhile, and that no snapshot, split
// or removal has touched the keys, however long the goroutine was held up.
func (s *Store) read(q *request) *api.Response {
	e, ok := s.index.published.Load().find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		return nil
	}
	door := &e.replica.door
	before := door.grant.Load()
	if !before.valid(s.cfg.Clock.Now()) || !q.shape.In(before.desc.Span) {
		return nil
	}
	watch := s.timeRead(s.board.readsStarted.Add(1))
	if door.grant.Load() == nil {
		// The store may have stopped, too soon to wait for this read.
		s.board.readsFinished.Add(1)
		return nil
	}
	resp, err := s.cfg.Engine.Read(q.Request, before.desc)
	s.board.readsFinished.Add(1)
	if err != nil {
		s.inbox.post(func() { s.fail(err) }, nil)
		return refusal(api.Code_CODE_UNAVAILABLE, e.desc, err.Error())
	}
	if !door.stillGrants(before, s.cfg.Clock) {
		return nil
	}
	door.requests.Add(1)
	s.noteRead(watch, before.desc.ID, q.shape.Key)
	resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(before.desc.ID), uint64(before.sequence), uint32(s.cfg.Node)
	return resp
}
