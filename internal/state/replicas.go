package state

import (
	"encoding/binary"
	"fmt"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Load returns every replica's state, in order of range ID. It also returns, for
// each range that has had a replica destroyed here, the highest such replica's ID.
func (e *Engine) Load() (states []replica.State, tombstones map[ranges.ID]ranges.ReplicaID, err error) {
	tombstones = make(map[ranges.ID]ranges.ReplicaID)
	// desc waits for its progress, which is the next key.
	var desc *ranges.Descriptor
	load := func(id ranges.ID, suffix byte, value []byte) (err error) {
		switch {
		case suffix == progressSuffix && desc != nil && desc.ID == id:
			states, desc = append(states, replica.State{Desc: desc}), nil
			return states[len(states)-1].DecodeProgress(value)
		case suffix == descriptorSuffix && desc == nil:
			desc, err = replica.DecodeDescriptor(value)
		case suffix == tombstoneSuffix && desc == nil:
			tombstones[id], err = decodeTombstone(value)
		default:
			err = fmt.Errorf("record %q is out of place: a descriptor and its progress must be saved together", suffix)
		}
		return err
	}
	err = withCursor(e.db, func(c *cursor) error { return c.eachRangeRecord(load) })
	if err == nil && desc != nil {
		err = fmt.Errorf("%w: range %d has a descriptor and no progress", ErrCorrupt, desc.ID)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("loading replicas: %w", err)
	}
	return states, tombstones, nil
}

// eachRangeRecord reports an error from decode as corruption.
func (c *cursor) eachRangeRecord(decode func(id ranges.ID, suffix byte, value []byte) error) error {
	return c.each(prefixExtent(rangePrefix), func(key, value []byte) error {
		if len(key) != rangeKeyLen {
			return fmt.Errorf("%w: stray key %q", ErrCorrupt, key)
		}
		id := ranges.ID(binary.BigEndian.Uint64(key[1:]))
		if err := decode(id, key[rangeKeyLen-1], value); err != nil {
			return fmt.Errorf("%w: range %d: %w", ErrCorrupt, id, err)
		}
		return nil
	})
}

func decodeTombstone(data []byte) (through ranges.ReplicaID, err error) {
	r := wire.NewReader(data)
	wire.Read(&r, &through)
	return through, r.Err()
}
