package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Flags are what a frame's sender says of itself, and of the receiver.
type Flags uint8

const (
	// Sharing means that the sender wants frames back, as it does while it has
	// a range with a replica on the receiver.
	Sharing Flags = 1 << iota
	// Willing means that the sender would take more leases.
	Willing
	// Behind means that the receiver lags in some range that the sender leads.
	Behind
	// Full means that the sender's disk is nearly full.
	Full
	// Unproved means that the sender's directory is a copy, which may be old.
	Unproved
	// Quick means that the sender's quick heartbeats reach the receiver, which is to judge it by those.
	Quick
	_ // Release 0.4 says by this that it finds the receiver slow.
	// Clogged means that the sender's work does not get to the receiver and back in time. See Delivery.
	Clogged
)

// Strain says how far a node is from keeping up with its work.
type Strain uint8

const (
	AtEase Strain = iota
	// Busy nodes are spared work that can wait: more leases, and entries to catch up on.
	Busy
	// Lagging nodes get entries faster than they can apply them, and still log them promptly.
	Lagging
	// Strained nodes cannot even do that.
	Strained
)

// Header opens every frame.
type Header struct {
	Process ranges.ProcessID
	// Sent is on the sender's clocks.
	Sent clock.Time
	// Progress is when the sender's disk was last seen to work.
	Progress clock.Mono
	// Pace is that disk's Disk.Latest.
	Pace time.Duration

	// Echo is the Sent of the latest frame that the sender has from the receiver's
	// process EchoProcess. It had been with the sender for EchoHeld.
	EchoProcess ranges.ProcessID
	Echo        clock.Mono
	EchoHeld    time.Duration

	// Started and Synced are the sender's log position when it started, and now.
	Started, Synced ranges.LogPosition
	// HighWater is the furthest that the sender has seen the receiver's log reach.
	HighWater ranges.HighWater

	Flags  Flags
	Strain Strain
	Work   Work
	// Edition grows with what the sender has read of the system ranges. It is zero until an upgrade from 0.4 is final.
	Edition uint64
	// Promptness is zero if the sender does not tell it. Release 0.4 cannot read any other.
	Promptness Promptness
}

// These are set in the encoded Strain of a header that ends with a Forecast, an Edition and a Promptness, in that order.
const hasForecast, hasEdition, hasPromptness Strain = 0x40, 0x20, 0x10

// Release 0.4 has no Lagging, and gives its number to Strained. So both are encoded as that, with the bit onlyLags for the lesser.
const onlyLags Strain = 0x08

// Encode appends h to buf.
func (h *Header) Encode(buf []byte) []byte {
	buf = wire.Append(wire.Append(wire.Append(buf, h.Process), h.Sent.Wall), h.Sent.Mono)
	buf = wire.Append(wire.Append(buf, h.Progress), h.Pace)
	buf = wire.Append(wire.Append(wire.Append(buf, h.EchoProcess), h.Echo), h.EchoHeld)
	buf = wire.Append(wire.Append(buf, h.Started), h.Synced)
	buf = wire.Append(wire.Append(buf, h.HighWater.Process), h.HighWater.Position)
	strain := min(h.Strain, Lagging)
	if h.Strain == Lagging {
		strain |= onlyLags
	}
	if h.Work.Forecast != (Forecast{}) {
		strain |= hasForecast
	}
	if h.Edition != 0 {
		strain |= hasEdition
	}
	if h.Promptness != (Promptness{}) {
		strain |= hasPromptness
	}
	buf = wire.Append(wire.Append(buf, h.Flags), strain)
	buf = wire.Append(wire.Append(buf, h.Work.Leases), h.Work.Load)
	if strain&hasForecast != 0 {
		buf = appendForecast(buf, h.Work.Forecast)
	}
	if strain&hasEdition != 0 {
		buf = wire.Append(buf, h.Edition)
	}
	if strain&hasPromptness != 0 {
		buf = wire.AppendBool(wire.Append(wire.Append(buf, h.Promptness.Tail), h.Promptness.Recent), h.Promptness.Slow)
	}
	return buf
}

// Decode is the inverse of Encode.
func (h *Header) Decode(r *wire.Reader) error {
	wire.Read(r, &h.Process)
	wire.Read(r, &h.Sent.Wall)
	wire.Read(r, &h.Sent.Mono)
	wire.Read(r, &h.Progress)
	wire.Read(r, &h.Pace)
	wire.Read(r, &h.EchoProcess)
	wire.Read(r, &h.Echo)
	wire.Read(r, &h.EchoHeld)
	wire.Read(r, &h.Started)
	wire.Read(r, &h.Synced)
	wire.Read(r, &h.HighWater.Process)
	wire.Read(r, &h.HighWater.Position)
	wire.Read(r, &h.Flags)
	wire.Read(r, &h.Strain)
	wire.Read(r, &h.Work.Leases)
	wire.Read(r, &h.Work.Load)
	h.Work.Forecast, h.Promptness = Forecast{}, Promptness{}
	if h.Strain&hasForecast != 0 {
		h.Strain &^= hasForecast
		h.Work.Forecast = readForecast(r)
	}
	if h.Edition = 0; h.Strain&hasEdition != 0 {
		h.Strain &^= hasEdition
		wire.Read(r, &h.Edition)
	}
	if h.Strain&hasPromptness != 0 {
		h.Strain &^= hasPromptness
		wire.Read(r, &h.Promptness.Tail)
		wire.Read(r, &h.Promptness.Recent)
		h.Promptness.Slow = r.Bool()
	}
	switch h.Strain {
	case AtEase, Busy:
	case Lagging | onlyLags:
		h.Strain = Lagging
	default:
		h.Strain = Strained
	}
	return r.Err()
}

// RolledBack reports whether a process that started at the given log position
// has lost writes, since w saw an earlier process get further.
func RolledBack(process ranges.ProcessID, started ranges.LogPosition, w ranges.HighWater) bool {
	return w.Process != process && w.Position > started
}
