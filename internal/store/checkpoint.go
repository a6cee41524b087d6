package store

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Retention says how much of its log a node keeps.
type Retention struct {
	// Usual applies while every peer is keeping up. Extended applies otherwise, so
	// that a node that was away for minutes needs entries and not snapshots.
	Usual, Extended LogSize
	// Growth is how much the log grows between checkpoints, and so about how much a
	// restart has to apply again.
	Growth  LogSize
	Segment raftlog.Options
}

// LogSize is passed when either figure is. Entries cost memory, for their index.
type LogSize struct {
	Bytes   int64
	Entries int
}

// An idle node logs 1,333 renewals a second, so Extended covers 25 minutes there.
var defaultRetention = Retention{
	Usual:    LogSize{Bytes: 32 << 20, Entries: 100_000},
	Extended: LogSize{Bytes: 1 << 30, Entries: 2_000_000},
	Growth:   LogSize{Bytes: 64 << 20, Entries: 200_000},
}

// retentionFor lets a write buffer of the given size nearly fill between two checkpoints,
// each of which flushes it. A write takes about a third more room there than in the log.
// If extendedBytes is not zero, it replaces the default, and no other limit is above it.
func retentionFor(memTableBytes, extendedBytes int64) Retention {
	r := defaultRetention
	r.Growth.Bytes = max(r.Growth.Bytes, memTableBytes*2/3)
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
	// tidyEvery is the least time between checkpoints that only free space.
	tidyEvery = 10 * time.Second
	// fullDiskGrowth replaces Retention.Growth on a full disk. It is two segments.
	fullDiskGrowth = 16 << 20
	// maxShrink is how much smaller one checkpoint leaves the log than the last did.
	// Syncs share the disk with the deletions, which took 0.8 s for 1 GiB on ext4.
	maxShrink = 96 << 20
)

// checkpoints flush the engine, which has no log of its own, and then truncate
// the Raft log. Each node does so by itself, with no entry in any range's log.
type checkpoints struct {
	running bool
	// wanted asks for one, though the log has not grown.
	wanted bool
	lastAt clock.Mono
	// least is the smallest that the log has been since the last one.
	least         LogSize
	extendedUntil clock.Mono
	// left is the size of the log after the last one.
	left int64
	// buried lists destroyed replicas. Their logs go once the tombstones are durable.
	buried []raftlog.Key
	// burials counts the checkpoints that have had any.
	burials uint64
}

func (s *Store) keep() LogSize {
	c, now := &s.checkpoints, s.now.Mono
	needed := len(s.snapshots.wanted)+len(s.repairs.damaged) > 0
	for _, l := range s.links {
		needed = needed || l.shared > 0 && (l.Condition() == health.Silent || l.behind(now))
	}
	if needed {
		c.extendedUntil = now.Add(extendedFor)
	}
	// On a full disk the log is the only thing that can give way.
	if now < c.extendedUntil && !s.self.diskFull {
		return s.cfg.Retention.Extended
	}
	return s.cfg.Retention.Usual
}

func (s *Store) startCheckpoint() {
	c, keep, growth := &s.checkpoints, s.keep(), s.cfg.Retention.Growth
	if s.self.diskFull {
		// A log that has stopped growing would otherwise keep the space that the node needs to take writes again.
		growth.Bytes = min(growth.Bytes, fullDiskGrowth)
	}
	bytes, entries := s.log.Size()
	c.least = LogSize{min(c.least.Bytes, bytes), min(c.least.Entries, entries)}
	grown := bytes-c.least.Bytes > growth.Bytes || entries-c.least.Entries > growth.Entries
	untidy := c.wanted || len(c.buried) > 0 || bytes-keep.Bytes > growth.Bytes || entries-keep.Entries > growth.Entries
	if c.running || !grown && (!untidy || s.now.Mono.Sub(c.lastAt) < tidyEvery) {
		return
	}
	c.running, c.lastAt, c.least = true, s.now.Mono, LogSize{bytes, entries}
	buried, all := c.buried, s.index.all()
	c.buried, c.wanted = nil, false

	saved := make([]uint64, len(all))
	for i, e := range all {
		e.replica.saveProgress()
		saved[i] = e.replica.saved
	}
	flush := func() error {
		// Keeping IDs for longer costs only space, so a failure here must not stop the node.
		if err := s.cfg.Engine.ForgetIDs(clock.Time{Wall: s.Now(), Mono: s.cfg.Clock.Now().Mono}); err != nil {
			s.cfg.Logger.Warn("cannot forget old request IDs", "error", err)
		}
		return s.cfg.Engine.Flush()
	}
	s.applier.afterAll(func() {
		for i, e := range all {
			if s.applier.borrowers.holdBack(e.desc) {
				saved[i] = e.replica.durable // Its log is all that has the entries that wait.
			}
		}
		s.countBurial(buried, func() {
			s.work(ChoreLane, flush, func() {
				for i, e := range all {
					e.replica.durable = saved[i]
				}
				s.finishCheckpoint(buried)
			})
		})
	})
}

func (s *Store) finishCheckpoint(buried []raftlog.Key) {
	s.dropLogs(buried)
	keep := s.keep()
	if !s.self.diskFull {
		keep.Bytes = max(keep.Bytes, s.checkpoints.left-maxShrink)
	}
	s.log.Truncate(keep.Bytes, keep.Entries, s.truncatable())
	s.checkpoints.left, _ = s.log.Size()
	s.checkpoints.running = false
	s.counters.Checkpoints++
}
