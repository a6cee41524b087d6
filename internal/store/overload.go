package store

import (
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// The store measures its own queues, and the admission controller decides what follows.
const (
	// A round that ends starvedRound late had more work than longer rounds can save.
	starvedRound = 20 * time.Millisecond
	// With more threads than cores the loop can be on time while its frames or its
	// applier wait this long.
	starvedFrames, starvedApplier = 150 * time.Millisecond, 300 * time.Millisecond
	// bulkSync is several times what a ledger's peak brings to one sync. From there on, a sync
	// and the flushes that follow it can take as long as the shortest timeout.
	bulkSync = 1 << 20
)

// Admission returns the controller through which the node's requests must come to Serve.
func (s *Store) Admission() *admission.Controller { return s.admission }

// endRound follows a round that ended late by so much. The next begins within idle.
func (s *Store) endRound(late, idle time.Duration) {
	now := s.cfg.Clock.Now().Mono
	s.pulse.round = nextRound(s.pulse.round, late)
	// Rounds that have grown tell a queue for the CPU from a slow network or disk,
	// which holding reads back would not help.
	short := s.shortOfCPU()
	queued := short && (s.self.lag.latest > starvedFrames || s.applier.wait(now) > starvedApplier)
	s.admission.EndRound(admission.Round{Ended: now, Next: idle + s.pulse.round, KeptUp: late <= starvedRound && !queued, ShortOfCPU: short})
}

func (s *Store) shortOfCPU() bool { return s.pulse.round > 2*minRound }

func (s *Store) backlog() int { return s.log.Buffered() + s.applier.bytes }

// strain is the greater of what the node's backlog and its want of CPU show.
func (s *Store) strain() health.Strain {
	return max(admission.Backlog{Bytes: s.backlog()}.Strain(), s.admission.Starvation(s.now.Mono))
}

// reportBacklog runs in each turn.
func (s *Store) reportBacklog() {
	// Only a sync that can start counts. What gathers behind a stalled one must not excuse the stall.
	if !s.host.Writing() && s.log.Buffered() >= bulkSync {
		s.heartbeats.NoteOverload(s.now.Mono)
	}
	live, busy := 0, 0
	for _, l := range s.links {
		if l.Condition() != health.Silent {
			if live++; l.Latest.Strain >= health.Busy {
				busy++
			}
		}
	}
	s.admission.SetBacklog(admission.Backlog{Bytes: s.backlog(), Age: s.applier.wait(s.now.Mono), PeersBusy: busy > 0 && 2*busy >= live})
}

func (r *localReplica) followersKeepUp() bool {
	return r.state.Desc.Majority(func(member ranges.Replica) bool {
		l := r.store.links.find(member.Node)
		return l == nil || l.Latest.Strain < health.Strained && l.Condition() != health.Silent
	})
}

// admit returns why the range should not take on a write, or nil.
func (r *localReplica) admit(q *request) *admission.Refusal {
	s := r.store
	hasRoom := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return member.Votes() && l != nil && l.Latest.Flags&health.Full == 0 && l.Condition() != health.Silent
	}
	switch {
	case q.system():
		return nil
	case s.self.diskFull && q.shape.Grows && slices.ContainsFunc(r.state.Desc.Replicas, hasRoom):
		return admission.LeaseLeavingFullDisk
	case s.self.diskFull && q.shape.Grows:
		return admission.DiskFull
	case r.outrunsRepair():
		return admission.OutrunsRepair
	case !r.followersKeepUp():
		return admission.FollowersBehind
	}
	return nil
}

// interrupted reports whether err is from q's ticket, and has then disposed of q.
func (s *Store) interrupted(q *request, err error) bool {
	if err == nil {
		return false
	}
	if errors.Is(err, admission.ErrLong) {
		q.ticket.Lengthen()
		return true
	}
	why, refused := errors.AsType[*admission.Refusal](err)
	if refused {
		q.done(s.admission.Refuse(why))
	}
	return refused
}

// ran tells q's ticket of its result, which is worth measuring only if it may be large.
func (q *request) ran(resp *api.Response, logged int) {
	size := 0
	if q.ticket.Long() {
		size = resp.SizeVT()
	}
	q.ticket.Ran(size, logged)
}
