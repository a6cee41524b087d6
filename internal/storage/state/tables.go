package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableBytes bounds a table's index and filter, which are built in memory.
	tableBytes = 32 << 20
	// tableSyncBytes spreads a table's write-back, so that one large sync does not
	// hold up the log's.
	tableSyncBytes = 512 << 10
	// lastLevel is where tables land when nothing is under them.
	lastLevel = 6
)

// tableSet writes synced tables for one ingest. The caller keeps them from
// overlapping.
type tableSet struct {
	engine *Engine
	paths  []string
	// replaced has the start of each extent that the tables replace.
	replaced []string

	// open is the table being written, if any, and size the bytes given to it.
	open *sstable.Writer
	size int
	// clearing is what the open table will delete, if anything.
	clearing extent
}

func (t *tableSet) startTable() error {
	if err := t.finishTable(); err != nil {
		return err
	}
	e := t.engine
	path := e.fs.PathJoin(e.stagingDir, fmt.Sprintf("%d.sst", e.staged.Add(1)))
	file, err := e.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
	options := e.options.MakeWriterOptions(lastLevel, e.db.TableFormat())
	t.paths, t.open, t.size = append(t.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), 0
	return nil
}

func (t *tableSet) full() bool { return t.size >= tableBytes }

func (t *tableSet) set(key, value []byte) error {
	t.size += len(key) + len(value)
	return t.open.Set(key, value)
}

// replace starts a table that deletes what the store has in x. The table's own keys
// survive, since they get the same sequence number as the deletion.
func (t *tableSet) replace(x extent) error {
	err := t.startTable()
	t.replaced, t.clearing = append(t.replaced, string(x.lo)), x
	return err
}

// continueAt leaves the extent that is being replaced to a new table, from key on.
func (t *tableSet) continueAt(key []byte) error {
	rest := extent{bytes.Clone(key), t.clearing.hi}
	t.clearing.hi = rest.lo
	err := t.startTable()
	t.clearing = rest
	return err
}

func (t *tableSet) replaces(x extent) bool { return slices.Contains(t.replaced, string(x.lo)) }

func (t *tableSet) finishTable() (err error) {
	open, x := t.open, t.clearing
	t.open, t.clearing = nil, extent{}
	if open == nil {
		return nil
	}
	if x.lo != nil {
		err = open.DeleteRange(x.lo, x.hi)
	}
	return cmp.Or(err, open.Close())
}

// discard ignores failures: an ingest has already removed its tables, and the next
// Open removes any other that is left.
func (t *tableSet) discard() {
	_ = t.finishTable()
	for _, path := range t.paths {
		_ = t.engine.fs.Remove(path)
	}
}
