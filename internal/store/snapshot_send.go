package store

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// A snapshot pins the engine's memory while it is sent, and shares the node's rate
// limit with the others. A few at once hide the round trips of small ones.
const (
	maxSnapshotsOut    = 12
	maxSnapshotsToPeer = 4
	// Until one has reached a peer within quickSnapshot, they go there singly. Several
	// on a slow link all finish late, and bury the urgent ones that come after them.
	quickSnapshot = 2 * time.Second
	// hugeRange is more than a range that can split has by default.
	hugeRange = 128 << 20
)

// snapshots tracks those on their way in and out.
type snapshots struct {
	queue, sending []*outgoing
	// wanted has a key for each follower in either list.
	wanted map[raftlog.Key]bool
	// stirred means that the queue may have one that can start.
	stirred bool

	incoming []*incoming
	// installs lists the ranges being replaced, as they were and as they will be.
	installs []*ranges.Descriptor
}

type outgoing struct {
	replica *localReplica
	tenure  *tenure
	to      ranges.Replica
	// spare is how many caught-up voters the range had when it was queued.
	spare int
	// forsaken means that another may be sent without waiting for this one's end.
	forsaken bool
	// heldAt is when its hold was made or last announced, as of its start.
	heldAt clock.Mono
}

func (o *outgoing) key() raftlog.Key {
	return raftlog.Key{Range: o.replica.state.Desc.ID, Replica: o.to.ID}
}

// urgent reports whether the range may have no majority without it.
func (o *outgoing) urgent() bool { return o.spare < len(o.replica.state.Desc.Replicas)/2 }

func (q *snapshots) forsake(o *outgoing) {
	if !o.forsaken {
		o.forsaken = true
		delete(q.wanted, o.key())
	}
}

// forsakeAll follows a node's falling silent. Those on their way there may hang for
// long after it is back, and a range may have no majority without them.
func (q *snapshots) forsakeAll(to ranges.NodeID) {
	for _, o := range q.sending {
		if o.to.Node == to {
			q.forsake(o)
			q.stirred = true
		}
	}
}

// wantSnapshot queues one for another replica of r's range, unless it has one coming.
func (s *Store) wantSnapshot(r *localReplica, id ranges.ReplicaID) {
	o, q := &outgoing{replica: r, tenure: r.tenure, to: r.member(id)}, &s.snapshots
	if q.wanted[o.key()] || r.damaged() || r.sentByAnother(id) {
		return
	}
	for _, f := range r.group.Followers(nil) {
		if r.tenure != nil && r.member(f.Replica).Votes() && r.caughtUp(f) {
			o.spare++
		}
	}
	if r.state.Desc.System() {
		o.spare = -1
	}
	if q.wanted == nil {
		q.wanted = make(map[raftlog.Key]bool)
	}
	q.wanted[o.key()], q.queue, q.stirred = true, append(q.queue, o), true
}

// startSnapshots sends system ranges first, then those closest to losing their
// majority. One that fails is queued again by the next check of its follower.
func (s *Store) startSnapshots() {
	q := &s.snapshots
	if !q.stirred {
		return
	}
	q.stirred = false
	slices.SortStableFunc(q.queue, func(a, b *outgoing) int { return cmp.Compare(a.spare, b.spare) })
	q.queue = slices.DeleteFunc(q.queue, func(o *outgoing) bool {
		r := o.replica
		if r.closed || r.damaged() || r.tenure != o.tenure || r.state.Desc.Removed(o.to.ID) || r.sentByAnother(o.to.ID) {
			delete(q.wanted, o.key())
			return true
		}
		if !s.hasRoomFor(o) {
			return false
		}
		if s.node(o.to.Node).Condition == health.Silent {
			delete(q.wanted, o.key())
		} else {
			s.sendSnapshot(o)
		}
		return true
	})
}

// hasRoomFor reports whether o may go beside those that are being sent.
func (s *Store) hasRoomFor(o *outgoing) bool {
	desc, toPeer, awaited := o.replica.state.Desc, 0, 0
	for _, other := range s.snapshots.sending {
		// Side by side they would share the rate, and the first of them may be all that a majority
		// will need. But one that is needed already does not wait for one that began at leisure.
		if other.replica == o.replica && !other.forsaken && o.replica.state.Size >= hugeRange && (other.urgent() || !o.urgent()) {
			return false
		}
		if other.to.Node == o.to.Node {
			toPeer++
			if !other.forsaken {
				awaited++
			}
		}
	}
	// A range with no majority cannot wait for the end of a large one.
	l := s.links.find(o.to.Node)
	return desc.System() || len(s.snapshots.sending) < maxSnapshotsOut && toPeer < maxSnapshotsToPeer &&
		(awaited == 0 || o.urgent() || l != nil && l.quickSnapshots)
}

func (s *Store) sendSnapshot(o *outgoing) {
	r, began := o.replica, s.now.Mono
	s.snapshots.sending = append(s.snapshots.sending, o)
	if r.tenure != nil {
		r.watchFollowers()
	}
	r.holdForSnapshot(o)
	r.confirmCopy(o.to.ID, func(snap *state.Snapshot, err error) {
		if err != nil {
			s.finishSnapshot(o, began, 0, err)
			return
		}
		snap.To, snap.Urgent, snap.Doubted = o.to.ID, o.urgent(), r.sendsDoubted()
		s.cfg.Network.SendSnapshot(o.to.Node, snap, func(err error) {
			snap.Close()
			s.inbox.post(func() { s.finishSnapshot(o, began, snap.State.Applied.Index, err) }, nil)
		})
	})
}

// finishSnapshot takes the fate of one that was to bring its replica to the given entry.
func (s *Store) finishSnapshot(o *outgoing, began clock.Mono, index uint64, err error) {
	q, r := &s.snapshots, o.replica
	q.sending, q.stirred = slices.DeleteFunc(q.sending, func(other *outgoing) bool { return other == o }), true
	q.forsake(o)
	if l := s.links.find(o.to.Node); l != nil && !r.state.Desc.System() {
		l.quickSnapshots = err == nil && s.now.Mono.Sub(began) < quickSnapshot
	}
	if err != nil {
		r.settleHold(o, 0)
		s.counters.FailedSnapshots++
		s.cfg.Logger.Debug("snapshot failed", "range", r.state.Desc.ID, "peer", o.to.Node, "error", err)
		return
	}
	s.counters.SnapshotsSent++
	r.settleHold(o, index)
	if r.tenure != nil {
		delete(r.tenure.followers.damagedUntil, o.to.ID)
		r.group.Installed(o.to.ID, index)
	} else if o.tenure == nil {
		r.keeping.restraint = 0 // A candidate sent it for the sake of a vote.
		r.poke()
	}
}
