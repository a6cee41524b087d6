package router

import (
	"crypto/rand"
	"encoding/binary"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
)

// idSource makes request IDs. Their time is the cluster's, carried forward on
// the monotonic clock, so the caller's wall clock can be anything.
type idSource struct {
	next      [16]byte // starts at random, and counts
	unixMilli int64
	observed  clock.Mono
}

func newIDSource() idSource {
	var s idSource
	rand.Read(s.next[:])
	return s
}

func (s *idSource) observe(unixMilli int64, now clock.Mono) {
	s.unixMilli, s.observed = unixMilli, now
}

// requestID is an ID and its nonce in one allocation.
type requestID struct {
	api.RequestID
	nonce [16]byte
}

func (s *idSource) make(now clock.Mono) *api.RequestID {
	binary.BigEndian.PutUint64(s.next[8:], binary.BigEndian.Uint64(s.next[8:])+1)
	id := &requestID{nonce: s.next}
	id.UnixMilli, id.Nonce = s.unixMilli+now.Sub(s.observed).Milliseconds(), id.nonce[:]
	return &id.RequestID
}
