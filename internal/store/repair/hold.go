package repair

import (
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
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
	// MaxHeld times its extended size, since its index must fit in memory.
	MaxHeld = 8
	// worthAwaiting is the size from which a new leader waits for its predecessor's snapshot.
	worthAwaiting = 16 << 20

	// slowedWrites is the bytes a second that a range may write once it has outrun its
	// snapshot by the log's extended size. The slowest catching up is over twice as fast.
	slowedWrites = 512 << 10
	// maxWriteDebt bounds the wait that follows a burst of large writes.
	maxWriteDebt = 4 * slowedWrites
)

// Hold keeps a range's log after index, for the sake of one follower.
type Hold struct {
	follower ranges.ReplicaID
	Index    uint64
	// sender is the node that last announced it, which may be this one.
	sender ranges.NodeID
	// sending is set while the snapshot is being sent from here, and Installed once it has landed.
	sending   *outgoing
	Installed bool
	// The hold ends at until. This node tells the others of it up to announceUntil.
	until, announcedAt, announceUntil clock.Mono
	// written and applied are the replica's, as of when the hold began.
	written, applied uint64
}

// holds are one replica's.
type holds struct {
	all []*Hold
	// slowed means that writes are refused while the replica has written more than allowed.
	slowed  bool
	allowed int64
}

func (hs *holds) find(follower ranges.ReplicaID) *Hold {
	if i := slices.IndexFunc(hs.all, func(h *Hold) bool { return h.follower == follower }); i >= 0 {
		return hs.all[i]
	}
	return nil
}

// HoldLog makes or renews the hold for a follower.
func (r *Upkeep) HoldLog(follower ranges.ReplicaID, index uint64, sender ranges.NodeID) *Hold {
	s, hs := r.service, &r.holds
	h := hs.find(follower)
	if h == nil {
		if len(hs.all) == 0 {
			s.holding = append(s.holding, r)
		}
		h = &Hold{follower: follower, announcedAt: s.loop.Now.Mono, written: r.Written, applied: r.State.Applied.Index}
		hs.all = append(hs.all, h)
	}
	h.Index, h.sender, h.until = index, sender, s.loop.Now.Mono.Add(holdLasts)
	return h
}

// holdForSnapshot precedes the pinning of o's data.
func (r *Upkeep) holdForSnapshot(o *outgoing) {
	h := r.HoldLog(o.to.ID, r.Group.Committed().Index, r.service.loop.Node)
	h.sending, h.Installed = o, false
	o.heldAt = h.announcedAt
}

// settleHold follows the end of o, which has brought its target to index, or failed if that is zero.
func (r *Upkeep) settleHold(o *outgoing, index uint64) {
	h, now := r.holds.find(o.to.ID), r.service.loop.Now.Mono
	if h == nil || h.sending != o {
		return
	}
	if h.sending, h.Installed = nil, index != 0; !h.Installed {
		return
	}
	h.Index, h.until = index, now.Add(holdLasts)
	if announced := h.announcedAt != o.heldAt; announced || r.Leadership() == nil {
		h.announceUntil = h.until
		r.announce(h)
	}
}

// sentByAnother reports whether a snapshot is on its way to follower from an earlier leader.
// A second would share its link, and both would land later. A small range is sent again all the
// same, since that costs little and the earlier leader's link may be slow.
func (r *Upkeep) sentByAnother(follower ranges.ReplicaID) bool {
	s, h := r.service, r.holds.find(follower)
	return h != nil && !h.Installed && h.sender != s.loop.Node && !r.State.Desc.System() && r.State.Size >= worthAwaiting &&
		s.peers.Node(h.sender).Condition != health.Silent
}

func (r *Upkeep) announce(h *Hold) {
	h.announcedAt = r.service.loop.Now.Mono
	body := wire.AppendBool(wire.Append(nil, h.follower), h.Installed)
	for _, member := range r.State.Desc.Replicas {
		if member.ID != r.Self && member.ID != h.follower {
			r.Correspondent(member).Send(peer.HoldTopic, h.Index, body)
		}
	}
}

