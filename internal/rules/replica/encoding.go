package replica

import (
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// A Write that has more than release 0.2 knows of is logged under one of these kinds, so that
// a program which would overlook the rest cannot apply it.
const (
	lossWrite    Kind = 12
	stampedWrite Kind = 13
)

// savedProve is how a Prove is logged if it is SavedFirst.
const savedProve Kind = 30

// These are how an Acquire and a Release are logged if they are Early.
const (
	earlyAcquire Kind = 31
	earlyRelease Kind = 32
)

// provisionalSplit is how a Split is logged if it is Provisional.
const provisionalSplit Kind = 17

// successionPrefix is no kind. It comes before a command that has a Succession, with that.
const successionPrefix Kind = 20

// timePrefix is no kind either. It comes next, with the Time of any command but a Write.
const timePrefix Kind = 24

// redatesPrefix comes after that, with nothing, if the command Redates.
const redatesPrefix Kind = 25

// booksPrefix is next, with the Books of a Write.
const booksPrefix Kind = 27

// markPrefix is the last of these. It comes with the Mark of a stampedWrite.
const markPrefix Kind = 26

// format2 is set in the kind of every entry that this version logs.
const format2 Kind = 0x40

// logged returns the kind under which c is logged.
func (c *Command) logged() Kind {
	switch {
	case c.Kind == Write && c.Time != 0:
		return stampedWrite
	case c.Loss != nil:
		return lossWrite
	case c.SavedFirst:
		return savedProve
	case c.Early && c.Kind == Acquire:
		return earlyAcquire
	case c.Early:
		return earlyRelease
	case c.Provisional:
		return provisionalSplit
	}
	return c.Kind
}

// Least returns the lowest version, of those that this program speaks, whose logs may hold c.
func (c *Command) Least() version.Cluster {
	switch {
	case c.Books != nil:
		return version.Books.Least()
	case c.Early:
		return version.FencedCommits.Least()
	case c.Provisional, c.Kind == Seal, c.Kind == Merge, c.Kind == Keep:
		return version.Merges.Least()
	}
	return version.Oldest
}

// layout lists the fields that each kind logs, in order. It both writes and reads them.
func (c *Command) layout(logged Kind, x *codec) {
	switch logged {
	case Nothing, Renew, Request, Keep:
	case Acquire, earlyAcquire:
		if x.reading {
			c.Kind, c.Early = Acquire, logged == earlyAcquire
			c.Seen, c.Holder = readLease(&x.from), readHolder(&x.from)
		} else {
			x.to = appendHolder(appendLease(x.to, c.Seen), c.Holder)
		}
	case Release, earlyRelease:
		c.Kind, c.Early = Release, logged == earlyRelease
		integer(x, &c.Target)
	case Seal:
		x.position(&c.Over)
	case Merge:
		x.position(&c.Over)
		x.sealed(&c.Sealed)
	case Split, provisionalSplit:
		c.Kind, c.Provisional = Split, logged == provisionalSplit
		if integer(x, &c.Right); !c.Format1 {
			x.position(&c.Over)
		}
	case Write, lossWrite, stampedWrite:
		c.writeLayout(logged, x)
	case Reconfigure:
		integer(x, &c.Generation)
		integer(x, &c.Step.Kind)
		integer(x, &c.Step.Node)
		integer(x, &c.Step.Outgoing)
		text(x, &c.Step.Region)
	case Resize:
		x.signed(&c.Growth)
	case Outbid:
		integer(x, &c.Generation)
	case NewEpoch:
		integer(x, &c.Recovery)
		x.flag(&c.Forked)
	case Prove, savedProve:
		c.Kind, c.SavedFirst = Prove, logged == savedProve
		x.names(&c.Names)
	default:
		x.from.Fail()
	}
}

func (c *Command) writeLayout(logged Kind, x *codec) {
	x.position(&c.Over)
	integer(x, &c.Revision)
	x.signed(&c.Growth)
	x.flag(&c.Import)
	hasLoss := c.Loss != nil || logged == lossWrite
	if logged == stampedWrite {
		x.times(c)
		integer(x, &c.Parts)
		x.flag(&hasLoss)
		if c.Time <= 0 {
			x.from.Fail()
		}
	}
	if x.reading {
		if c.Kind = Write; hasLoss {
			c.Loss = new(LossChange)
		}
	}
	if hasLoss {
		text(x, &c.Loss.Span.Start)
		text(x, &c.Loss.Span.End)
		x.flag(&c.Loss.Lost)
	}
}

// Encode returns c as it is logged.
func (c *Command) Encode() []byte { return c.Append(make([]byte, 0, 64+len(c.Data))) }

// Append is Encode at the end of buf.
func (c *Command) Append(buf []byte) []byte {
	x, logged := codec{to: buf}, c.logged()
	if c.Succession != (lease.Succession{}) {
		x.to = wire.Append(x.to, successionPrefix|format2)
		x.succession(&c.Succession)
	}
	if c.Time != 0 && c.Kind != Write {
		x.to = wire.Append(x.to, timePrefix|format2)
		x.times(c)
	}
	if c.Redates {
		x.to = wire.Append(x.to, redatesPrefix|format2)
	}
	if c.Books != nil {
		x.to = wire.AppendBytes(wire.Append(x.to, booksPrefix|format2), c.Books.Append(nil))
	}
	if c.Mark != 0 {
		x.to = wire.Append(wire.Append(x.to, markPrefix|format2), c.Mark)
	}
	x.to = appendPeriod(wire.Append(wire.Append(x.to, logged|format2), c.Sequence), c.Period)
	x.to = wire.Append(wire.Append(x.to, c.Epoch), c.Signature)
	c.layout(logged, &x)
	return append(x.to, c.Data...)
}

// DecodeCommand is the inverse of Encode. The result's Data shares data's memory.
func DecodeCommand(data []byte) (c Command, err error) {
	if len(data) == 0 {
		return c, nil
	}
	x := codec{reading: true, from: wire.NewReader(data)}
	r := &x.from
	if wire.Read(r, &c.Kind); c.Kind == successionPrefix|format2 {
		x.succession(&c.Succession)
		wire.Read(r, &c.Kind)
	}
	if c.Kind == timePrefix|format2 {
		x.times(&c)
		wire.Read(r, &c.Kind)
		if kind := c.Kind &^ format2; c.Time <= 0 || kind == Write || kind == lossWrite || kind == stampedWrite {
			r.Fail()
		}
	}
	if c.Redates = c.Kind == redatesPrefix|format2; c.Redates {
		wire.Read(r, &c.Kind)
	}
	if c.Kind == booksPrefix|format2 {
		if c.Books, err = account.DecodeBooks(r.Bytes()); err != nil {
			r.Fail()
		}
		wire.Read(r, &c.Kind)
	}
	if c.Kind == markPrefix|format2 {
		wire.Read(r, &c.Mark)
		if wire.Read(r, &c.Kind); c.Mark == 0 || c.Kind != stampedWrite|format2 {
			r.Fail()
		}
	}
	wire.Read(r, &c.Sequence)
	c.Period = readPeriod(r)
	if c.Format1 = c.Kind&format2 == 0; c.Format1 {
		wire.Read(r, &c.Mark)
	} else {
		c.Kind &^= format2
		wire.Read(r, &c.Epoch)
		wire.Read(r, &c.Signature)
	}
	c.layout(c.Kind, &x)
	c.Data = r.Rest()
	return c, r.Err()
}

// KindOf returns the Kind that DecodeCommand would, for data that it accepts, in a fraction of the time.
func KindOf(data []byte) Kind {
	for r := wire.NewReader(data); ; {
		var kind Kind
		var fields int
		switch wire.Read(&r, &kind); kind {
		case successionPrefix | format2:
			fields = 3
		case timePrefix | format2:
			fields = 2
		case markPrefix | format2:
			fields = 1
		case booksPrefix | format2:
			r.Bytes()
		case redatesPrefix | format2:
		default:
			return unlogged(kind &^ format2)
		}
		for range fields {
			wire.Read(&r, new(uint64))
		}
	}
}

// unlogged is the inverse of Command.logged.
func unlogged(logged Kind) Kind {
	switch logged {
	case lossWrite, stampedWrite:
		return Write
	case savedProve:
		return Prove
	case earlyAcquire:
		return Acquire
	case earlyRelease:
		return Release
	case provisionalSplit:
		return Split
	default:
		return logged
	}
}

// codec either reads fields or writes them, so that a layout is spelled out only once.
type codec struct {
	reading bool
	from    wire.Reader
	to      []byte
}

func integer[T wire.Integer](x *codec, v *T) {
	if x.reading {
		wire.Read(&x.from, v)
	} else {
		x.to = wire.Append(x.to, *v)
	}
}

func text[T ~string | ~[]byte](x *codec, v *T) {
	if x.reading {
		*v = T(x.from.Bytes())
	} else {
		x.to = wire.AppendBytes(x.to, []byte(*v))
	}
}

func (x *codec) signed(v *int64) {
	if x.reading {
		*v = x.from.Signed()
	} else {
		x.to = wire.AppendSigned(x.to, *v)
	}
}

func (x *codec) flag(v *bool) {
	if x.reading {
		*v = x.from.Bool()
	} else {
		x.to = wire.AppendBool(x.to, *v)
	}
}

func (x *codec) position(p *Position) {
	integer(x, &p.Index)
	integer(x, &p.Term)
}

// times logs the closed timestamp as its distance from the entry's, which is usually short.
func (x *codec) times(c *Command) {
	lag := c.Time - c.Closed
	integer(x, &c.Time)
	integer(x, &lag)
	if x.reading {
		c.Closed = c.Time - lag
	}
}

func (x *codec) succession(s *lease.Succession) {
	integer(x, &s.Load)
	integer(x, &s.Heirs[0])
	integer(x, &s.Heirs[1])
}

func (x *codec) names(v *[]proof.Name) {
	if !x.reading {
		x.to = wire.AppendBytes(x.to, proof.AppendNames(nil, *v))
		return
	}
	var err error
	if *v, err = proof.DecodeNames(x.from.Bytes()); err != nil {
		x.from.Fail()
	}
}
