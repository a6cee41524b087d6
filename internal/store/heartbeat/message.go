package heartbeat

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

// message is one quick heartbeat.
type message struct {
	from, to ranges.ProcessID
	sent     clock.Time
	// echo is when the receiver sent the latest heartbeat that the sender has, or zero, and
	// held is how long ago that arrived.
	echo clock.Mono
	held time.Duration
	// stalled is how long the sender's disk or loop has been overdue.
	stalled time.Duration
	// serving asks for heartbeats in return. ending means that the sender's are about to stop.
	serving, ending bool
	// suspects lists the peers that the sender has not heard from lately.
	suspects []ranges.NodeID
	note     support.Note
}

func (m *message) encode(buf []byte) []byte {
	buf = wire.Append(wire.Append(wire.Append(wire.Append(buf, m.from), m.to), m.sent.Wall), m.sent.Mono)
	buf = wire.Append(wire.Append(wire.Append(buf, m.echo), m.held), m.stalled)
	buf = wire.AppendBool(wire.AppendBool(buf, m.serving), m.ending)
	buf = wire.AppendBool(buf, false) // Release 0.2 sets this to ask for a longer timeout.
	buf = wire.Append(buf, len(m.suspects))
	for _, node := range m.suspects {
		buf = wire.Append(buf, node)
	}
	return m.note.Encode(buf)
}

func (m *message) decode(data []byte) error {
	r := wire.NewReader(data)
	wire.Read(&r, &m.from)
	wire.Read(&r, &m.to)
	wire.Read(&r, &m.sent.Wall)
	wire.Read(&r, &m.sent.Mono)
	wire.Read(&r, &m.echo)
	wire.Read(&r, &m.held)
	wire.Read(&r, &m.stalled)
	m.serving, m.ending, _ = r.Bool(), r.Bool(), r.Bool()
	m.suspects = make([]ranges.NodeID, r.Count())
	for i := range m.suspects {
		wire.Read(&r, &m.suspects[i])
	}
	if m.held < 0 || m.stalled < 0 {
		r.Fail()
	}
	return m.note.Decode(&r)
}
