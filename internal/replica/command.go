package replica

import (
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/wire"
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
	Write
	Split
	Reconfigure
)

// Command is one entry of a range's log.
type Command struct {
	Kind Kind
	// Sequence is the lease that it was proposed under. Acquire has none.
	Sequence lease.Sequence
	// Period, unless its length is zero, is an Acquire's period or an extension
	// that rides on any other command. Mark comes with it.
	Period lease.Period
	Mark   clock.Wall

	// Acquire: the lease to replace, and the new holder.
	Seen   lease.Lease
	Holder lease.Holder
	// Release: who should acquire next.
	Target ranges.ReplicaID
	// Write: an encoded api.Request. Split: the first key of the right half.
	Data []byte
	// Split: the right half's ID.
	Right ranges.ID
	// Reconfigure: the step, and the generation that it was planned for.
	Step       ranges.Step
	Generation uint64
}

// Encode returns c as it is logged.
func (c *Command) Encode() []byte {
	buf := make([]byte, 0, 32+len(c.Data))
	buf = appendPeriod(wire.Append(wire.Append(buf, c.Kind), c.Sequence), c.Period)
	buf = wire.Append(buf, c.Mark)
	switch c.Kind {
	case Acquire:
		buf = appendHolder(appendLease(buf, c.Seen), c.Holder)
	case Release:
		buf = wire.Append(buf, c.Target)
	case Split:
		buf = wire.Append(buf, c.Right)
	case Reconfigure:
		buf = wire.Append(wire.Append(buf, c.Generation), c.Step.Kind)
		buf = wire.Append(wire.Append(buf, c.Step.Node), c.Step.Outgoing)
		buf = wire.AppendBytes(buf, []byte(c.Step.Region))
	case Nothing, Renew, Write:
	}
	return append(buf, c.Data...)
}

// DecodeCommand is the inverse of Encode. The result's Data shares data's memory.
func DecodeCommand(data []byte) (c Command, err error) {
	if len(data) == 0 {
		return c, nil
	}
	r := wire.NewReader(data)
	wire.Read(&r, &c.Kind)
	wire.Read(&r, &c.Sequence)
	c.Period = readPeriod(&r)
	wire.Read(&r, &c.Mark)
	switch c.Kind {
	case Acquire:
		c.Seen = readLease(&r)
		c.Holder = readHolder(&r)
	case Release:
		wire.Read(&r, &c.Target)
	case Split:
		wire.Read(&r, &c.Right)
	case Reconfigure:
		wire.Read(&r, &c.Generation)
		wire.Read(&r, &c.Step.Kind)
		wire.Read(&r, &c.Step.Node)
		wire.Read(&r, &c.Step.Outgoing)
		c.Step.Region = string(r.Bytes())
	case Nothing, Renew, Write:
	default:
		r.Fail()
	}
	c.Data = r.Rest()
	return c, r.Err()
}
