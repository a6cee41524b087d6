package server

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// A client may be the only link between a history that an operator has overridden and the one
// that replaced it, so it must be able to stop the older. Its bare word would let it stop any
// range. So a node seals each recovery epoch that it tells a client of, and believes only those.

const (
	// sealsLast is how long a seal is given out again, which saves a signature for each client.
	sealsLast = time.Minute
	// maxSealedBytes and maxForged bound the work that one certificate can cause in that time by
	// sending bad seals. A seal with one certificate has about 600 bytes.
	maxSealedBytes, maxForged = 24 << 10, 8
	// unaskedSeals is how many a stream gets before it has shown that it uses epochs. A client
	// of release 0.2 never does, and would otherwise get one with every response.
	unaskedSeals = 64
)

// Signer signs a statement so that every node of the cluster can verify it.
type Signer interface {
	Sign(statement []byte) ([]byte, error)
	Verify(statement, signed []byte) bool
}

// checksum is the Signer of a cluster without TLS. It stops mistakes, and there is no more to be
// done where every caller may run an operator's commands.
type checksum struct{}

func (checksum) Sign(statement []byte) ([]byte, error) {
	sum := sha256.Sum256(statement)
	return sum[:], nil
}

func (checksum) Verify(statement, signed []byte) bool {
	sum := sha256.Sum256(statement)
	return bytes.Equal(sum[:], signed)
}

// seals makes and checks the seals of one node.
type seals struct {
	cluster string
	signer  Signer

	mu sync.Mutex
	// made has the seals that were given out since the given time, and opened the statements that
	// were proved. Each has about one for each range.
	made   map[string][]byte
	opened map[string]bool
	// forged counts the seals that have failed, by the key of the caller that sent them.
	forged map[auth.KeyID]int
	since  time.Time
}

// expire needs the lock.
func (s *seals) expire() {
	if time.Since(s.since) > sealsLast {
		s.made, s.opened, s.forged, s.since = map[string][]byte{}, map[string]bool{}, map[auth.KeyID]int{}, time.Now()
	}
}

func (s *seals) statement(span *api.EpochSpan) []byte {
	text := wire.AppendBytes([]byte("recovery epoch\x00"), []byte(s.cluster))
	text = wire.Append(wire.Append(text, uint64(span.Space)), span.Epoch)
	return wire.AppendBytes(wire.AppendBytes(text, span.Start), span.End)
}

func withSeal(span *api.EpochSpan, seal []byte) *api.EpochSpan {
	return &api.EpochSpan{Space: span.Space, Start: span.Start, End: span.End, Epoch: span.Epoch, Seal: seal}
}

// close returns span with its seal. If signing fails it has none, and the client asks again.
func (s *seals) close(span *api.EpochSpan) *api.EpochSpan {
	statement := s.statement(span)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expire()
	seal := s.made[string(statement)]
	if seal == nil {
		seal, _ = s.signer.Sign(statement)
		s.made[string(statement)] = seal
	}
	return withSeal(span, seal)
}

// open returns span without its seal, or nil unless a node of this cluster has sealed it.
func (s *seals) open(who *auth.Caller, span *api.EpochSpan) *api.EpochSpan {
	if span.SizeVT() > maxSealedBytes {
		return nil
	}
	statement := s.statement(span)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expire()
	switch {
	case s.opened[string(statement)]:
	case s.forged[who.Key] >= maxForged && who.Key != auth.KeyID{}:
		return nil
	case !s.signer.Verify(statement, span.Seal):
		s.forged[who.Key]++
		return nil
	}
	s.opened[string(statement)] = true
	return withSeal(span, nil)
}

// streamSeals seals the epochs in one stream's responses.
type streamSeals struct {
	*seals
	usesEpochs atomic.Bool
	given      atomic.Int64
}

func (s *streamSeals) note(req *api.Request) {
	if req.RecoveryEpoch != 0 {
		s.usesEpochs.Store(true)
	}
}

func (s *streamSeals) seal(frame *api.Responses) {
	for _, resp := range frame.Responses {
		if resp.EpochSpan != nil && (s.usesEpochs.Load() || s.given.Add(1) <= unaskedSeals) {
			resp.EpochSpan = s.close(resp.EpochSpan)
		}
	}
}
