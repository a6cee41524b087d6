package state

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// gcCountKey belongs to no range. It lies among the ranges' records, and has a spare as they do,
// so whichever copy of those survives damage has the count beside it.
func gcCountKey() []byte { return rangeKey(nil, 0, gcCountSuffix) }

// SaveGCCount saves how many times the node has dropped the logs of removed replicas.
func (w *Writer) SaveGCCount(count uint64) { w.setBoth(gcCountKey(), wire.Append(nil, count)) }

// GCCount returns what was last saved, or zero. It reports false if damage has taken both copies.
func (e *Engine) GCCount() (count uint64, known bool, _ error) {
	err := withCursor(e.db, func(c *cursor) error {
		for _, key := range [][]byte{gcCountKey(), spareKey(gcCountKey())} {
			if known = e.intact(extent{key, keys.Next(key)}) == nil; !known {
				continue
			}
			value, saved, err := c.get(key)
			if err != nil || !saved {
				return err
			}
			r := wire.NewReader(value)
			if wire.Read(&r, &count); r.Err() != nil {
				return fmt.Errorf("%w: the count of burials: %w", ErrCorrupt, r.Err())
			}
			break
		}
		return nil
	})
	return count, known, err
}
