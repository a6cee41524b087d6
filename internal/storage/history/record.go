package history

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Record is one write that a replica has applied.
type Record struct {
	// Span, Generation and Epoch are the range's, at that write.
	Span       keys.Span
	Generation uint64
	Epoch      ranges.RecoveryEpoch
	// Time is the write's timestamp. No key of the span was written between Previous and Time.
	Previous, Time clock.Timestamp
	// Closed and Revision are the range's, after the write.
	Closed   clock.Timestamp
	Revision int64
	// ChangesLoss means that the write changed which of the range's keys count as lost.
	ChangesLoss bool
	// Effects are opaque to this package.
	Effects []byte

	// erased means that Effects have been overwritten. No reader returns such a record.
	erased bool
}

// A record has one of these, in a byte.
const (
	ordinary uint8 = iota
	changesLoss
	erased
)

func (r *Record) kind() uint8 {
	switch {
	case r.erased:
		return erased
	case r.ChangesLoss:
		return changesLoss
	}
	return ordinary
}

// maxRecordFraming is the most that encoding adds to a record's keys and effects.
const maxRecordFraming = 96

func (r *Record) maxSize() int {
	return len(r.Span.Start) + len(r.Span.End) + len(r.Effects) + maxRecordFraming
}

func (r *Record) appendTo(buf []byte) []byte {
	buf = wire.AppendBytes(wire.AppendBytes(buf, r.Span.Start), r.Span.End)
	buf = wire.Append(wire.Append(buf, r.Generation), r.Epoch)
	buf = wire.Append(wire.Append(wire.Append(buf, r.Time), r.Time-r.Previous), r.Time-r.Closed)
	buf = wire.Append(wire.Append(buf, r.Revision), r.kind())
	return wire.AppendBytes(buf, r.Effects)
}

// read is the inverse of appendTo. The record shares the reader's memory.
func (r *Record) read(from *wire.Reader) error {
	r.Span.Start, r.Span.End = from.Bytes(), from.Bytes()
	wire.Read(from, &r.Generation)
	wire.Read(from, &r.Epoch)
	wire.Read(from, &r.Time)
	wire.Read(from, &r.Previous)
	wire.Read(from, &r.Closed)
	r.Previous, r.Closed = r.Time-r.Previous, r.Time-r.Closed
	wire.Read(from, &r.Revision)
	var kind uint8
	if wire.Read(from, &kind); kind > erased {
		from.Fail()
	}
	r.ChangesLoss, r.erased = kind == changesLoss, kind == erased
	r.Effects = from.Bytes()
	return from.Err()
}
