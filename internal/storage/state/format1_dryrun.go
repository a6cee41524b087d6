package state

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// DryRun applies entries of format 1 in memory, and goes past those that it cannot evaluate. It shows
// what a stopped replica knows of its range at a later entry, while the replica itself gives nothing up.
// It is valid for as long as nothing writes to that range.
type DryRun struct {
	engine *Engine
	// batch has the entries' writes. It is never committed, and holds nothing but memory.
	batch *pebble.Batch
	// unknown has the keys that an entry which could not be evaluated might have changed.
	unknown extentSet
}

// DryRun commits, and then evaluates entries, which begin with the one before which their range has stopped.
func (w *Writer) DryRun(entries []OldEntry) (*DryRun, error) {
	if err := w.Commit(); err != nil {
		return nil, err
	}
	d := &DryRun{engine: w.engine, batch: w.engine.db.NewIndexedBatch()}
	for _, entry := range entries {
		if err := d.apply(entry); err != nil {
			return nil, fmt.Errorf("a dry run of entry %d of range %d: %w", entry.At.Applied.Index, entry.At.Desc.ID, err)
		}
	}
	return d, nil
}

func (d *DryRun) apply(entry OldEntry) error {
	req, runs, err := entry.decode()
	if !runs {
		return err
	}
	var v view
	if err := v.refresh(d.batch); err != nil {
		return err
	}
	var writeErr error
	write := func(key, value []byte) {
		if value == nil {
			writeErr = cmp.Or(writeErr, d.batch.Delete(key, nil))
		} else {
			writeErr = cmp.Or(writeErr, d.batch.Set(key, value, nil))
		}
	}
	err = req.run(checkedView{&v, d.engine, d.unknown}, write)
	if err = cmp.Or(err, v.close()); IsDamage(err) {
		for _, x := range req.targets() {
			d.unknown.add(x)
		}
		err = req.recordAnswer(lostAnswer, write)
	}
	return cmp.Or(err, writeErr)
}
