package checkpoint

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// An idle node logs 1,333 renewals a second, so Extended covers 25 minutes there.
var defaultRetention = loop.Retention{
	Usual:    loop.LogSize{Bytes: 32 << 20, Entries: 100_000},
	Extended: loop.LogSize{Bytes: 1 << 30, Entries: 2_000_000},
	Growth:   loop.LogSize{Bytes: 64 << 20, Entries: 200_000},
}

// postBytes is about what a post takes in the log. Smaller entries bring a checkpoint by their number.
const postBytes = 1 << 10

// RetentionFor lets a write buffer of the given size nearly fill between two checkpoints,
// each of which flushes it. A write takes about a third more room there than in the log.
// If extendedBytes is not zero, it replaces the default, and no other limit is above it.
func RetentionFor(memTableBytes, extendedBytes int64) loop.Retention {
	r := defaultRetention
	r.Growth.Bytes = max(r.Growth.Bytes, memTableBytes*2/3)
	r.Growth.Entries = max(r.Growth.Entries, int(r.Growth.Bytes/postBytes))
	if extendedBytes != 0 {
		r.Usual.Bytes, r.Extended.Bytes, r.Growth.Bytes = min(r.Usual.Bytes, extendedBytes), extendedBytes, min(r.Growth.Bytes, extendedBytes)
	}
	r.Segment.SegmentBytes = 8 << 20
	r.Segment.Spares = int(r.Growth.Bytes / r.Segment.SegmentBytes)
	return r
}

const (
	// extendedFor is how long retention stays extended after its cause has gone.
	extendedFor = 30 * time.Second
	// TidyEvery is the least time between checkpoints that only free space.
	TidyEvery = 10 * time.Second
	// fullDiskGrowth replaces Retention.Growth on a full disk. It is two segments.
	fullDiskGrowth = 16 << 20
	// maxShrink is how much smaller one checkpoint leaves the log than the last did.
	// Syncs share the disk with the deletions, which took 0.8 s for 1 GiB on ext4.
	maxShrink = 96 << 20
	// An entry expires within three of the log's steps, which leaves a fourth for the checkpoint.
	agingSteps = 4
)

// Scheduler starts checkpoints, which flush the engine, since it has no log of its own, and then truncate
// the Raft log. Each node does so by itself, with no entry in any range's log.
type Scheduler struct {
	loop      *loop.Loop
	peers     *peer.Set
	applier   *apply.Applier
	replicas  *replicas.Set
	lifecycle *lifecycle.Service
	repairer  *repair.Service

	running bool
	// Wanted asks for one, though the log has not grown.
	Wanted bool
	LastAt clock.Mono
	// least is the smallest that the log has been since the last one.
	least         loop.LogSize
	extendedUntil clock.Mono
	// left is the size of the log after the last one.
	left int64
	// agedAt is when the log last took a step towards expiry.
	agedAt clock.Mono
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set, applier *apply.Applier, set *replicas.Set, life *lifecycle.Service, repairer *repair.Service) *Scheduler {
	return &Scheduler{loop: l, peers: peers, applier: applier, replicas: set, lifecycle: life, repairer: repairer}
}

func (s *Scheduler) keep() loop.LogSize {
	now := s.loop.Now.Mono
	needed := s.repairer.NeedsLog()
	for _, l := range s.peers.Links {
		needed = needed || l.Shared > 0 && (l.Condition() == health.Silent || l.Behind(now))
	}
	if needed {
		s.extendedUntil = now.Add(extendedFor)
	}
	// On a full disk the log is the only thing that can give way.
	if now < s.extendedUntil && !s.peers.Self.DiskFull {
		return s.loop.Retention.Extended
	}
	keep := s.loop.Retention.Usual
	if expired := s.loop.Log.Expired(); expired > 0 {
		bytes, _ := s.loop.Log.Size()
		keep.Bytes = min(keep.Bytes, bytes-expired)
	}
	return keep
}

