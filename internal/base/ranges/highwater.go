package ranges

import "math"

// LogPosition counts the synced writes of a node's log over the life of its directory. It never goes back.
type LogPosition uint64

// HighWater is a high-water mark: the furthest that a peer is known to have synced.
// A node that has saved one is a witness, and can tell if that peer's disk is rolled back.
type HighWater struct {
	Process  ProcessID
	Position LogPosition
}

// Barred is the high-water mark of a node that must never again take part under its ID. No log
// can reach it, so that node always proves to be old.
var Barred = HighWater{Process: math.MaxUint64, Position: math.MaxUint64}
