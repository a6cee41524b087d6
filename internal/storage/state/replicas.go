package state

import (
	"encoding/binary"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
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
		case suffix == gcCountSuffix && id == 0:
		default:
			err = fmt.Errorf("record %q is out of place: a descriptor and its progress must be saved together", suffix)
		}
		return err
	}
	err = withCursor(e.db, func(c *cursor) error {
		if err := c.eachRangeRecord(load); err != nil {
			return err
		}
		return c.addSpareTombstones(tombstones)
	})
	if err == nil && desc != nil {
		err = fmt.Errorf("%w: range %d has a descriptor and no progress", ErrCorrupt, desc.ID)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("loading replicas: %w", err)
	}
	for _, st := range states {
		e.owners.note(st.Desc)
	}
	e.owners.markLoaded()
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

// spareTombstonePrefix, and then a range's ID, is the key of a second copy of its tombstone, which lies
// in another table than the first. No peer can replace a tombstone, and nothing else keeps a late
// snapshot from bringing a removed replica back without its votes.
const spareTombstonePrefix = 't'

func spareTombstoneKey(id ranges.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{spareTombstonePrefix}, uint64(id))
}

func (c *cursor) addSpareTombstones(tombstones map[ranges.ID]ranges.ReplicaID) error {
	return c.each(prefixExtent(spareTombstonePrefix), func(key, value []byte) error {
		through, err := decodeTombstone(value)
		if err != nil || len(key) != len(spareTombstoneKey(0)) {
			return fmt.Errorf("%w: the spare tombstone %q", ErrCorrupt, key)
		}
		id := ranges.ID(binary.BigEndian.Uint64(key[1:]))
		tombstones[id] = max(tombstones[id], through)
		return nil
	})
}

func decodeTombstone(data []byte) (through ranges.ReplicaID, err error) {
	r := wire.NewReader(data)
	wire.Read(&r, &through)
	return through, r.Err()
}

// DroppedReplicas reports whether damage has ever taken a replica out of what Load returns.
func (e *Engine) DroppedReplicas() bool {
	e.losses.mu.Lock()
	defer e.losses.mu.Unlock()
	return e.losses.file.droppedReplicas
}
