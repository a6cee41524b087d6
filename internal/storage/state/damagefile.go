package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

const (
	damageFileName    = "DAMAGE"
	damageFileVersion = 1
)

// damageFile is what the engine must remember of damage across a restart. It is kept
// outside Pebble, where the next bad block cannot take it. A store that has never been
// damaged has no such file. losses.mu guards it.
type damageFile struct {
	fs   vfs.FS
	path string
	// condemned lists the tables that the next Open must rewrite.
	condemned []tableNumber
	// rewritten has the size of each table that was, since Pebble's manifest has the old one.
	rewritten map[tableNumber]int64
	// droppedReplicas means that some replica's records have been lost for good.
	droppedReplicas bool
}

func (f *damageFile) save(lost []loss) error {
	buf := wire.Append(wire.Append(nil, damageFileVersion), len(lost))
	for _, l := range lost {
		buf = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(buf, l.lo), l.hi), l.forIDs)
	}
	buf = wire.Append(buf, len(f.condemned))
	for _, number := range f.condemned {
		buf = wire.Append(buf, number)
	}
	buf = wire.Append(buf, len(f.rewritten))
	for _, number := range slices.Sorted(maps.Keys(f.rewritten)) {
		buf = wire.Append(wire.Append(buf, number), f.rewritten[number])
	}
	if f.droppedReplicas {
		buf = append(buf, 1)
	}
	if err := disk.WriteFile(f.fs, f.path, withChecksum(buf)); err != nil {
		return fmt.Errorf("recording damage: %w", err)
	}
	return nil
}

func (f *damageFile) load() (lost []loss, err error) {
	f.rewritten = make(map[tableNumber]int64)
	data, err := disk.ReadFile(f.fs, f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body, sound := cutChecksum(data)
	if !sound {
		// The file could have listed any key.
		return []loss{{extent: prefixExtent(dataPrefix)}}, nil
	}
	r, version := wire.NewReader(body), 0
	if wire.Read(&r, &version); version != damageFileVersion {
		return nil, fmt.Errorf("%w: %s has version %d, and this program reads %d", ErrFormat, f.path, version, damageFileVersion)
	}
	lost = make([]loss, r.Count())
	for i := range lost {
		lost[i].lo, lost[i].hi, lost[i].forIDs = r.Bytes(), r.Bytes(), r.Bool()
	}
	f.condemned = make([]tableNumber, r.Count())
	for i := range f.condemned {
		wire.Read(&r, &f.condemned[i])
	}
	for range r.Count() {
		var number tableNumber
		var size int64
		wire.Read(&r, &number)
		wire.Read(&r, &size)
		f.rewritten[number] = size
	}
	f.droppedReplicas = r.More()
	return lost, r.Err()
}

// open loads the list from the store in dir.
func (l *losses) open(fs vfs.FS, dir string) error {
	l.file = damageFile{fs: fs, path: fs.PathJoin(dir, damageFileName)}
	lost, err := l.file.load()
	l.latest.Store(&lossList{lost: lost})
	return err
}

// amend changes the rest of the file, durably.
func (l *losses) amend(change func(*damageFile)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.file)
	return l.file.save(l.latest.Load().lost)
}

// withChecksum ends the content of a small file with its checksum.
func withChecksum(body []byte) []byte {
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

// cutChecksum is the inverse of withChecksum.
func cutChecksum(data []byte) (body []byte, sound bool) {
	end := len(data) - crc32.Size
	if end < 0 {
		return nil, false
	}
	return data[:end], crc32.Checksum(data[:end], castagnoli) == binary.BigEndian.Uint32(data[end:])
}
