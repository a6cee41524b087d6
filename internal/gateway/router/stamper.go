package router

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

// stamper samples one node's clock, and stamps the reads that go there. Samples ride on
// frames that are sent anyway, so a node that gets no requests is not sampled.
type stamper struct {
	// node and process say whose clock the samples are of.
	node    uint32
	process uint64
	samples stamp.Samples
	// askedAt is zero unless a sample is awaited. Only one is at a time on a stream, so a
	// reading is never paired with a request that was sent after it was made.
	askedAt clock.Time
}

// ask reports whether the frame that is about to be sent should ask for a sample.
func (s *stamper) ask(now clock.Time) bool {
	if s.askedAt.Mono != 0 || !s.samples.Due(now.Mono) {
		return false
	}
	s.askedAt = now
	return true
}

// hear takes a frame's sample, which may be nil.
func (s *stamper) hear(sample *api.ClockSample) {
	if sample == nil || s.askedAt.Mono == 0 {
		return
	}
	if sample.NodeId != s.node || sample.Process != s.process {
		s.node, s.process, s.samples = sample.NodeId, sample.Process, stamp.Samples{}
	}
	s.samples.Add(s.askedAt, clock.Mono(sample.Nanos))
	s.askedAt = clock.Time{}
}

// breakOff follows the end of a stream, whose sample will never come.
func (s *stamper) breakOff() { s.askedAt = clock.Time{} }

// stamp returns one for reads that began before now. It has only the wall clock if no sample is left.
func (s *stamper) stamp(now clock.Time, machine clock.Machine) *api.Stamp {
	both := new(struct {
		stamp  api.Stamp
		sample api.ClockSample
	})
	both.stamp.WallNanos = int64(now.Wall)
	if best := s.samples.Best(now); best.Valid() {
		both.sample.NodeId, both.sample.Process, both.sample.Nanos = s.node, s.process, int64(best.Sampled)
		both.stamp.Sample, both.stamp.ElapsedNanos, both.stamp.Machine = &both.sample, int64(best.Elapsed), uint64(machine)
	}
	return &both.stamp
}

// stampOnward returns the stamp to send with a read that came with the stamp given. That is this router's own,
// unless the caller's clock suggests that this machine has been frozen. The holder must then see the same.
// A router has no stamp for its own node's store, which judges the caller's clock by itself.
func stampOnward(given, own *api.Stamp, now clock.Wall) *api.Stamp {
	if own == nil && given.GetWallNanos() != 0 || stamp.SuggestsFreeze(clock.Wall(given.GetWallNanos()), now) {
		return &api.Stamp{WallNanos: given.WallNanos}
	}
	return own
}
