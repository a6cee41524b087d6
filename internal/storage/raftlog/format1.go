package raftlog

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/migrate"
)

// scanFrames reads a segment of version 1, whose writes follow the position after.
func scanFrames(id segmentID, data []byte, after ranges.LogPosition) scanned {
	old := migrate.ReadSegment(uint32(id), data, after)
	found := scanned{content: old.Content, end: uint32(len(old.Content)), torn: int64(len(data)) - int64(old.Sound)}
	for _, w := range old.Writes {
		found.writes, after = append(found.writes, storedWrite{w.Position, w.Body, address{id, w.End}}), w.Position
	}
	if old.Damaged {
		found.doubt = fmt.Errorf("%w: write %d was synced, but is damaged at or after byte %d", ErrCorrupt, after+1, old.Sound)
	}
	return found
}
