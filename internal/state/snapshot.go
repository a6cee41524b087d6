package state

import (
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Snapshot is one range as it was at one instant, on its way to another replica.
// One goroutine uses it at a time.
type Snapshot struct {
	State replica.State
	To    ranges.ReplicaID
	pin
}

// Snapshot pins the present view, in which the range must be at st. It does not
// touch the disk. No install over the range's keys may be running. Until it is
// closed it keeps the present tables from being freed.
func (e *Engine) Snapshot(st replica.State, to ranges.ReplicaID) *Snapshot {
	return &Snapshot{st, to, e.pin(st.Desc)}
}

// WriteTo writes what Receive reads.
func (s *Snapshot) WriteTo(to io.Writer) (written int64, err error) {
	desc := s.State.Desc
	var extents []extent
	err = withCursor(s.view, func(c *cursor) (err error) {
		extents, err = c.extents(desc.Space, desc.Span, firstBucket(s.State.Mark))
		return err
	})
	if err == nil {
		header := wire.Append(wire.AppendBytes(nil, []byte(formatVersion)), s.To)
		header = s.State.AppendProgress(wire.AppendBytes(header, replica.EncodeDescriptor(desc)))
		written, err = s.stream(to, header, extents, 0)
	}
	if err != nil {
		return written, fmt.Errorf("sending a snapshot of range %d: %w", desc.ID, err)
	}
	return written, nil
}
