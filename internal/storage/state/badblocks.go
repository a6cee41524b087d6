package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Pebble cannot get past a bad block. The block fails every compaction of its table, and
// with that all of level 0, and it fails reads of the keys on either side. Nor can it be
// excised, because an excise reads the keys at its bounds, and deletes every level's.
//
// So the engine lists the block's keys as lost, and then blanks it: it overwrites the block
// with a valid one of the same length that holds nothing. No other byte of the store
// changes. A table that cannot be mended in place is condemned, and Open rewrites it.

// repeatPause slows whoever meets a bad table that has been reported already. Pebble tries
// a failed compaction of level 0 again at once.
const repeatPause = 50 * time.Millisecond

// badTables tracks the tables in which Pebble has met corruption.
type badTables struct {
	// mending is held while a table is changed.
	mending sync.Mutex

	mu sync.Mutex
	// suspects have been reported, and not yet mended.
	suspects map[tableNumber]bool
	// watching means that each new suspect gets a goroutine, which running counts.
	watching bool
	running  sync.WaitGroup

	// mustReopen means that a table has been condemned.
	mustReopen atomic.Bool
	// found counts bad blocks, and tables that are bad as a whole.
	found atomic.Uint64
}

// BadBlocks counts the bad blocks that the engine has found. A table that cannot be
// mended in place counts as one.
func (e *Engine) BadBlocks() uint64 { return e.bad.found.Load() }

// MustReopen returns ErrReopen once a table has been condemned. It never waits.
func (e *Engine) MustReopen() error {
	if e.bad.mustReopen.Load() {
		return ErrReopen
	}
	return nil
}

// suspect is Pebble's report of corruption. It may come with Pebble's lock held.
func (e *Engine) suspect(info pebble.DataCorruptionInfo) {
	parsed, err := strconv.ParseUint(strings.TrimSuffix(e.fs.PathBase(info.Path), tableSuffix), 10, 64)
	if err != nil {
		e.log.Error("a file that is not a table is damaged", "file", info.Path, "error", info.Details)
		return
	}
	b, number := &e.bad, tableNumber(parsed)
	b.mu.Lock()
	repeated := b.suspects[number]
	b.suspects[number] = true
	if !repeated && b.watching {
		e.startCheck(number)
	}
	b.mu.Unlock()
	if repeated {
		time.Sleep(repeatPause)
	}
}

// startCheck needs e.bad.mu.
func (e *Engine) startCheck(number tableNumber) {
	e.bad.running.Go(func() {
		if err := e.checkSuspect(number); err != nil {
			e.log.Error("cannot mend a damaged table", "table", number.name(), "error", err)
		}
	})
}

func (e *Engine) checkSuspect(number tableNumber) error {
	_, err := e.checkTable(number, func(int) error { return nil })
	if err != nil {
		time.Sleep(repeatPause)
	}
	if !e.bad.mustReopen.Load() {
		e.bad.mu.Lock()
		delete(e.bad.suspects, number)
		e.bad.mu.Unlock()
	}
	return err
}

// checkSuspects is for Open, which has no goroutines checking them yet.
func (e *Engine) checkSuspects() (err error) {
	e.bad.mu.Lock()
	suspects := slices.Sorted(maps.Keys(e.bad.suspects))
	e.bad.mu.Unlock()
	for _, number := range suspects {
		err = errors.Join(err, e.checkSuspect(number))
	}
	return err
}

// watchTables has suspects checked in the background from now on.
func (e *Engine) watchTables() {
	e.bad.mu.Lock()
	defer e.bad.mu.Unlock()
	e.bad.watching = true
	for number := range e.bad.suspects {
		e.startCheck(number)
	}
}

func (b *badTables) stopWatching() {
	b.mu.Lock()
	b.watching = false
	b.mu.Unlock()
	b.running.Wait()
}

// Table is one of the files that hold the store's keys.
type Table struct {
	// Number is higher for a newer table.
	Number uint64
	Bytes  int64
}

