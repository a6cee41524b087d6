package state

import (
	"errors"
	"fmt"
	"os"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// forgottenFileName has a second copy of the record of forgotten request IDs, outside Pebble.
// The record cannot be worked out from the IDs that are left, because wrong clocks make a node
// forget them out of order. A store that has forgotten nothing has no such file.
const forgottenFileName = "FORGOTTEN"

// saveForgottenFile returns once the file has set, durably.
func (e *Engine) saveForgottenFile(set bucketSet) error {
	if err := disk.WriteFile(e.fs, e.fs.PathJoin(e.dir, forgottenFileName), withChecksum(set.encode())); err != nil {
		return fmt.Errorf("recording forgotten request IDs: %w", err)
	}
	return nil
}

func (e *Engine) loadForgottenFile() (bucketSet, error) {
	data, err := disk.ReadFile(e.fs, e.fs.PathJoin(e.dir, forgottenFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body, sound := cutChecksum(data)
	if !sound {
		return nil, fmt.Errorf("%w: %s has the wrong checksum", ErrCorrupt, forgottenFileName)
	}
	return decodeBucketSet(body)
}

// restoreForgotten makes each copy of the record good from the other. If both are lost, any
// retry could apply twice. Every replica then waits for a snapshot, which brings its sender's record.
func (e *Engine) restoreForgotten() error {
	spare, err := e.loadForgottenFile()
	if err != nil && e.intact(marksExtent) != nil {
		e.log.Error("both records of forgotten request IDs are lost, so every replica will be refilled", "error", err)
		if err := e.losses.add(owed(prefixExtent(idPrefix))...); err != nil {
			return err
		}
	}
	if err != nil || len(spare) == 0 && len(e.forgotten.Load()) > 0 {
		return e.saveForgottenFile(e.forgotten.Load())
	}
	return e.noteForgotten(spare...)
}
