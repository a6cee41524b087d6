// Package txn has the rules of transactions across key groups, as plain decisions with
// no clock, disk or network.
//
// The protocol is two-phase commit with no coordinator's log. A transaction commits exactly
// when every one of its parts has logged a vote of yes, so any node can find the outcome by
// asking the parts, and no prepared part ever gives up alone.
//
// A recovery can make a range forget its vote and cast another. So a driver names the recovery
// epoch in which it expects each range, and counts only the votes of those epochs. A part obeys an
// ordinary commit or abort only from a driver that expects the same epochs as the one that prepared it.
//
// A leaseholder keeps a Table of its range's records, decides each step with Table.Decide, and
// orders the requests that must wait in a Queue. A driver gathers the answers in a Poll, which
// says what to send next. The caller must let no vote leave before its entry has applied.
package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// These are short for the values of api.Standing.
const (
	Prepared  = api.Standing_STANDING_PREPARED
	Fenced    = api.Standing_STANDING_FENCED
	Committed = api.Standing_STANDING_COMMITTED
	Refused   = api.Standing_STANDING_REFUSED
	Lost      = api.Standing_STANDING_LOST
)

// ID is a transaction's request ID: its time, and then its nonce.
type ID [8 + batch.NonceBytes]byte

// IDOf converts a request ID that has passed batch.Check.
func IDOf(request *api.RequestID) (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(request.GetUnixMilli()))
	copy(id[8:], request.GetNonce())
	return id
}

// Proto is the inverse of IDOf.
func (id ID) Proto() *api.RequestID { return &api.RequestID{UnixMilli: id.UnixMilli(), Nonce: id[8:]} }

// UnixMilli returns the time that the caller gave the ID.
func (id ID) UnixMilli() int64 { return int64(binary.BigEndian.Uint64(id[:])) }

func (id ID) String() string { return fmt.Sprintf("%d-%x", id.UnixMilli(), id[8:]) }

// Age orders requests that conflict. Every range orders two transactions the same way.
type Age struct {
	BeganUnixMilli int64
	ID             ID
}

// Compare is negative if a is the older.
func (a Age) Compare(other Age) int {
	return cmp.Or(cmp.Compare(a.BeganUnixMilli, other.BeganUnixMilli), bytes.Compare(a.ID[:], other.ID[:]))
}

// Record is what a range stores of one part, from its vote of yes until it is aborted, or has
// committed and been forgotten. A Record never changes once it is in a Table.
type Record struct {
	Age
	// Standing is Prepared, Fenced or Committed.
	Standing api.Standing
	// Group is the part's key group, and Groups are those of all the transaction's parts.
	Group  []byte
	Groups [][]byte
	// Digest is as in api.Step.
	Digest uint64
	// Time is when the part was prepared or, once it has committed, the commit time.
	Time clock.Timestamp
	// Day is as in api.Vote.
	Day int64
	// Epoch is the range's recovery epoch when the part was prepared.
	Epoch ranges.RecoveryEpoch
	// ExpectedEpochs is as in the step that prepared the part.
	ExpectedEpochs []uint64
	// Part is nil once it has committed.
	Part *api.Part
	// Restored means that the part came from a backup. Its transaction may have been acknowledged
	// in the original cluster, so no request may overtake it.
	Restored bool

	// footprint is set for an open part that commutes.
	footprint *footprint
}

// MarkRestored adapts a record from a backup to the new cluster. The transaction's other parts may
// already be among the restored keys, which precede every mark of a feed. So it must commit before
// every mark too, even if the original cluster's clocks were ahead.
func (r *Record) MarkRestored() { r.Restored, r.Time = true, 1 }

// Open reports whether the part has yet to be resolved, and so holds its locks.
func (r *Record) Open() bool { return r.Standing != Committed }

// BatchOn returns what an open part runs if its transaction commits with the given day.
func (r *Record) BatchOn(day int64) *api.Batch {
	if op := batch.LegOf(r.Part); op.GetLeg().GetTerms() != nil && day != op.GetLeg().Terms.Day {
		op = proto.CloneOf(op)
		op.GetLeg().Terms.Day = day
		return batch.Calling(op)
	}
	return r.Part.Batch
}

// locked reports whether an open part has its group to itself.
func (r *Record) locked() bool { return r.footprint == nil }

// exclusive reports whether an open part lets nothing overtake it.
func (r *Record) exclusive() bool { return r.locked() || r.Restored }

// Request returns the request that takes a step of the transaction with the given ID.
func Request(id ID, step *api.Step) *api.Request {
	room := &struct {
		request api.Request
		id      ID
		proto   api.RequestID
		batch   api.Batch
		ops     [1]*api.Op
		op      api.Op
		wrapper api.Op_Step
	}{id: id, wrapper: api.Op_Step{Step: step}}
	room.proto.UnixMilli, room.proto.Nonce = id.UnixMilli(), room.id[8:]
	room.op.Op, room.ops[0], room.batch.ThenOps = &room.wrapper, &room.op, room.ops[:]
	room.request.Id, room.request.Batch = &room.proto, &room.batch
	return &room.request
}

// restoredBit shares a stored record's byte for its standing.
const restoredBit = 0x80

// Encode returns r as it is stored. Backups keep this form, so later versions must go on reading it.
func (r *Record) Encode() []byte {
	step := api.Step{Group: r.Group, Groups: r.Groups, Digest: r.Digest, BeganUnixMilli: r.BeganUnixMilli, Part: r.Part, ExpectedEpochs: r.ExpectedEpochs, CommitDay: r.Day}
	size := step.SizeVT()
	buf := wire.AppendBytes(make([]byte, 0, 64+size), r.ID[:])
	standing := uint8(r.Standing)
	if r.Restored {
		standing |= restoredBit
	}
	buf = wire.Append(wire.Append(wire.Append(buf, standing), r.Time), r.Epoch)
	_, _ = step.MarshalToSizedBufferVT(buf[len(buf) : len(buf)+size]) // It fails only for lack of room.
	return buf[:len(buf)+size]
}

// DecodeRecord is the inverse of Encode. The result shares no memory with data.
func DecodeRecord(data []byte) (*Record, error) {
	var (
		r        Record
		standing uint8
		step     api.Step
	)
	from := wire.NewReader(data)
	id := from.Bytes()
	wire.Read(&from, &standing)
	wire.Read(&from, &r.Time)
	wire.Read(&from, &r.Epoch)
	r.Standing, r.Restored = api.Standing(standing&^restoredBit), standing&restoredBit != 0
	if copy(r.ID[:], id) != len(r.ID) || r.Standing < Prepared || r.Standing > Committed {
		from.Fail()
	}
	err := errors.Join(step.UnmarshalVT(from.Rest()), from.Err())
	if step.Verb = api.Verb_VERB_INQUIRE; r.Open() {
		step.Verb = api.Verb_VERB_PREPARE
	}
	if err == nil {
		// A record may come from a backup's file, and only a checked batch is safe to run.
		_, err = batch.Check(Request(r.ID, &step))
	}
	if err != nil {
		return nil, fmt.Errorf("the record of a transaction's part: %w", err)
	}
	r.Group, r.Groups, r.Digest, r.BeganUnixMilli = step.Group, step.Groups, step.Digest, step.BeganUnixMilli
	r.ExpectedEpochs, r.Day = step.ExpectedEpochs, step.CommitDay
	if r.Open() {
		r.Part, r.footprint = step.Part, footprintOf(step.Part)
	}
	return &r, nil
}
