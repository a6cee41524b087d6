package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A snapshot is of use only if the log still reaches back to it when it lands. Otherwise
// another follows, and under steady writes none of a huge key group would ever be the last. So
// every replica holds the log for a snapshot, since any of them may lead by then, until its
// target has caught up. Holds are advice: one that is lost costs a snapshot, and nothing else.
const (
	// announceEvery is how often the other replicas are told of a hold. Most snapshots are
	// over before the first time. holdLasts outlasts two lost announcements.
	announceEvery = time.Second
	holdLasts     = 3*announceEvery + announceEvery/2
	// Holds keep whole segments, with other ranges' entries. They give way once the log is
	// maxHeld times its extended size, since its index must fit in memory.
	maxHeld = 8
	// worthAwaiting is the size from which a new leader waits for its predecessor's snapshot.
	worthAwaiting = 16 << 20

	// slowedWrites is the bytes a second that a range may write once it has outrun its
	// snapshot by the log's extended size. The slowest catching up is over twice as fast.
	slowedWrites = 512 << 10
	// maxWriteDebt bounds the wait that follows a burst of large writes.
	maxWriteDebt = 4 * slowedWrites
)

// hold keeps a range's log after index, for the sake of one follower.
type hold struct {
	follower ranges.ReplicaID
	index    uint64
	// sender is the node that last announced it, which may be this one.
	sender ranges.NodeID
	// sending is set while the snapshot is being sent from here, and installed once it has landed.
	sending   *outgoing
	installed bool
	// The hold ends at until. This node tells the others of it up to announceUntil.
	until, announcedAt, announceUntil clock.Mono
	// written and applied are the replica's, as of when the hold began.
	written, applied uint64
}

// holds are one replica's.
type holds struct {
	all []*hold
	// slowed means that writes are refused while the replica has written more than allowed.
	slowed  bool
	allowed int64
}

func (hs *holds) find(follower ranges.ReplicaID) *hold {
	if i := slices.IndexFunc(hs.all, func(h *hold) bool { return h.follower == follower }); i >= 0 {
		return hs.all[i]
	}
	return nil
}

// holdLog makes or renews the hold for a follower.
func (r *localReplica) holdLog(follower ranges.ReplicaID, index uint64, sender ranges.NodeID) *hold {
	s, hs := r.store, &r.upkeep.holds
	h := hs.find(follower)
	if h == nil {
		if len(hs.all) == 0 {
			s.repairs.holding = append(s.repairs.holding, r)
		}
		h = &hold{follower: follower, announcedAt: s.now.Mono, written: r.written, applied: r.state.Applied.Index}
		hs.all = append(hs.all, h)
	}
	h.index, h.sender, h.until = index, sender, s.now.Mono.Add(holdLasts)
	return h
}

// holdForSnapshot precedes the pinning of o's data.
func (r *localReplica) holdForSnapshot(o *outgoing) {
	h := r.holdLog(o.to.ID, r.group.Committed().Index, r.store.cfg.Node)
	h.sending, h.installed = o, false
	o.heldAt = h.announcedAt
}

// settleHold follows the end of o, which has brought its target to index, or failed if that is zero.
func (r *localReplica) settleHold(o *outgoing, index uint64) {
	h, now := r.upkeep.holds.find(o.to.ID), r.store.now.Mono
	if h == nil || h.sending != o {
		return
	}
	if h.sending, h.installed = nil, index != 0; !h.installed {
		return
	}
	h.index, h.until = index, now.Add(holdLasts)
	if announced := h.announcedAt != o.heldAt; announced || r.tenure == nil {
		h.announceUntil = h.until
		r.announce(h)
	}
}

// sentByAnother reports whether a snapshot is on its way to follower from an earlier leader.
// A second would share its link, and both would land later. A small range is sent again all the
// same, since that costs little and the earlier leader's link may be slow.
func (r *localReplica) sentByAnother(follower ranges.ReplicaID) bool {
	s, h := r.store, r.upkeep.holds.find(follower)
	return h != nil && !h.installed && h.sender != s.cfg.Node && !r.state.Desc.System() && r.state.Size >= worthAwaiting &&
		s.node(h.sender).Condition != health.Silent
}

