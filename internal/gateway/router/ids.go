package router

import (
	"crypto/rand"
	"encoding/binary"
	"math"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// maxNewIDs bounds how often one write is given a new ID. A second can be refused too if
// the cluster's clocks are corrected just then.
const maxNewIDs = 3

// idSource makes request IDs. Their time is the cluster's, carried forward on
// this machine's clocks, so the caller's wall clock can be set to anything.
type idSource struct {
	next      [16]byte // starts at random, and counts
	unixMilli int64
	observed  clock.Time
}

func newIDSource(host Host) idSource {
	var s idSource
	if host != nil {
		binary.BigEndian.PutUint64(s.next[:], uint64(host.Int64N(math.MaxInt64)))
	} else {
		rand.Read(s.next[:])
	}
	return s
}

// observe takes the cluster's time from a node that is sure to know it: this one, or one
// that has just served a request. One that is cut off has nobody to check its clock against.
func (s *idSource) observe(unixMilli int64, now clock.Time) {
	s.unixMilli, s.observed = unixMilli, now
}

// guess takes the cluster's time from any node, if nothing better is known.
func (s *idSource) guess(unixMilli int64, now clock.Time) {
	if s.unixMilli == 0 {
		s.observe(unixMilli, now)
	}
}

// requestID is an ID and its nonce in one allocation.
type requestID struct {
	api.RequestID
	nonce [16]byte
}

func (s *idSource) make(now clock.Time) *api.RequestID {
	binary.BigEndian.PutUint64(s.next[8:], binary.BigEndian.Uint64(s.next[8:])+1)
	id := &requestID{nonce: s.next}
	// The monotonic clock stops while the machine is suspended. If instead the wall clock
	// was stepped, the holder refuses the ID, and the write gets another.
	elapsed := max(now.Mono.Sub(s.observed.Mono), now.Wall.Sub(s.observed.Wall))
	id.UnixMilli, id.Nonce = s.unixMilli+elapsed.Milliseconds(), id.nonce[:]
	return &id.RequestID
}

// newID returns the ID for a write's first attempt.
func (r *Router) newID() *api.RequestID {
	now := r.now()
	if r.cfg.Store != nil {
		r.ids.observe(r.cfg.Store.Now().UnixMilli(), now)
	}
	return r.ids.make(now)
}

// replaceID gives a new ID to a write whose own was refused for its time, and reports whether
// it could. That is safe only if the router made the ID, and no attempt with it can have applied.
func (r *Router) replaceID(c *call, refusal *api.Error) bool {
	if refusal.IdUnixMilli == 0 || c.req.Id != nil || c.unknown || len(c.left) > 0 || c.newIDs == maxNewIDs {
		return false
	}
	now := r.now()
	r.ids.observe(refusal.IdUnixMilli, now)
	c.id = r.ids.make(now)
	c.newIDs++
	return true
}
