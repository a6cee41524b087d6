package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/valblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// damagedDir keeps the original of each block and table that the engine has replaced.
const damagedDir = "damaged"

func (e *Engine) damagedPath(name string) (string, error) {
	dir := e.fs.PathJoin(e.dir, damagedDir)
	return e.fs.PathJoin(dir, name), disk.MakeDir(e.fs, dir)
}

func (e *Engine) keepDamaged(name string, data []byte) error {
	path, err := e.damagedPath(name)
	if err != nil {
		return err
	}
	return disk.WriteFile(e.fs, path, data)
}

// keepFile gives one of the store's files a second name, which outlasts the first.
func (e *Engine) keepFile(name string) error {
	kept, err := e.damagedPath(name)
	if err != nil {
		return err
	}
	if _, err := e.fs.Stat(kept); err == nil {
		return nil
	}
	if err := vfs.LinkOrCopy(e.fs, e.fs.PathJoin(e.dir, name), kept); err != nil {
		return err
	}
	return disk.SyncDir(e.fs, e.fs.PathDir(kept))
}

// listedTables reads the manifest of a closed store, and changes nothing.
func (e *Engine) listedTables() ([]table, error) {
	options := e.options.Clone()
	options.ReadOnly, options.DisableConsistencyCheck, options.DisableTableStats = true, true, true
	db, err := pebble.Open(e.dir, options)
	if err != nil {
		return nil, err
	}
	tables, err := liveTables(db)
	return tables, errors.Join(err, db.Close())
}

// salvageTables rewrites the tables that are condemned, or of the wrong size. Pebble must be
// closed, because it caches a table's blocks by their offsets.
func (e *Engine) salvageTables() error {
	tables, err := e.listedTables()
	if err != nil {
		return err
	}
	known := &e.losses.file
	for i := range tables {
		t := &tables[i]
		info, err := e.fs.Stat(e.tablePath(t.number))
		switch {
		case err != nil:
		case info.Size() == 0 || !t.virtual && info.Size() != t.size && info.Size() != known.rewritten[t.number]:
			err = e.salvage(t, false) // Even if it reads well, it is some other table.
		case slices.Contains(known.condemned, t.number):
			err = e.salvage(t, true)
		}
		if err != nil {
			return fmt.Errorf("rewriting table %s: %w", t.number.name(), err)
		}
	}
	return e.losses.amend(func(f *damageFile) {
		f.condemned = nil
		maps.DeleteFunc(f.rewritten, func(number tableNumber, _ int64) bool {
			return !slices.ContainsFunc(tables, func(t table) bool { return t.number == number })
		})
	})
}

// salvage replaces t's file with a sound one. That has what can be read of the old one, if
// it is trusted, and the rest is listed as lost. A crash at any point leaves the same to do again.
func (e *Engine) salvage(t *table, trusted bool) error {
	path, staged := e.tablePath(t.number), e.fs.PathJoin(e.stagingDir, t.number.name())
	if err := e.fs.MkdirAll(e.stagingDir, 0o700); err != nil {
		return err
	}
	file, err := e.fs.Create(staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The last level's options would mark deletions as obsolete, and so uncover what they hide.
	options := e.options.MakeWriterOptions(0, e.options.FormatMajorVersion.MaxTableFormat())
	s := &salvager{table: t, to: sstable.NewRawWriter(objstorageprovider.NewFileWritable(file), options)}
	if trusted {
		err = s.copyFrom(e)
	} else {
		e.bad.found.Add(1)
		s.lost = t.parts
	}
	if err == nil && s.last == nil && len(s.lost) > 0 {
		// Pebble expects a table to hold something.
		err = s.to.Add(pebble.MakeInternalKey(s.lost[0].lo, t.oldest, pebble.InternalKeyKindDelete), nil, false)
	}
	if err = errors.Join(err, s.to.Close()); err != nil {
		return err
	}
	info, err := e.fs.Stat(staged)
	if err == nil {
		err = e.lose(t.number, s.lost)
	}
	if err == nil {
		err = e.losses.amend(func(f *damageFile) { f.rewritten[t.number] = info.Size() })
	}
	if err == nil {
		err = e.keepFile(t.number.name())
	}
	if err == nil {
		err = e.fs.Rename(staged, path)
	}
	if err != nil {
		return err
	}
	e.log.Warn("rewrote a damaged table", "table", t.number.name(), "lost_keys", len(s.lost) > 0)
	return disk.SyncDir(e.fs, e.dir)
}

// salvager copies what can be read of one table.
type salvager struct {
	table *table
	to    sstable.RawWriter
	// last is the latest key that was copied.
	last []byte
	lost []extent
}

func (s *salvager) copyFrom(e *Engine) error {
	f, err := e.openTable(s.table.number)
	if err == nil {
		defer f.close()
		if err = s.copyKeys(f); err == nil {
			err = s.copyRangeDeletions(f)
		}
	}
	if IsDamage(err) {
		// A range deletion may be among what is missing, and could cover any of the table's keys.
		s.lost, err = s.table.parts, nil
	}
	return err
}

func (s *salvager) copyKeys(f *tableFile) error {
	complete := true
	blocks, err := f.dataBlocks()
	if IsDamage(err) {
		blocks, complete, err = f.findBlocks()
	}
	if err != nil {
		return err
	}
	for _, b := range blocks {
		content, err := f.read(b.Handle)
		if err == nil {
			err = s.copyBlock(f.options, content)
		} else if IsDamage(err) && b.last != nil {
			s.lost, err = append(s.lost, s.table.clip(b.extent())...), nil
		}
		if err != nil {
			return err
		}
	}
	if !complete {
		s.lost = append(s.lost, s.table.clip(extent{s.last, s.table.parts[len(s.table.parts)-1].hi})...)
	}
	return nil
}

// copyBlock copies the newest version of each key. Older ones were kept for pins, which
// do not outlast a close, and only they can have their values in other blocks.
func (s *salvager) copyBlock(options *pebble.Options, content []byte) error {
	schema := options.KeySchemas[options.KeySchema]
	var decoder colblk.DataBlockDecoder
	decoder.Init(schema, content)
	var it colblk.DataBlockIter
	it.InitOnce(schema, options.Comparer, new(valblk.Reader))
	if err := it.Init(&decoder, sstable.NoTransforms); err != nil {
		return err
	}
	for kv := it.First(); kv != nil; kv = it.Next() {
		if bytes.Equal(kv.K.UserKey, s.last) || !kv.V.IsInPlaceValue() {
			continue
		}
		s.last = append(s.last[:0], kv.K.UserKey...)
		if err := s.to.Add(kv.K, kv.InPlaceValue(), false); err != nil {
			return err
		}
	}
	return nil
}

func (s *salvager) copyRangeDeletions(f *tableFile) error {
	it, err := f.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil && err == nil; span, err = it.Next() {
		if err := s.to.EncodeSpan(*span); err != nil {
			return err
		}
	}
	return err
}