// Tables lists by number the tables that may have a range's keys, or with nil all of the
// store's. It does not touch the disk.
func (e *Engine) Tables(of *ranges.Descriptor) (tables []Table, err error) {
	live, err := liveTables(e.db)
	for _, t := range live {
		if of == nil || len(t.clip(dataExtent(extent{}, of.Space, of.Span))) > 0 {
			tables = append(tables, Table{uint64(t.number), t.size})
		}
	}
	return tables, err
}

// CheckTable verifies every block of a table, and deals with the bad ones as it would if a
// read had met them. It returns how many there were. It calls pace with the size of each
// block that it has read, and gives up if that fails. A table that has gone is sound.
func (e *Engine) CheckTable(number uint64, pace func(bytes int) error) (bad int, err error) {
	if bad, err = e.checkTable(tableNumber(number), pace); err != nil {
		return bad, fmt.Errorf("checking table %s: %w", tableNumber(number).name(), err)
	}
	return bad, nil
}

// flaws is what is wrong with one table.
type flaws struct {
	data    []dataBlock
	filters []block.Handle
	// other is the first damage to anything else.
	other error
}

func (f *flaws) count() int {
	if f.other != nil {
		return len(f.data) + len(f.filters) + 1
	}
	return len(f.data) + len(f.filters)
}

func (e *Engine) checkTable(number tableNumber, pace func(int) error) (bad int, err error) {
	if found, err := e.inspect(number, pace); err != nil || found.count() == 0 {
		return 0, err
	}
	// It is read again, so that a passing fault loses nothing, and no block is blanked twice.
	e.bad.mending.Lock()
	defer e.bad.mending.Unlock()
	found, err := e.inspect(number, func(int) error { return nil })
	if err != nil || found.count() == 0 {
		return 0, err
	}
	live, err := liveTables(e.db)
	i := slices.IndexFunc(live, func(t table) bool { return t.number == number })
	if i < 0 {
		return 0, err // A compaction has replaced it. A pin that still reads it fails.
	}
	e.bad.found.Add(uint64(found.count()))
	cause := found.other
	if cause == nil {
		var lost []extent
		for _, b := range found.data {
			lost = append(lost, live[i].clip(b.extent())...)
			e.losses.loseOlderVersions(b.after)
		}
		if err := e.lose(number, lost); err != nil {
			return found.count(), err
		}
		cause = e.blank(&live[i], &found)
	}
	if cause != nil {
		err = e.condemn(number, cause)
	}
	return found.count(), err
}

func (e *Engine) inspect(number tableNumber, pace func(int) error) (found flaws, err error) {
	f, err := e.openTable(number)
	if err == nil {
		defer f.close()
		err = f.verify(&found, pace)
	}
	if IsDamage(err) {
		found.other, err = err, nil
	}
	return found, err
}

// verify reads every block that opening the table did not.
func (f *tableFile) verify(found *flaws, pace func(int) error) error {
	layout, err := f.reader.Layout()
	if err != nil {
		return err
	}
	verify := func(h block.Handle) error {
		_, _, err := f.stored(h)
		return cmp.Or(err, pace(int(h.Length+block.TrailerLen)))
	}
	var index []dataBlock
	for i, h := range layout.Data {
		if err := verify(h.Handle); err == nil {
			continue
		} else if !IsDamage(err) {
			return err
		}
		if index == nil {
			if index, err = f.dataBlocks(); err != nil {
				return err
			}
		}
		found.data = append(found.data, index[i])
	}
	for _, h := range layout.Filter {
		if err := verify(h.Handle); IsDamage(err) {
			found.filters = append(found.filters, h.Handle)
		} else if err != nil {
			return err
		}
	}
	for _, h := range append(layout.ValueBlock, layout.RangeDel) {
		if h.Length == 0 {
			continue
		}
		if err := verify(h); err != nil {
			return err
		}
	}
	return nil
}

