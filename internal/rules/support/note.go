package support

import (
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Note is a frame's part in the support protocol. Every frame repeats it, so a lost frame loses nothing.
type Note struct {
	Promise Promise
	Receipt Receipt
}

// Encode appends n to buf.
func (n *Note) Encode(buf []byte) []byte {
	p := &n.Promise
	buf = wire.Append(wire.Append(wire.Append(buf, p.Streak), p.Heartbeat.Wall), p.Heartbeat.Mono)
	buf = wire.Append(wire.Append(wire.Append(buf, p.Length), p.Serial), len(p.Names))
	for _, name := range p.Names {
		buf = wire.Append(wire.Append(buf, name.Range), name.Term)
	}
	return wire.Append(wire.Append(buf, n.Receipt.Streak), n.Receipt.Serial)
}

// Decode is the inverse of Encode. It refuses a promise longer than MaxLength, which its
// giver would not honour across a restart.
func (n *Note) Decode(r *wire.Reader) error {
	p := &n.Promise
	wire.Read(r, &p.Streak)
	wire.Read(r, &p.Heartbeat.Wall)
	wire.Read(r, &p.Heartbeat.Mono)
	wire.Read(r, &p.Length)
	wire.Read(r, &p.Serial)
	names := r.Count()
	if p.Length < 0 || p.Length > MaxLength || names > MaxNames {
		r.Fail()
		return r.Err()
	}
	p.Names = make([]Name, names)
	for i := range p.Names {
		wire.Read(r, &p.Names[i].Range)
		wire.Read(r, &p.Names[i].Term)
	}
	wire.Read(r, &n.Receipt.Streak)
	wire.Read(r, &n.Receipt.Serial)
	return r.Err()
}
