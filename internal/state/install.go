package state

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

// Install replaces the replica old, which may be nil, with the staged snapshot. It
// atomically clears both spans and puts in the keys, request IDs and state. That is
// durable on return, and never durable ahead of earlier commits.
//
// Other ranges may commit meanwhile. Nothing else may change either span.
func (in *Incoming) Install(old *ranges.Descriptor) error {
	desc := in.State.Desc
	if !in.staged {
		panic(fmt.Sprintf("range %d: installing a snapshot that is not staged", desc.ID))
	}
	in.staged = false
	spans := []keys.Span{desc.Span}
	if old != nil {
		// A split keeps the left half, and ranges never merge.
		if old.ID != desc.ID || old.Space != desc.Space || !bytes.Equal(old.Span.Start, desc.Span.Start) {
			return fmt.Errorf("a snapshot of range %d %v cannot replace range %d %v", desc.ID, desc.Span, old.ID, old.Span)
		}
		if !desc.Span.Covers(old.Span) {
			spans = append(spans, keys.Span{Start: desc.Span.End, End: old.Span.End})
		}
	}
	install := in.installBatch
	if in.tables != nil {
		install = in.installTables
	}
	if err := install(spans); err != nil {
		return fmt.Errorf("installing a snapshot of range %d: %w", desc.ID, err)
	}
	return nil
}

// installBatch suits the thousands of tiny ranges that a new node gets: they share
// flushes, where each ingest would sync files of its own and hold up commits.
func (in *Incoming) installBatch(spans []keys.Span) error {
	e, w := in.engine, in.engine.NewWriter()
	defer w.batch.Close()
	for _, span := range spans {
		w.clear(in.State.Desc.Space, span)
	}
	w.fail(eachRecord(in.small, func(key, value []byte) error { return w.batch.Set(key, value, nil) }))
	w.SaveDescriptor(in.State.Desc)
	w.SaveProgress(&in.State)
	e.installing.RLock()
	err := w.Commit()
	e.installing.RUnlock()
	if err != nil {
		return err
	}
	return e.Flush()
}

func (in *Incoming) installTables(spans []keys.Span) error {
	e, desc := in.engine, in.State.Desc
	excised := dataExtent(extent{}, desc.Space, desc.Span)
	err := withCursor(e.db, func(c *cursor) error {
		for _, span := range spans {
			if err := in.stageClearing(c, span, excised); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := in.stageState(); err != nil {
		return err
	}
	// An ingest is durable at once, even if earlier commits are not. And if it
	// overlaps a memtable, every later commit waits while that is flushed.
	if err := e.Flush(); err != nil {
		return err
	}
	e.installing.RLock()
	defer e.installing.RUnlock()
	e.rows.suspend()
	defer e.rows.resume()
	defer e.commits.Add(1)
	_, err = e.db.IngestAndExcise(context.Background(), in.tables.paths, nil, nil, pebble.KeyRange{Start: excised.lo, End: excised.hi})
	return err
}

// stageClearing adds a table to delete each part of span that has anything stored,
// and that the ingest would not otherwise clear. One table for them all would cover
// other ranges' keys, and so overlap the memtable.
func (in *Incoming) stageClearing(c *cursor, span keys.Span, excised extent) error {
	extents, err := c.extents(in.State.Desc.Space, span, 0)
	if err != nil {
		return err
	}
	for _, x := range extents {
		key, err := c.first(x)
		if err != nil {
			return err
		}
		if key == nil || excised.contains(key) || in.tables.clears(x) {
			continue
		}
		if err := in.tables.startTable(); err != nil {
			return err
		}
		if err := in.tables.clear(x); err != nil {
			return err
		}
	}
	return nil
}

func (in *Incoming) stageState() error {
	if err := in.tables.startTable(); err != nil {
		return err
	}
	desc := in.State.Desc
	return cmp.Or(
		in.tables.set(rangeKey(nil, desc.ID, descriptorSuffix), replica.EncodeDescriptor(desc)),
		in.tables.set(rangeKey(nil, desc.ID, progressSuffix), in.State.AppendProgress(nil)),
		in.tables.finishTable(),
	)
}