// lose lists the extents that a table can no longer answer for.
func (e *Engine) lose(number tableNumber, extents []extent) error {
	var lost []loss
	for _, x := range extents {
		e.log.Error("a table has lost keys to a bad block", "table", number.name(), "from", keys.Text(x.lo), "to", keys.Text(x.hi))
		lost = append(lost, owed(x)...)
	}
	if len(lost) == 0 {
		return nil
	}
	return e.losses.add(lost...)
}

func (e *Engine) condemn(number tableNumber, cause error) error {
	e.log.Error("a table cannot be mended in place, so the state will be reopened", "table", number.name(), "error", cause)
	err := e.losses.amend(func(f *damageFile) {
		if !slices.Contains(f.condemned, number) {
			f.condemned = append(f.condemned, number)
		}
	})
	if err == nil {
		e.bad.mustReopen.Store(true)
	}
	return err
}

// blank overwrites a table's bad blocks, and first keeps what can be read of them.
func (e *Engine) blank(t *table, found *flaws) error {
	file, err := e.fs.OpenReadWrite(e.tablePath(t.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	overwrite := func(h block.Handle, content []byte) error {
		if len(content) != int(h.Length) {
			return fmt.Errorf("no empty block fits the %d bytes at offset %d", h.Length, h.Offset)
		}
		was := make([]byte, h.Length+block.TrailerLen)
		n, _ := file.ReadAt(was, int64(h.Offset)) // The sector may be unreadable.
		if err := e.keepDamaged(fmt.Sprintf("%s.%d", t.number.name(), h.Offset), was[:n]); err != nil {
			return err
		}
		sums := block.Checksummer{Type: block.ChecksumTypeCRC32c}
		trailer := block.MakeTrailer(byte(block.NoCompressionIndicator), sums.Checksum(content, byte(block.NoCompressionIndicator)))
		_, err := file.WriteAt(append(content, trailer[:]...), int64(h.Offset))
		return err
	}
	for _, b := range found.data {
		err = cmp.Or(err, overwrite(b.Handle, e.blankData(t, &b)))
	}
	for _, h := range found.filters {
		e.log.Error("a table has lost a filter to a bad block, which costs no keys", "table", t.number.name())
		err = cmp.Or(err, overwrite(h, blankFilter(int(h.Length))))
	}
	return errors.Join(cmp.Or(err, file.Sync()), file.Close())
}

// blankData returns a block of b's length, or nil if there is none. Pebble has no empty
// blocks, so it holds one deletion, of a key that is among the lost. That must sort after all
// of the block before and before all of the next, or compactions would refuse the table.
func (e *Engine) blankData(t *table, b *dataBlock) []byte {
	key := pebble.MakeInternalKey(keys.Next(b.after), t.oldest, pebble.InternalKeyKindDelete)
	switch {
	case b.after == nil:
		key = pebble.MakeInternalKey(slices.MinFunc([][]byte{t.smallest.UserKey, b.last}, bytes.Compare), t.smallest.SeqNum(), pebble.InternalKeyKindDelete)
	case bytes.Compare(key.UserKey, b.last) >= 0 || !t.virtual && !t.parts[0].contains(key.UserKey):
		return nil
	}
	encode := func(padding int) []byte {
		var w colblk.DataBlockEncoder
		w.Init(e.options.KeySchemas[e.options.KeySchema])
		w.Add(key, make([]byte, padding), block.InPlaceValuePrefix(false), w.KeyWriter.ComparePrev(key.UserKey), false)
		content, _ := w.Finish(1, w.Size())
		return content
	}
	// The padding is the deletion's value. Its offsets and their alignment take a few bytes more.
	const slack = 24
	room := int(b.Length) - len(encode(0))
	for padding := room; padding >= max(room-slack, 0); padding-- {
		if content := encode(padding); len(content) <= int(b.Length) {
			return content
		}
	}
	return nil
}

// blankFilter returns a Bloom filter of the given length that excludes no key: one line of
// ones, and then the numbers of probes and of lines.
func blankFilter(length int) []byte {
	const counts = 5
	if length <= counts {
		return nil
	}
	return binary.LittleEndian.AppendUint32(append(bytes.Repeat([]byte{0xff}, length-counts), 1), 1)
}
