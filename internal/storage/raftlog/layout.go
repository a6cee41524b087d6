package raftlog

import "strings"

// A segment's sectors are written more than once, so whoever encrypts them must know their layout.
const (
	// SectorBytes is the unit of every write.
	SectorBytes = sectorSize
	// PositionAt is the offset in a sector of 8 bytes that differ whenever it is written again with other records.
	PositionAt = payloadSize
)

// IsSegment reports whether the path is that of a segment, or of a file that is to replace one.
func IsSegment(path string) bool {
	return strings.HasSuffix(strings.TrimSuffix(path, ".tmp"), segmentSuffix)
}
