package peer

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// TimeFrame follows a frame's first byte, in a request for the time or in its reply.
type TimeFrame struct {
	// Asker and Number name the request. No read waits for one whose number is zero.
	Asker  ranges.ProcessID
	Number uint64
	// Poll means that it went to every candidate. The frame carries this because many later
	// requests may have been sent by the time that a distant peer's reply arrives.
	Poll bool
	// Only a reply has the rest.
	ClockPeer ranges.ProcessID
	Now       clock.Time
	// Machine is the clock peer's. Release 0.2 ends the frame before it, and ignores it.
	Machine clock.Machine
	// padding is a number of bytes that end a request and its reply, to show that large frames get through.
	padding int
}

// Encode returns a whole frame of the given kind.
func (f *TimeFrame) Encode(kind byte) []byte {
	buf := wire.Append(wire.Append(append(make([]byte, 0, 64), kind), f.Asker), f.Number)
	buf = wire.Append(wire.Append(wire.Append(wire.AppendBool(buf, f.Poll), f.ClockPeer), f.Now.Wall), f.Now.Mono)
	return append(wire.Append(buf, f.Machine), make([]byte, f.padding)...)
}

// Decode reads what follows a frame's first byte.
func (f *TimeFrame) Decode(data []byte) error {
	r := wire.NewReader(data)
	wire.Read(&r, &f.Asker)
	wire.Read(&r, &f.Number)
	f.Poll = r.Bool()
	wire.Read(&r, &f.ClockPeer)
	wire.Read(&r, &f.Now.Wall)
	wire.Read(&r, &f.Now.Mono)
	if r.More() {
		wire.Read(&r, &f.Machine)
		f.padding = len(r.Rest())
	}
	return r.Err()
}

// TimeRequest is a request for the time that has yet to be sent. It may be to nobody.
type TimeRequest struct {
	Number uint64
	Poll   bool
	To     []ranges.NodeID
}

// AskTime sends the request. It is safe from any goroutine.
func (s *Set) AskTime(request TimeRequest) {
	for _, node := range request.To {
		s.loop.Network.Send(node, (&TimeFrame{Asker: s.loop.Process, Number: request.Number, Poll: request.Poll}).Encode(TimeRequestFrame))
	}
}
