package replica

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Kind says what a command does.
type Kind uint8

const (
	// Nothing is the empty entry that a new leader appends.
	Nothing Kind = iota
	Acquire
	// Renew does nothing but carry an extension.
	Renew
	Release
	// Request is a write of format 1: an encoded api.Request, which every replica
	// evaluates for itself. Nothing proposes one any more, but logs still hold them.
	Request
	Split
	Reconfigure
	// Write carries the effects of a batch that the holder has evaluated.
	Write
	// Resize corrects the size of a range that its holder has measured.
	Resize
	// Outbid raises the range's generation. It stands in for NewEpoch while the cluster is at version 2.
	Outbid
	// Prove names the incarnations in which some replicas count from now on.
	Prove Kind = 10
	// NewEpoch starts a recovery epoch. It needs no lease, and ends any that there is.
	NewEpoch Kind = 11
)

// lossWrite is how a Write that has a Loss is logged, so that a program which would overlook the Loss cannot apply it.
const lossWrite Kind = 12

// successionPrefix is no kind. It comes before a command that has a Succession, with that.
const successionPrefix Kind = 20

// LossChange marks the keys in Span as lost, or as lost no longer.
type LossChange struct {
	Span keys.Span
	Lost bool
}

// format2 is set in the kind of every entry that this version logs.
const format2 Kind = 0x40

// Epoch numbers a cluster's backups. A range's epoch never falls.
type Epoch uint64

// Command is one entry of a range's log.
type Command struct {
	Kind Kind
	// Sequence is the lease that it was proposed under. Acquire has none.
	Sequence lease.Sequence
	// Period, unless its length is zero, is an Acquire's period or an extension
	// that rides on any other command.
	Period lease.Period
	// Succession goes with a Period. Applying ignores it.
	Succession lease.Succession
	// Epoch is the latest that the proposer knew of.
	Epoch Epoch
	// Signature is the proposer's, or zero. Applying ignores it.
	Signature Signature
	// Format1 is set on an entry that was logged in that format. Only those have a Mark.
	Format1 bool
	Mark    clock.Wall

	// Acquire: the lease to replace, and the new holder.
	Seen   lease.Lease
	Holder lease.Holder
	// Release: who should acquire next.
	Target ranges.ReplicaID
	// Write: its effects. Request: the request. Split: the first key of the right half.
	// Resize: the end of the span that was measured.
	Data []byte
	// Write and Split: the State.Head that it was evaluated over.
	Over Position
	// Write: the range's revision afterwards, the change in its size, and whether the
	// range may go on importing. A Resize has only the change.
	Revision, Growth int64
	Import           bool
	// Write: the change to State.Lost, or nil.
	Loss *LossChange
	// Split: the right half's ID.
	Right ranges.ID
	// Reconfigure: the step, and the generation that it was planned for. Outbid: the generation to pass.
	Step       ranges.Step
	Generation uint64
	// Prove: the names.
	Names []proof.Name
	// NewEpoch: the epoch, and whether the range is known to have another history in its present one.
	Recovery ranges.RecoveryEpoch
	Forked   bool
}

// Encode returns c as it is logged.
func (c *Command) Encode() []byte {
	buf := make([]byte, 0, 48+len(c.Data))
	if s := c.Succession; s != (lease.Succession{}) {
		buf = wire.Append(wire.Append(buf, successionPrefix|format2), s.Load)
		buf = wire.Append(wire.Append(buf, s.Heirs[0]), s.Heirs[1])
	}
	logged := c.Kind
	if c.Loss != nil {
		logged = lossWrite
	}
	buf = appendPeriod(wire.Append(wire.Append(buf, logged|format2), c.Sequence), c.Period)
	buf = wire.Append(wire.Append(buf, c.Epoch), c.Signature)
	switch c.Kind {
	case Acquire:
		buf = appendHolder(appendLease(buf, c.Seen), c.Holder)
	case Release:
		buf = wire.Append(buf, c.Target)
	case Split:
		buf = appendPosition(wire.Append(buf, c.Right), c.Over)
	case Write:
		buf = wire.Append(appendPosition(buf, c.Over), c.Revision)
		buf = wire.AppendBool(wire.AppendSigned(buf, c.Growth), c.Import)
		if l := c.Loss; l != nil {
			buf = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(buf, l.Span.Start), l.Span.End), l.Lost)
		}
	case Reconfigure:
		buf = wire.Append(wire.Append(buf, c.Generation), c.Step.Kind)
		buf = wire.Append(wire.Append(buf, c.Step.Node), c.Step.Outgoing)
		buf = wire.AppendBytes(buf, []byte(c.Step.Region))
	case Resize:
		buf = wire.AppendSigned(buf, c.Growth)
	case Outbid:
		buf = wire.Append(buf, c.Generation)
	case NewEpoch:
		buf = wire.AppendBool(wire.Append(buf, c.Recovery), c.Forked)
	case Prove:
		buf = wire.AppendBytes(buf, proof.AppendNames(nil, c.Names))
	case Nothing, Renew, Request:
	}
	return append(buf, c.Data...)
}

// DecodeCommand is the inverse of Encode. The result's Data shares data's memory.
func DecodeCommand(data []byte) (c Command, err error) {
	if len(data) == 0 {
		return c, nil
	}
	r := wire.NewReader(data)
	if wire.Read(&r, &c.Kind); c.Kind == successionPrefix|format2 {
		wire.Read(&r, &c.Succession.Load)
		wire.Read(&r, &c.Succession.Heirs[0])
		wire.Read(&r, &c.Succession.Heirs[1])
		wire.Read(&r, &c.Kind)
	}
	wire.Read(&r, &c.Sequence)
	c.Period = readPeriod(&r)
	if c.Format1 = c.Kind&format2 == 0; c.Format1 {
		wire.Read(&r, &c.Mark)
	} else {
		c.Kind &^= format2
		wire.Read(&r, &c.Epoch)
		wire.Read(&r, &c.Signature)
	}
	if c.Kind == lossWrite {
		c.Kind, c.Loss = Write, new(LossChange)
	}
	switch c.Kind {
	case Acquire:
		c.Seen = readLease(&r)
		c.Holder = readHolder(&r)
	case Release:
		wire.Read(&r, &c.Target)
	case Split:
		wire.Read(&r, &c.Right)
		if !c.Format1 {
			c.Over = readPosition(&r)
		}
	case Write:
		c.Over = readPosition(&r)
		wire.Read(&r, &c.Revision)
		c.Growth, c.Import = r.Signed(), r.Bool()
		if c.Loss != nil {
			*c.Loss = LossChange{Span: keys.Span{Start: r.Bytes(), End: r.Bytes()}, Lost: r.Bool()}
		}
	case Reconfigure:
		wire.Read(&r, &c.Generation)
		wire.Read(&r, &c.Step.Kind)
		wire.Read(&r, &c.Step.Node)
		wire.Read(&r, &c.Step.Outgoing)
		c.Step.Region = string(r.Bytes())
	case Resize:
		c.Growth = r.Signed()
	case Outbid:
		wire.Read(&r, &c.Generation)
	case NewEpoch:
		wire.Read(&r, &c.Recovery)
		c.Forked = r.Bool()
	case Prove:
		if c.Names, err = proof.DecodeNames(r.Bytes()); err != nil {
			r.Fail()
		}
	case Nothing, Renew, Request:
	default:
		r.Fail()
	}
	c.Data = r.Rest()
	return c, r.Err()
}
