package health

import "tallybrook.example/leasekeeper/internal/base/wire"

// Work is how busy a node is. Every load is in requests a second.
type Work struct {
	// Leases leaves out those of system ranges.
	Leases int
	// Load is the sum over its leases.
	Load int
	Forecast
}

// Forecast is what a node tells a peer so that each can plan for its own failure.
type Forecast struct {
	// Capacity is the Load at which the sender expects to run out of CPU, or zero if it cannot tell.
	Capacity int
	// Bequest is the load that the sender would leave to the receiver if the sender's region failed.
	Bequest int
	// Inheritance is the load that the receiver's neighbours would leave to the sender if their region failed.
	Inheritance int
}

// LeastCapacity is what a node expects to serve even if other processes leave no core idle, since the
// system would take time from them. It keeps a quiet cluster on a busy machine to its policies.
// A node that uses up a CPU quota by itself may state less.
const LeastCapacity = 2500

// Starved reports whether the node has measured next to no room.
func (w Work) Starved() bool { return w.Capacity <= LeastCapacity }

// Utilization returns the share of the node's capacity that it would use with so much more load.
// It is zero if the capacity is not known.
func (w Work) Utilization(more float64) float64 {
	if w.Capacity <= 0 {
		return 0
	}
	return (float64(w.Load) + more) / float64(w.Capacity)
}

func appendForecast(buf []byte, f Forecast) []byte {
	return wire.Append(wire.Append(wire.Append(buf, f.Capacity), f.Bequest), f.Inheritance)
}

func readForecast(r *wire.Reader) (f Forecast) {
	wire.Read(r, &f.Capacity)
	wire.Read(r, &f.Bequest)
	wire.Read(r, &f.Inheritance)
	return f
}
