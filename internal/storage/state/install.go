package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// ErrNotInstalled means that an install failed before it changed anything.
var ErrNotInstalled = errors.New("the snapshot was not installed")

// Install atomically replaces whatever is stored in the snapshot's span with its keys,
// request IDs, parts, state and births. That is durable on return, and never durable ahead of an earlier
// commit that concerns the range or its keys. It touches no key outside the span, even if the range used to have more.
//
// Other ranges may commit meanwhile. Nothing else may change the span.
func (in *Incoming) Install() error {
	desc := in.State.Desc
	if !in.staged {
		panic(fmt.Sprintf("range %d: installing a snapshot that is not staged", desc.ID))
	}
	in.staged = false
	install, mend := in.installBatch, in.engine.mending(desc.Space, desc.Span)
	if in.tables != nil {
		install = in.installTables
	}
	err := install()
	if err == nil {
		in.noteInstalled()
		err = mend()
	}
	if err != nil {
		return fmt.Errorf("installing a snapshot of range %d: %w", desc.ID, err)
	}
	return nil
}

// installBatch suits the thousands of tiny ranges that a new node gets: they share
// flushes, where each ingest would sync files of its own and hold up commits.
func (in *Incoming) installBatch() error {
	e, w := in.engine, in.engine.NewWriter()
	defer w.close()
	var old []extent
	err := withCursor(e.db, func(c *cursor) (err error) {
		old, err = c.extents(in.State.Desc.Space, in.State.Desc.Span, 0)
		return err
	})
	if err != nil {
		// The engine takes a bad block out by itself, so a later snapshot gets past it.
		return fmt.Errorf("%w: %w", ErrNotInstalled, err)
	}
	w.clear(old...)
	w.fail(eachRecord(in.small, func(key, value []byte) error { return w.batch.Set(key, value, nil) }))
	w.SaveDescriptor(in.State.Desc)
	w.SaveProgress(&in.State)
	w.SaveBirths(in.State.Desc.ID, in.Births)
	e.installing.RLock()
	err = w.Commit()
	e.installing.RUnlock()
	if err != nil {
		return err
	}
	return e.Flush()
}

// installTables deletes the old keys by range deletions in the new tables, and never by
// an excise. To cut a table Pebble seeks to the excised span's edges, and takes a bad block
// there for the table's end, which silently drops other ranges' keys.
func (in *Incoming) installTables() error {
	e := in.engine
	if err := withCursor(e.db, in.stageClearing); err != nil {
		return fmt.Errorf("%w: %w", ErrNotInstalled, err)
	}
	if err := in.stageState(); err != nil {
		return fmt.Errorf("%w: %w", ErrNotInstalled, err)
	}
	// An ingest is durable at once, even if earlier commits are not. And if it
	// overlaps a memtable, every later commit waits while that is flushed. But a new node installs
	// several ranges a second, and a flush for each would keep it rewriting its base level.
	if err := e.flushThrough(e.owners.commitsBefore(in.State.Desc, e.commits.Load())); err != nil {
		return err
	}
	e.owners.note(in.State.Desc)
	e.installing.RLock()
	defer e.installing.RUnlock()
	e.rows.suspend()
	defer e.rows.resume(dataExtent(extent{}, in.State.Desc.Space, in.State.Desc.Span))
	defer e.commits.Add(1)
	defer e.tidiness.written.Store(true)
	err := e.db.Ingest(context.Background(), in.tables.paths)
	if IsDamage(err) {
		// It reads the old tables only to choose levels for the new ones.
		return fmt.Errorf("%w: %w", ErrNotInstalled, err)
	}
	return err
}

// stageClearing adds a table to delete each part of the range that the snapshot has
// nothing in. One table for them all would cover other ranges' keys, and so overlap the memtable.
func (in *Incoming) stageClearing(c *cursor) error {
	extents, err := c.extents(in.State.Desc.Space, in.State.Desc.Span, 0)
	if err != nil {
		return err
	}
	for _, x := range extents {
		if in.tables.replaces(x) {
			continue
		}
		key, err := c.first(x)
		if b, isID := bucketOfKey(x.lo); err == nil && (key != nil || !isID || b == partsBucket) {
			err = in.tables.replace(x)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stageState gives the births, the records and their spares a table each, so that none covers another range's.
func (in *Incoming) stageState() error {
	desc := in.State.Desc
	if err := in.tables.startTable(); err != nil {
		return err
	}
	if err := in.tables.set(birthsKey(desc.ID), in.Births.Append(nil)); err != nil {
		return err
	}
	descriptor, progress := rangeKey(nil, desc.ID, descriptorSuffix), rangeKey(nil, desc.ID, progressSuffix)
	for _, prefix := range []byte{rangePrefix, sparePrefix} {
		if err := in.tables.startTable(); err != nil {
			return err
		}
		descriptor[0], progress[0] = prefix, prefix
		err := cmp.Or(
			in.tables.set(descriptor, replica.EncodeDescriptor(desc)),
			in.tables.set(progress, in.State.AppendProgress(nil)),
			in.tables.finishTable(),
		)
		if err != nil {
			return err
		}
	}
	return nil
}
