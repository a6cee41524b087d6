package state

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"io"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// WriteReadable writes every key of the snapshot that can be read, for ReadSnapshot, and returns
// the damaged spans that it stepped over. It is for a copy that may be the only one of some keys,
// where WriteTo would refuse the whole range for one bad block. It writes no request IDs.
//
// The output is in gzip, since a node may have to save all that its tables hold compressed.
func (s *Snapshot) WriteReadable(to io.Writer) (damaged []keys.Span, _ error) {
	buffered := bufio.NewWriterSize(to, chunkBytes) // The compressor writes a few hundred bytes at a time.
	packed, err := gzip.NewWriterLevel(buffered, gzip.BestSpeed)
	if err != nil {
		return nil, err
	}
	data := dataExtent(extent{}, s.State.Desc.Space, s.State.Desc.Span)
	chunks := newChunkWriter(s.encode(nil))
	add := func(key, value []byte) error {
		chunks.addRecord(key, value)
		_, err := chunks.spooled.WriteTo(packed)
		return err
	}
	for from := data.lo; bytes.Compare(from, data.hi) < 0; {
		p, skipped, err := s.pieceOrDamage(from, data)
		if err != nil {
			// A bad block that this read was the first to meet has no known extent until its table is checked.
			if err := s.checkTables(); err != nil {
				return nil, err
			}
			p, skipped, err = s.pieceOrDamage(from, data)
		}
		if err == nil {
			err = eachRecord(p.records, add)
		}
		if err != nil {
			return nil, err
		}
		if skipped {
			damaged = append(damaged, extent{from, p.Next}.span().Clone())
		}
		from = p.Next
	}
	chunks.finish()
	_, err = chunks.spooled.WriteTo(packed)
	return damaged, cmp.Or(err, packed.Close(), buffered.Flush())
}

// pieceOrDamage is Piece, except that at a damaged key it returns a piece with no records that reaches past the damage.
func (s *Snapshot) pieceOrDamage(from []byte, data extent) (_ Piece, skipped bool, _ error) {
	if p, err := s.Piece(from); err != nil || !p.Empty() {
		return p, false, err
	}
	bad, err := s.damageAt(from, data)
	return Piece{From: from, Next: bad.hi}, true, err
}

// checkTables has the engine list the keys of every bad block in the range's tables as lost.
func (s *Snapshot) checkTables() error {
	tables, err := s.engine.Tables(s.State.Desc)
	if err != nil {
		return err
	}
	for _, t := range tables {
		if _, err := s.engine.CheckTable(t.Number, func(int) error { return nil }); err != nil {
			return err
		}
	}
	return s.engine.MustReopen()
}