func (r *Upkeep) hearHold(a *peer.OutOfBand) {
	var follower ranges.ReplicaID
	wire.Read(&a.Body, &follower)
	installed := a.Body.Bool()
	if _, member := r.State.Desc.Replica(follower); a.Malformed() || !member {
		return
	}
	if h := r.holds.find(follower); h != nil && h.sending != nil && !installed {
		h.Index = min(h.Index, a.Index) // Either of the two snapshots may land first.
		return
	}
	h := r.HoldLog(follower, a.Index, a.Sender.Node)
	h.Installed = installed
	r.FollowCatchUp(h)
}

// FollowCatchUp has a leader keep a hold up, and move it along, until its follower has caught up.
func (r *Upkeep) FollowCatchUp(h *Hold) {
	if r.Leadership() == nil || !h.Installed {
		return
	}
	s, all := r.service, r.FollowerStates()
	i := slices.IndexFunc(all, func(f consensus.Follower) bool { return f.Replica == h.follower })
	switch {
	case i < 0 || r.Leadership().Followers.CaughtUp(all[i]) || s.peers.Node(r.Member(h.follower).Node).Condition == health.Silent:
	case !all[i].NeedsSnapshot:
		// The next leader may take the hold for an acknowledgement, and shares only our committed entries.
		r.HoldLog(h.follower, max(h.Index, min(all[i].Match, r.Group.Committed().Index)), s.loop.Node)
		h.announceUntil = s.loop.Now.Mono.Add(announceEvery)
	case all[i].Match < h.Index && h.Index <= r.Group.Committed().Index:
		// Another node sent the snapshot. A deposed leader's log may differ from it past the
		// commit index, and must not count it as an acknowledgement of that.
		r.Group.Installed(h.follower, h.Index)
	}
}

// tendHolds runs on each tick.
func (s *Service) tendHolds() {
	now := s.loop.Now.Mono
	s.holding = slices.DeleteFunc(s.holding, func(r *Upkeep) bool {
		if r.Closed {
			return true
		}
		hs := &r.holds
		for _, h := range hs.all {
			if h.sending != nil && !h.sending.forsaken {
				h.until, h.announceUntil = now.Add(holdLasts), now+1
			}
			r.FollowCatchUp(h)
			if now < h.announceUntil && now.Sub(h.announcedAt) >= announceEvery {
				r.announce(h)
			}
		}
		hs.all = slices.DeleteFunc(hs.all, func(h *Hold) bool { return now >= h.until })
		r.paceWrites()
		return len(hs.all) == 0
	})
}

// paceWrites slows a range that has outrun a snapshot, so that its target is sure to catch up.
func (r *Upkeep) paceWrites() {
	const step = int64(slowedWrites * health.Tick / time.Second)
	hs, limit, written := &r.holds, r.service.loop.Retention.Extended, int64(r.Written)
	slowed := slices.ContainsFunc(hs.all, func(h *Hold) bool {
		return int64(r.Written-h.written) > limit.Bytes || int(r.State.Applied.Index-h.applied) > limit.Entries
	})
	if slowed && !hs.slowed {
		hs.allowed = written
		if r.Leadership() != nil {
			r.service.loop.Logger.Warn("slowing a range's writes until its repair has caught up", "range", r.State.Desc.ID, "span", r.State.Desc.Span)
		}
	}
	hs.slowed, hs.allowed = slowed, min(max(hs.allowed, written-maxWriteDebt), written)+step
}

// OutrunsRepair reports whether the range must take no write just now.
func (r *Upkeep) OutrunsRepair() bool {
	return r.holds.slowed && int64(r.Written) >= r.holds.allowed
}

// Slowed reports whether the range's writes are being paced.
func (r *Upkeep) Slowed() bool { return r.holds.slowed }

// HeldAfter returns the last entry of r's log that no snapshot needs.
func HeldAfter(r *replicas.Replica) uint64 {
	through := uint64(math.MaxUint64)
	for _, h := range Of(r).holds.all {
		through = min(through, h.Index)
	}
	return through
}

// NeedsLog reports whether a repair is pending, which a longer log may make cheaper.
func (s *Service) NeedsLog() bool { return len(s.snapshots.wanted)+len(s.damaged) > 0 }
