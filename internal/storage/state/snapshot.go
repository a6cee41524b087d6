package state

import (
	"errors"
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Header is what a snapshot says of itself before its records.
type Header struct {
	State  replica.State
	To     ranges.ReplicaID
	Births Births
	// Urgent means that the range may have no majority until the snapshot is installed.
	Urgent bool
}

// urgentFlag is a bit of a header's flags. Release 0.4 may set the next one too.
const urgentFlag uint8 = 1

func (h *Header) encode(forgotten bucketSet) []byte {
	buf := wire.Append(wire.AppendBytes(nil, []byte(formatVersion)), h.To)
	var flags uint8
	if h.Urgent {
		flags |= urgentFlag
	}
	buf = wire.AppendBytes(wire.Append(h.Births.Append(buf), flags), forgotten.encode())
	return h.State.AppendProgress(wire.AppendBytes(buf, replica.EncodeDescriptor(h.State.Desc)))
}

func (h *Header) decode(data []byte) (forgotten bucketSet, err error) {
	r := wire.NewReader(data)
	if version := r.Bytes(); string(version) != formatVersion {
		return nil, fmt.Errorf("%w: it has version %.16q, and this program reads %q", ErrFormat, version, formatVersion)
	}
	wire.Read(&r, &h.To)
	h.Births = ReadBirths(&r)
	var flags uint8
	wire.Read(&r, &flags)
	h.Urgent = flags&urgentFlag != 0
	forgotten, forgottenErr := decodeBucketSet(r.Bytes())
	h.State.Desc, err = replica.DecodeDescriptor(r.Bytes())
	if err = errors.Join(err, forgottenErr, h.State.DecodeProgress(r.Rest())); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return forgotten, nil
}

// Snapshot is one range as it was at one instant, on its way to another replica.
// One goroutine uses it at a time.
type Snapshot struct {
	Header
	pin
	engine *Engine
	// losses is the list from before the view was pinned.
	losses *lossList
}

// Snapshot pins the present view, in which the range must be at st. It does not
// touch the disk. Until it is closed it keeps the present tables from being freed.
func (e *Engine) Snapshot(st replica.State, to ranges.ReplicaID) *Snapshot {
	losses := e.watchLosses()
	return &Snapshot{Header: Header{State: st, To: to}, pin: e.pin(st.Desc), engine: e, losses: losses}
}

// Intact returns an error if any of the range's keys or request IDs may have been read wrongly so far.
func (s *Snapshot) Intact() error {
	return s.losses.intact(dataExtent(extent{}, s.State.Desc.Space, s.State.Desc.Span))
}

// WriteTo writes what Receive reads. It writes nothing that may be damaged.
func (s *Snapshot) WriteTo(to io.Writer) (written int64, err error) {
	s.engine.barrier.pass()
	desc, forgotten := s.State.Desc, s.engine.forgotten.Load()
	var extents []extent
	err = withCursor(s.view, func(c *cursor) (err error) {
		extents, err = c.extents(desc.Space, desc.Span, firstBucket(s.State.Mark))
		return err
	})
	checked := writerFunc(func(data []byte) (int, error) {
		if err := s.Intact(); err != nil {
			return 0, err
		}
		return to.Write(data)
	})
	if err == nil {
		written, err = s.stream(checked, s.encode(forgotten), extents, 0)
	}
	if err != nil {
		return written, fmt.Errorf("sending a snapshot of range %d: %w", desc.ID, err)
	}
	return written, nil
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }
