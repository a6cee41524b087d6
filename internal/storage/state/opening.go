package state

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Pebble has no error values for these, and names the table only in the text.
var missingTable = regexp.MustCompile(`file (\d+) \(type sstable\) unknown`)

const wrongSize = "object size mismatch"

// open opens Pebble and loads the store, mending the tables that are in the way.
func (e *Engine) open() error {
	if err := e.losses.open(e.fs, e.dir); err != nil {
		return err
	}
	// Each round that does not end the loop has mended a table for good.
	for {
		if err := e.openPebble(); err != nil {
			return err
		}
		var err error
		for _, step := range []func() error{e.restoreFormat, e.load, e.restoreForgotten, e.restoreMarks, e.reconcileSpares} {
			if err == nil {
				err = step()
			}
		}
		if err == nil {
			e.watchTables()
			return nil
		}
		found := e.BadBlocks()
		if failed := errors.Join(e.checkSuspects(), e.db.Close()); failed != nil {
			return fmt.Errorf("mending a table: %w", failed)
		}
		if e.BadBlocks() == found && IsDamage(err) && !errors.Is(err, ErrCorrupt) {
			// This is not IsDamage, since the next start may well succeed.
			return fmt.Errorf("a read failed, and then succeeded when it was repeated: %s", err.Error())
		} else if e.BadBlocks() == found {
			return err
		}
		clear(e.bad.suspects)
		e.bad.mustReopen.Store(false)
	}
}

func (e *Engine) openPebble() error {
	torn, err := e.checkManifest()
	if err != nil {
		return err
	}
	if torn {
		if err := e.keepUnlisted(); err != nil {
			return err
		}
	}
	// Pebble compares its tables with its manifest before it changes anything.
	e.db, err = pebble.Open(e.dir, e.options)
	switch {
	case err == nil && len(e.losses.file.condemned) == 0:
		return nil
	case err == nil:
		err = e.db.Close()
	case errors.Is(err, pebble.ErrDBNotPristine) || pebble.IsCorruptionError(err):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	case missingTable.MatchString(err.Error()) || strings.Contains(err.Error(), wrongSize):
		err = e.standIn(err)
	}
	if err != nil {
		return err
	}
	if err := e.salvageTables(); err != nil {
		return err
	}
	// The manifest keeps a rewritten table's old size, which salvageTables has allowed for.
	options := e.options.Clone()
	options.DisableConsistencyCheck = true
	e.db, err = pebble.Open(e.dir, options)
	return err
}

// keepUnlisted precedes the opening of a store whose manifest ends in a bad record. That is
// usually a crash's doing, but the record may have been sound once. So the tables that it may
// have listed, which Pebble is about to delete, are kept.
func (e *Engine) keepUnlisted() error {
	listed, err := e.listedTables()
	if err != nil && missingTable.MatchString(err.Error()) {
		// No crash tore the record, since Pebble went on to delete the tables that it replaced.
		return fmt.Errorf("%w: the manifest has lost its end: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	names, err := e.fs.List(e.dir)
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) && !slices.ContainsFunc(listed, func(t table) bool { return t.number.name() == name }) {
			err = errors.Join(err, e.keepFile(name))
		}
	}
	return err
}

// standIn makes an empty file for each table that Pebble has found missing. Until there is
// one, Pebble will not say which keys any table had.
func (e *Engine) standIn(refusal error) error {
	for _, match := range missingTable.FindAllStringSubmatch(refusal.Error(), -1) {
		if err := disk.WriteFile(e.fs, e.fs.PathJoin(e.dir, match[1]+tableSuffix), nil); err != nil {
			return err
		}
	}
	return nil
}

// marksExtent holds the store's format, and its record of forgotten request IDs.
var marksExtent = extent{formatKey, keys.Next(forgottenKey)}

// restoreFormat marks the store again if its mark may be lost. Only a release that reads this
// format can have listed the loss.
func (e *Engine) restoreFormat() error {
	if e.intact(marksExtent) == nil {
		return nil
	}
	defer e.commits.Add(1)
	return e.db.Set(formatKey, []byte(formatVersion), pebble.NoSync)
}

// restoreMarks saves both marks again from memory, if either may be lost.
func (e *Engine) restoreMarks() error {
	if e.intact(marksExtent) == nil {
		return nil
	}
	mend := e.losses.mending(marksExtent, anyLoss)
	e.forgotten.saving.Lock()
	err := cmp.Or(e.db.Set(forgottenKey, e.forgotten.Load().encode(), pebble.NoSync), e.restoreFormat())
	e.forgotten.saving.Unlock()
	if err = cmp.Or(err, e.Flush()); err != nil {
		return err
	}
	return mend()
}
