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
	// suspects lists the peers that the sender has not heard from lately, and timedOut those of them whose timeouts have passed.
	suspects, timedOut []ranges.NodeID
	note               support.Note
	// busy asks for a short timeout, and fast for heartbeats in return at health.FastInterval.
	busy, fast bool
	// timeout is the one that the sender gives the receiver.
	timeout time.Duration
	// usual is the timeout that most of the sender's peers keep to for it, or zero.
	usual time.Duration
}

func (m *message) encode(buf []byte) []byte {
	buf = wire.Append(wire.Append(wire.Append(wire.Append(buf, m.from), m.to), m.sent.Wall), m.sent.Mono)
	buf = wire.Append(wire.Append(wire.Append(buf, m.echo), m.held), m.stalled)
	buf = wire.AppendBool(wire.AppendBool(buf, m.serving), m.ending)
	buf = wire.AppendBool(buf, false) // Release 0.4 expects a flag here, and ignores it.
	buf = appendNodes(m.note.Encode(appendNodes(buf, m.suspects)), m.timedOut)
	// Release 0.4 ignores the rest, and does not send it.
	return wire.Append(wire.Append(wire.AppendBool(wire.AppendBool(buf, m.busy), m.fast), m.timeout), m.usual)
}

func appendNodes(buf []byte, nodes []ranges.NodeID) []byte {
	buf = wire.Append(buf, len(nodes))
	for _, node := range nodes {
		buf = wire.Append(buf, node)
	}
	return buf
}

func readNodes(r *wire.Reader) []ranges.NodeID {
	nodes := make([]ranges.NodeID, r.Count())
	for i := range nodes {
		wire.Read(r, &nodes[i])
	}
	return nodes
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
	m.suspects = readNodes(&r)
	if m.note.Decode(&r) == nil {
		m.timedOut = readNodes(&r)
	}
	if r.More() {
		m.busy, m.fast = r.Bool(), r.Bool()
		wire.Read(&r, &m.timeout)
		wire.Read(&r, &m.usual)
	}
	if m.held < 0 || m.stalled < 0 || m.timeout < 0 || m.usual < 0 {
		r.Fail()
	}
	return r.Err()
}
