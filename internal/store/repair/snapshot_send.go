package repair

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A snapshot pins the engine's memory while it is sent, and shares the node's rate
// limit with the others. A few at once hide the round trips of small ones.
const (
	maxSnapshotsOut    = 12
	maxSnapshotsToPeer = 4
	// A small one spends nearly all its time waiting for round trips and for a flush, which many can share.
	// So those that a majority waits for go further. Two senders then fill what a receiver takes at once.
	maxSmallToPeer, smallRange = 24, 1 << 20
	// Until one has reached a peer quickly, they go there singly. Several on a slow link all finish
	// late, and bury the urgent ones that come after them. A quick one takes less than
	// quickSnapshot beyond the time for its bytes at quickRate a second.
	quickSnapshot, quickRate = 2 * time.Second, 16e6
	// hugeRange is more than a range that can split has by default.
	hugeRange = 128 << 20
)

// snapshots tracks those on their way out.
type snapshots struct {
	queue, sending []*outgoing
	// wanted has a key for each follower in either list.
	wanted map[raftlog.Key]bool
	// stirred means that the queue may have one that can start.
	stirred bool
}

type outgoing struct {
	replica    *Upkeep
	leadership *replicas.Leadership
	to         ranges.Replica
	// spare is how many caught-up voters the range had when it was queued.
	spare int
	// forsaken means that another may be sent without waiting for this one's end.
	forsaken bool
	// heldAt is when its hold was made or last announced, as of its start.
	heldAt clock.Mono
}

func (o *outgoing) key() raftlog.Key {
	return raftlog.Key{Range: o.replica.State.Desc.ID, Replica: o.to.ID}
}

// urgent reports whether the range may have no majority without it.
func (o *outgoing) urgent() bool { return o.spare < len(o.replica.State.Desc.Replicas)/2 }

func (q *snapshots) forsake(o *outgoing) {
	if !o.forsaken {
		o.forsaken = true
		delete(q.wanted, o.key())
	}
}

// ForsakeAll follows a node's falling silent. Those on their way there may hang for
// long after it is back, and a range may have no majority without them.
func (s *Service) ForsakeAll(to ranges.NodeID) {
	q := &s.snapshots
	for _, o := range q.sending {
		if o.to.Node == to {
			q.forsake(o)
			q.stirred = true
		}
	}
}

// WantSnapshot queues one for another replica of r's range, unless it has one coming.
func (r *Upkeep) WantSnapshot(id ranges.ReplicaID) {
	o, q := &outgoing{replica: r, leadership: r.Leadership(), to: r.Member(id)}, &r.service.snapshots
	if q.wanted[o.key()] || r.Damaged() || r.sentByAnother(id) {
		return
	}
	for _, f := range r.Group.Followers(nil) {
		if r.Leadership() != nil && r.Member(f.Replica).Votes() && r.Leadership().Followers.CaughtUp(f) {
			o.spare++
		}
	}
	if r.State.Desc.System() {
		o.spare = -1
	}
	if q.wanted == nil {
		q.wanted = make(map[raftlog.Key]bool)
	}
	q.wanted[o.key()], q.queue, q.stirred = true, append(q.queue, o), true
}

// StartSnapshots sends system ranges first, then those closest to losing their
// majority. One that fails is queued again by the next check of its follower.
func (s *Service) StartSnapshots() {
	s.delay.longestSync = max(s.delay.longestSync, s.loop.Pulse.SyncTook)
	q := &s.snapshots
	if !q.stirred {
		return
	}
	q.stirred = false
	slices.SortStableFunc(q.queue, func(a, b *outgoing) int { return cmp.Compare(a.spare, b.spare) })
	q.queue = slices.DeleteFunc(q.queue, func(o *outgoing) bool {
		r := o.replica
		if r.Closed || r.Damaged() || r.Leadership() != o.leadership || r.State.Desc.Removed(o.to.ID) || r.sentByAnother(o.to.ID) {
			delete(q.wanted, o.key())
			return true
		}
		if !s.hasRoomFor(o) {
			return false
		}
		if s.peers.Node(o.to.Node).Condition == health.Silent {
			delete(q.wanted, o.key())
		} else {
			s.sendSnapshot(o)
		}
		return true
	})
}