// StartIfDue runs on each tick.
func (s *Scheduler) StartIfDue() {
	if now := s.loop.Now.Mono; now.Sub(s.agedAt) >= max(s.loop.Retention.Age/agingSteps, TidyEvery) {
		s.agedAt = now
		s.loop.Log.Age()
	}
	keep, growth := s.keep(), s.loop.Retention.Growth
	if s.peers.Self.DiskFull {
		// A log that has stopped growing would otherwise keep the space that the node needs to take writes again.
		growth.Bytes = min(growth.Bytes, fullDiskGrowth)
	}
	bytes, entries := s.loop.Log.Size()
	s.least = loop.LogSize{Bytes: min(s.least.Bytes, bytes), Entries: min(s.least.Entries, entries)}
	grown := bytes-s.least.Bytes > growth.Bytes || entries-s.least.Entries > growth.Entries
	expired := bytes > keep.Bytes && s.loop.Log.Expired() > 0
	untidy := s.Wanted || expired || s.lifecycle.AnyGarbage() || bytes-keep.Bytes > growth.Bytes || entries-keep.Entries > growth.Entries
	if s.running || !grown && (!untidy || s.loop.Now.Mono.Sub(s.LastAt) < TidyEvery) {
		return
	}
	s.running, s.LastAt, s.least = true, s.loop.Now.Mono, loop.LogSize{Bytes: bytes, Entries: entries}
	garbage, all := s.lifecycle.TakeGarbage(), s.replicas.All()
	s.Wanted = false

	saved := make([]uint64, len(all))
	for i, e := range all {
		e.Replica.Cursor.SaveProgress(&e.Replica.State)
		saved[i] = e.Replica.Cursor.Saved
	}
	flush := func() error {
		// Keeping IDs for longer costs only space, so a failure here must not stop the node.
		if err := s.loop.Engine.ForgetIDs(clock.Time{Wall: s.peers.Now(), Mono: s.loop.Clock.Now().Mono}); err != nil {
			s.loop.Logger.Warn("cannot forget old request IDs", "error", err)
		}
		return s.loop.Engine.Flush()
	}
	s.applier.AfterAll(func() {
		for i, e := range all {
			if s.repairer.Borrowers.HoldBack(e.Desc) {
				saved[i] = e.Replica.Durable // Its log is all that has the entries that wait.
			}
		}
		s.lifecycle.CountGC(garbage, func() {
			s.loop.Work(loop.ChoreLane, flush, func() {
				for i, e := range all {
					e.Replica.Durable = saved[i]
				}
				s.finishCheckpoint(garbage)
			})
		})
	})
}

func (s *Scheduler) finishCheckpoint(garbage []raftlog.Key) {
	s.lifecycle.DropLogs(garbage)
	keep := s.keep()
	if !s.peers.Self.DiskFull {
		keep.Bytes = max(keep.Bytes, s.left-maxShrink)
	}
	s.loop.Log.Truncate(keep.Bytes, keep.Entries, s.truncatable())
	s.left, _ = s.loop.Log.Size()
	s.running = false
	s.loop.Counters.Checkpoints++
}

// truncatable returns the function that gives the last entry of each log that nobody needs.
func (s *Scheduler) truncatable() func(raftlog.Key) uint64 {
	limit := s.loop.Retention.Extended
	if bytes, entries := s.loop.Log.Size(); s.peers.Self.DiskFull || bytes > repair.MaxHeld*limit.Bytes || entries > repair.MaxHeld*limit.Entries {
		return s.lifecycle.Durable
	}
	return func(key raftlog.Key) uint64 {
		through := s.lifecycle.Durable(key)
		if r := s.replicas.Get(key.Range); r != nil {
			through = min(through, repair.HeldAfter(r))
		}
		return through
	}
}

// SkipBadEntries follows a load that found the log damaged. The entries had been applied,
// so once the engine has flushed them nothing here needs them, and the follower that did
// is sent a snapshot instead. Until then each load fails again, and asks for a checkpoint.
func (s *Scheduler) SkipBadEntries(r *replicas.Replica, damage error) {
	s.Wanted = true
	if r.Group.Forget(s.lifecycle.Durable(r.Group.Key())) {
		s.loop.Logger.Error("some applied entries of the log are damaged, and have been dropped: check the disk", "range", r.State.Desc.ID, "error", damage)
	}
}
