package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"math"

	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Sum is a checksum of a replica's descriptor, progress, keys, records and parts of transactions. Sound replicas
// at one log position have the same one. It leaves out request IDs, which each node
// forgets at its own moment.
type Sum [sha256.Size]byte

// Summer computes a snapshot's Sum in steps, so that its caller can pace the reading.
// It has no iterator open between steps.
type Summer struct {
	snap *Snapshot
	hash hash.Hash
	// rest is the part of the range that has yet to be read.
	rest extent
	// read counts the bytes so far.
	read int
	buf  []byte
}

// Summer starts a checksum. The snapshot must stay open until the last step.
func (s *Snapshot) Summer() *Summer {
	desc := s.State.Desc
	m := &Summer{snap: s, hash: sha256.New(), rest: dataExtent(extent{}, desc.Space, desc.Span)}
	m.hash.Write(wire.AppendBytes(wire.AppendBytes(nil, replica.EncodeDescriptor(desc)), s.State.AppendProgress(nil)))
	return m
}

// Step reads about limit bytes, and verifies each record's own checksum on the way.
// IsDamage reports whether an error shows that this copy is bad.
func (m *Summer) Step(limit int) (done bool, err error) {
	done = true
	err = withCursor(m.snap.view, func(c *cursor) error {
		return c.walk(m.rest, false, func(key, value []byte) (bool, error) {
			if limit <= 0 {
				m.rest.lo, done = bytes.Clone(key), false
				return false, nil
			}
			value = checksummed(key, value)
			limit -= len(key) + len(value)
			m.read += len(key) + len(value)
			m.buf = wire.Append(wire.AppendBytes(m.buf[:0], key), len(value))
			m.hash.Write(m.buf)
			m.hash.Write(value)
			_, err := decodeRecord(key[dataPrefixLen:], value)
			return true, err
		})
	})
	if err == nil && done {
		err = withCursor(m.snap.view, func(c *cursor) error {
			return c.eachPart(m.snap.State.Desc, func(_, record []byte) { m.hash.Write(wire.AppendBytes(nil, record)) })
		})
	}
	if err = cmp.Or(m.snap.engine.noteBadRecord(m.snap.State.Desc.Space, err), m.snap.Intact()); err != nil {
		return false, fmt.Errorf("summing range %d: %w", m.snap.State.Desc.ID, err)
	}
	return done, nil
}

// BytesRead counts the keys and records of all the steps so far.
func (m *Summer) BytesRead() int { return m.read }

// Sum returns the checksum, once Step has reported that it is done.
func (m *Summer) Sum() Sum { return Sum(m.hash.Sum(nil)) }

// Sum computes the checksum in one step.
func (s *Snapshot) Sum() (Sum, error) {
	m := s.Summer()
	_, err := m.Step(math.MaxInt)
	return m.Sum(), err
}