// hasRoomFor reports whether o may go beside those that are being sent.
func (s *Service) hasRoomFor(o *outgoing) bool {
	desc, toPeer, awaited := o.replica.State.Desc, 0, 0
	for _, other := range s.snapshots.sending {
		// Side by side they would share the rate, and the first of them may be all that a majority
		// will need. But one that is needed already does not wait for one that began at leisure.
		if other.replica == o.replica && !other.forsaken && o.replica.State.Size >= hugeRange && (other.urgent() || !o.urgent()) {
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
	l := s.peers.Links.Find(o.to.Node)
	if st := &o.replica.State; o.urgent() && !st.Unmeasured && st.Size <= smallRange && l != nil && l.QuickSnapshots && toPeer < maxSmallToPeer {
		return true
	}
	return desc.System() || len(s.snapshots.sending) < maxSnapshotsOut && toPeer < maxSnapshotsToPeer &&
		(awaited == 0 || o.urgent() || l != nil && l.QuickSnapshots)
}

func (s *Service) sendSnapshot(o *outgoing) {
	r, began := o.replica, s.loop.Now.Mono
	s.snapshots.sending = append(s.snapshots.sending, o)
	if r.Leadership() != nil {
		r.Leadership().Followers.WatchFollowers()
	}
	r.holdForSnapshot(o)
	r.confirmCopy(o.to.ID, func(snap *state.Snapshot, err error) {
		if err != nil {
			s.finishSnapshot(o, began, 0, err)
			return
		}
		snap.To, snap.Urgent = o.to.ID, o.urgent()
		s.loop.Network.SendSnapshot(o.to.Node, snap, func(err error) {
			snap.Close()
			s.loop.Post(func() { s.finishSnapshot(o, began, snap.State.Applied.Index, err) }, nil)
		})
	})
}

// quickTime returns the time within which a snapshot of so many bytes shows that its link has room for more.
func quickTime(bytes int64) time.Duration {
	return quickSnapshot + time.Duration(float64(bytes)/quickRate*float64(time.Second))
}

// finishSnapshot takes the fate of one that was to bring its replica to the given entry.
func (s *Service) finishSnapshot(o *outgoing, began clock.Mono, index uint64, err error) {
	q, r := &s.snapshots, o.replica
	q.sending, q.stirred = slices.DeleteFunc(q.sending, func(other *outgoing) bool { return other == o }), true
	q.forsake(o)
	if l := s.peers.Links.Find(o.to.Node); l != nil && !r.State.Desc.System() {
		l.QuickSnapshots = err == nil && s.loop.Now.Mono.Sub(began) < quickTime(r.State.Size)
	}
	if err != nil {
		r.settleHold(o, 0)
		s.loop.Counters.FailedSnapshots++
		s.loop.Logger.Debug("snapshot failed", "range", r.State.Desc.ID, "peer", o.to.Node, "error", err)
		return
	}
	s.loop.Counters.SnapshotsSent++
	r.settleHold(o, index)
	if r.Leadership() != nil {
		delete(r.Leadership().Followers.DamagedUntil, o.to.ID)
		r.Group.Installed(o.to.ID, index)
	} else if o.leadership == nil {
		r.Election().VoterFilled(o.to.ID)
	}
}

// SnapshotWanted reports whether one is queued for the follower, or on its way there.
func (r *Upkeep) SnapshotWanted(follower ranges.ReplicaID) bool {
	return r.service.snapshots.wanted[raftlog.Key{Range: r.State.Desc.ID, Replica: follower}]
}
