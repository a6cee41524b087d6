package state

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Measure reads a range, and returns the size of its keys and records. It also
// returns the key group that starts nearest to half way, or nil if the range has
// fewer than two groups.
func (e *Engine) Measure(desc *ranges.Descriptor) (size int64, middle []byte, err error) {
	x := dataExtent(extent{}, desc.Space, desc.Span)
	err = withCursor(e.db, func(c *cursor) error {
		err := c.each(x, func(key, value []byte) error {
			size += storedSize(key, value)
			return nil
		})
		if err == nil {
			middle, err = c.groupNearest(x, size/2)
		}
		return err
	})
	if err != nil {
		return 0, nil, fmt.Errorf("measuring range %d: %w", desc.ID, err)
	}
	return size, middle, nil
}

func storedSize(key, value []byte) int64 { return int64(len(key) - dataPrefixLen + len(value)) }

// groupNearest returns the group, other than the first, that starts nearest to
// target bytes into x.
func (c *cursor) groupNearest(x extent, target int64) (nearest []byte, err error) {
	var current []byte
	var offset, nearestOffset int64
	err = c.walk(x, false, func(key, value []byte) (bool, error) {
		if group := keys.Group(key[dataPrefixLen:]); !bytes.Equal(group, current) {
			if offset > 0 && (nearest == nil || offset-target < target-nearestOffset) {
				nearest, nearestOffset = append(nearest[:0], group...), offset
			}
			if offset > target {
				return false, nil
			}
			current = append(current[:0], group...)
		}
		offset += storedSize(key, value)
		return true, nil
	})
	return nearest, err
}

// SizeFrom counts about limit bytes of keys and values, as replica.State.Size does. It starts
// at from, which is nil for the start of the range, and returns where to go on, or nil at the end.
func (s *Snapshot) SizeFrom(from []byte, limit int64) (size int64, next []byte, err error) {
	desc := s.State.Desc
	x := dataExtent(extent{}, desc.Space, desc.Span)
	if from != nil {
		x.lo = from
	}
	err = withCursor(s.view, func(c *cursor) error {
		return c.walk(x, false, func(key, value []byte) (bool, error) {
			if size >= limit {
				next = bytes.Clone(key)
				return false, nil
			}
			record, err := decodeRecord(key[dataPrefixLen:], value)
			size += record.Size(key[dataPrefixLen:])
			return true, err
		})
	})
	if err = cmp.Or(s.engine.noteBadRecord(desc.Space, err), s.Intact()); err != nil {
		return 0, nil, fmt.Errorf("measuring range %d: %w", desc.ID, err)
	}
	return size, next, nil
}

// Estimate returns the disk space of a range's keys, from table metadata. It counts
// compressed bytes and overwritten records, and nothing that is yet to be flushed.
func (e *Engine) Estimate(desc *ranges.Descriptor) (int64, error) {
	x := dataExtent(extent{}, desc.Space, desc.Span)
	size, err := e.db.EstimateDiskUsage(x.lo, x.hi)
	return int64(size), err
}

// Compact frees the space of the deleted keys in desc's span, and changes nothing that
// a reader sees. By itself Pebble does so only once enough else has been written.
func (e *Engine) Compact(ctx context.Context, desc *ranges.Descriptor) error {
	x := dataExtent(extent{}, desc.Space, desc.Span)
	return e.db.Compact(ctx, x.lo, x.hi, false)
}