func (r *localReplica) announce(h *hold) {
	h.announcedAt = r.store.now.Mono
	body := wire.AppendBool(wire.Append(nil, h.follower), h.installed)
	for _, member := range r.state.Desc.Replicas {
		if member.ID != r.self && member.ID != h.follower {
			r.correspondent(member).send(holdTopic, h.index, body)
		}
	}
}

func (r *localReplica) hearHold(a *aside) {
	var follower ranges.ReplicaID
	wire.Read(&a.body, &follower)
	installed := a.body.Bool()
	if _, member := r.state.Desc.Replica(follower); a.malformed() || !member {
		return
	}
	if h := r.upkeep.holds.find(follower); h != nil && h.sending != nil && !installed {
		h.index = min(h.index, a.index) // Either of the two snapshots may land first.
		return
	}
	h := r.holdLog(follower, a.index, a.sender.node)
	h.installed = installed
	r.followCatchUp(h)
}

// followCatchUp has a leader keep a hold up, and move it along, until its follower has caught up.
func (r *localReplica) followCatchUp(h *hold) {
	if r.tenure == nil || !h.installed {
		return
	}
	s, all := r.store, r.followerStates()
	i := slices.IndexFunc(all, func(f consensus.Follower) bool { return f.Replica == h.follower })
	switch {
	case i < 0 || r.caughtUp(all[i]) || s.node(r.member(h.follower).Node).Condition == health.Silent:
	case !all[i].NeedsSnapshot:
		// The next leader may take the hold for an acknowledgement, and shares only our committed entries.
		r.holdLog(h.follower, max(h.index, min(all[i].Match, r.group.Committed().Index)), s.cfg.Node)
		h.announceUntil = s.now.Mono.Add(announceEvery)
	case all[i].Match < h.index && h.index <= r.group.Committed().Index:
		// Another node sent the snapshot. A deposed leader's log may differ from it past the
		// commit index, and must not count it as an acknowledgement of that.
		r.group.Installed(h.follower, h.index)
	}
}

// tendHolds runs on each beat.
func (s *Store) tendHolds() {
	now := s.now.Mono
	s.repairs.holding = slices.DeleteFunc(s.repairs.holding, func(r *localReplica) bool {
		if r.closed {
			return true
		}
		hs := &r.upkeep.holds
		for _, h := range hs.all {
			if h.sending != nil && !h.sending.forsaken {
				h.until, h.announceUntil = now.Add(holdLasts), now+1
			}
			r.followCatchUp(h)
			if now < h.announceUntil && now.Sub(h.announcedAt) >= announceEvery {
				r.announce(h)
			}
		}
		hs.all = slices.DeleteFunc(hs.all, func(h *hold) bool { return now >= h.until })
		r.paceWrites()
		return len(hs.all) == 0
	})
}

// paceWrites slows a range that has outrun a snapshot, so that its target is sure to catch up.
func (r *localReplica) paceWrites() {
	const step = int64(slowedWrites * health.Beat / time.Second)
	hs, limit, written := &r.upkeep.holds, r.store.cfg.Retention.Extended, int64(r.written)
	slowed := slices.ContainsFunc(hs.all, func(h *hold) bool {
		return int64(r.written-h.written) > limit.Bytes || int(r.state.Applied.Index-h.applied) > limit.Entries
	})
	if slowed && !hs.slowed {
		hs.allowed = written
		if r.tenure != nil {
			r.store.cfg.Logger.Warn("slowing a range's writes until its repair has caught up", "range", r.state.Desc.ID, "span", r.state.Desc.Span)
		}
	}
	hs.slowed, hs.allowed = slowed, min(max(hs.allowed, written-maxWriteDebt), written)+step
}

// outrunsRepair reports whether the range must take no write just now.
func (r *localReplica) outrunsRepair() bool {
	return r.upkeep.holds.slowed && int64(r.written) >= r.upkeep.holds.allowed
}

// truncatable returns the function that gives the last entry of each log that nobody needs.
func (s *Store) truncatable() func(raftlog.Key) uint64 {
	limit := s.cfg.Retention.Extended
	if bytes, entries := s.log.Size(); s.self.diskFull || bytes > maxHeld*limit.Bytes || entries > maxHeld*limit.Entries {
		return s.durable
	}
	return func(key raftlog.Key) uint64 {
		through := s.durable(key)
		if r := s.replicas[key.Range]; r != nil {
			for _, h := range r.upkeep.holds.all {
				through = min(through, h.index)
			}
		}
		return through
	}
}
