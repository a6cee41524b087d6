package changes

import (
	"bytes"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// unusedFor is how long a range stays shared after a session last looked at it.
const unusedFor = 10 * time.Second

// sharedRange is a range that this node leads, followed once for all the sessions that have had its
// writes so far. It handles only the usual case. At a split, a gap, a recovery or a change of leader
// it is retired, and each session finds out by itself what has happened. dispatcher.mu guards it.
type sharedRange struct {
	// desc and epoch are from when it was first shared.
	desc    *ranges.Descriptor
	epoch   ranges.RecoveryEpoch
	renewal renewal
	// Every write up to after has been dispatched, and so has every one that committed by closed.
	// written is the last of them. None of these changes once the range is retired.
	written, after, closed clock.Timestamp
	// lastKept is the number of its last record that any inbox was given.
	lastKept uint64
	// expected and pass are as in a subscription, with the dispatcher's passes.
	expected clock.Timestamp
	pass     uint64
	seen     sighting
	usedAt   clock.Mono
	// listed means that the replica was in dispatcher.local.
	listed  bool
	retired bool
}

// sighting is what the last survey saw of a replica. Its fields are read in this order.
type sighting struct {
	// request is the last request of any session that came before it.
	request uint64
	// confirmed is the last one since which the node is known to have held the lease.
	confirmed uint64
	// closed is the replica's, and may be ahead of what has been dispatched.
	closed clock.Timestamp
	leased bool
	latest clock.Timestamp
}

// isStill reports whether a record or descriptor is of the same keys and the same history as r.
func (r *sharedRange) isStill(span keys.Span, generation uint64, epoch ranges.RecoveryEpoch) bool {
	return bytes.Equal(span.Start, r.desc.Span.Start) && bytes.Equal(span.End, r.desc.Span.End) &&
		generation >= r.desc.Generation && epoch == r.epoch
}

func (d *dispatcher) retire(r *sharedRange) {
	r.retired = true
	delete(d.ranges, string(r.desc.Span.Start))
}

// share returns the shared range of a replica, or nil if that is no longer as desc says or does not lead.
// The caller holds dispatcher.mu.
func (s *Service) share(replica *replicas.Replica, desc *ranges.Descriptor, now clock.Mono) *sharedRange {
	d := s.dispatcher
	if r := d.ranges[string(desc.Span.Start)]; r != nil {
		if r.renewal.replica == replica && r.isStill(desc.Span, desc.Generation, desc.RecoveryEpoch()) {
			return r
		}
		d.retire(r)
	}
	if len(d.ranges) == 0 {
		d.reader.SkipToEnd()
		loop.Signal(d.wanted)
	}
	// The reader is standing still, so it has passed no write that comes after this one.
	written := replica.Progress().LastWrite
	r := &sharedRange{desc: desc, epoch: desc.RecoveryEpoch(), renewal: renewal{replica: replica}, written: written, after: written, usedAt: now}
	if !s.look(r) {
		return nil
	}
	d.ranges[string(desc.Span.Start)] = r
	return r
}

// surveyShared looks at every shared range, unless that was done within the given time. The caller holds dispatcher.mu.
func (s *Service) surveyShared(now clock.Mono, within time.Duration) {
	d := s.dispatcher
	if now.Sub(d.surveyedAt) < within {
		return
	}
	d.surveyedAt = now
	local := s.replicas.Published()
	// The list of replicas is replaced, and never changed.
	unchanged := len(local) > 0 && len(local) == len(d.local) && &local[0] == &d.local[0]
	d.local = local
	isLocal := func(r *sharedRange) bool {
		e, found := local.Find(api.Space_SPACE_USER, r.desc.Span.Start, false)
		return found && e.Replica == r.renewal.replica
	}
	for _, r := range d.ranges {
		if r.listed = r.listed && unchanged || isLocal(r); !r.listed || now.Sub(r.usedAt) > unusedFor || !s.look(r) {
			d.retire(r)
		}
	}
}

// look brings r up to date with its replica, and reports whether it can still be shared.
func (s *Service) look(r *sharedRange) bool {
	replica := r.renewal.replica
	seen := sighting{request: s.requests.Load(), confirmed: r.renewal.confirmed.Load()}
	progress := replica.Progress()
	if desc := progress.Desc; !r.isStill(desc.Span, desc.Generation, desc.RecoveryEpoch()) || ranges.NodeID(replica.Shared.Leader.Load()) != s.loop.Node {
		return false
	}
	grant := replica.Shared.Grant.Load()
	seen.closed, seen.leased = progress.Closed, grant.Valid(s.loop.Clock.Now()) && grant.Desc.Span.Covers(r.desc.Span)
	// The timestamp is read after the lease, which may have begun only just now.
	seen.latest = clock.Timestamp(replica.Shared.Time.Load())
	r.seen = seen
	return r.follow(progress, s.dispatcher.passes)
}

// follow closes time as far as the replica has, once all its writes have been dispatched. It reports false if the history lacks one.
func (r *sharedRange) follow(progress replicas.Progress, passes uint64) bool {
	switch {
	case progress.LastWrite <= r.after:
		r.after, r.closed = max(r.after, progress.Time), max(r.closed, progress.Closed)
	case passes == r.pass:
		return true
	case r.after < r.expected:
		return false
	}
	r.expected, r.pass = progress.LastWrite, passes
	return true
}
