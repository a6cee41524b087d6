package changes

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// renewalsPerTick bounds the extra renewals of all feeds together. The 1,333 leases of a node in a
// full-size cluster then take 0.7 s, however many feeds ask.
const renewalsPerTick = 200

// renewal is what feeds want from an extra entry in one range's log. One entry serves all that have asked before it.
type renewal struct {
	replica *replicas.Replica
	// due is a time that some feed wants closed.
	due atomic.Int64
	// These are numbers of Service.requests. Some feed needs to know that the node has held the lease since the request
	// numbered needed. An entry that will show it for asked is on its way, and one has shown it for confirmed.
	needed, asked, confirmed atomic.Uint64
	queued                   atomic.Bool
}

// wantClosed and wantConfirmed report whether the caller must queue the renewal. The caller holds dispatcher.mu.
func (r *renewal) wantClosed(due clock.Timestamp) bool {
	if int64(due) > r.due.Load() {
		r.due.Store(int64(due))
	}
	return r.enqueue()
}

func (r *renewal) wantConfirmed(request uint64) bool {
	if request > r.needed.Load() {
		r.needed.Store(request)
	}
	return request > r.asked.Load() && r.enqueue()
}

func (r *renewal) enqueue() bool { return !r.queued.Load() && !r.queued.Swap(true) }

// queueRenewals has leaders log entries ahead of their next renewals, in the order of asking.
func (s *Service) queueRenewals(wanted []*renewal) {
	s.loop.Post(func() {
		s.renewals = append(s.renewals, wanted...)
		s.renew()
	}, nil)
}

// renew runs on the loop.
func (s *Service) renew() {
	for ; s.renewalsLeft > 0 && len(s.renewals) > 0; s.renewals[0], s.renewals = nil, s.renewals[1:] {
		r := s.renewals[0]
		r.queued.Store(false)
		switch {
		case r.needed.Load() > r.asked.Load():
			r.confirm(s.requests.Load())
			s.renewalsLeft--
		case r.replica.Progress().Closed < clock.Timestamp(r.due.Load()) && r.replica.CloseTimeNow():
			s.renewalsLeft--
		}
	}
}

// confirm must follow the request with the given number.
func (r *renewal) confirm(request uint64) {
	r.asked.Store(request)
	r.replica.ConfirmLease(func(held bool) {
		if !held {
			r.asked.CompareAndSwap(request, 0)
			return
		}
		for old := r.confirmed.Load(); old < request && !r.confirmed.CompareAndSwap(old, request); {
			old = r.confirmed.Load()
		}
	})
}
