package ranges

import "math"

// LogPosition counts the synced writes of a node's log over the life of its directory. It never goes back.
type LogPosition uint64

// Witness is the furthest that a peer is known to have synced.
type Witness struct {
	Process  ProcessID
	Position LogPosition
}

// Barred is the witness of a node that must never again take part under its ID. No log
// can reach it, so that node always proves to be old.
var Barred = Witness{Process: math.MaxUint64, Position: math.MaxUint64}
