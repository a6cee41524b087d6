package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// fileBytes is the size at which a kind's file replaces its older one. With five kinds, the log
// takes at most 80 MiB, and has at least the last 25,000 or so records of each kind.
const fileBytes = 8 << 20

// files has one kind's records, a line of JSON for each. JSON escapes every line break, so no
// text can pass for another record.
type files struct {
	fs           vfs.FS
	dir          string
	newer, older string
	limit        int64
	// synced is false for a kind that is not worth a sync. A crash of the process still loses none.
	synced bool

	// mu keeps a reader from missing a file that is being renamed. It is held across disk waits.
	mu sync.Mutex
}

func newFiles(fs vfs.FS, dir string, kind Kind, limit int64) *files {
	path := func(suffix string) string { return fs.PathJoin(dir, string(kind)+suffix) }
	return &files{fs: fs, dir: dir, newer: path(".jsonl"), older: path(".old.jsonl"), limit: limit, synced: kind != Query}
}

func (f *files) add(records []Record) error {
	// The empty line ends whatever a crash or a full disk has left of the last write.
	lines := bytes.NewBufferString("\n")
	encoder := json.NewEncoder(lines)
	encoder.SetEscapeHTML(false)
	for i, r := range records {
		if err := encoder.Encode(r); err != nil {
			return err
		}
		if i == len(records)-1 || int64(lines.Len()) > f.limit/8 {
			if err := f.write(lines.Bytes()); err != nil {
				return err
			}
			lines.Reset()
		}
	}
	return nil
}

func (f *files) write(lines []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var size int64
	info, err := f.fs.Stat(f.newer)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = disk.MakeDir(f.fs, f.dir)
	case err != nil:
	case info.Size()+int64(len(lines)) > f.limit:
		err = f.fs.Rename(f.newer, f.older)
	default:
		size = info.Size()
	}
	if err != nil {
		return err
	}
	file, err := f.fs.OpenReadWrite(f.newer, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(lines, size); err == nil && f.synced {
		if err = file.Sync(); err == nil && size == 0 {
			err = disk.SyncDir(f.fs, f.dir)
		}
	}
	return errors.Join(err, file.Close())
}

// read passes over lines that were cut short or damaged.
func (f *files) read(visit func(Record)) error {
	f.mu.Lock()
	older, olderErr := disk.ReadFile(f.fs, f.older)
	newer, newerErr := disk.ReadFile(f.fs, f.newer)
	f.mu.Unlock()
	for _, err := range []error{olderErr, newerErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, file := range [][]byte{older, newer} {
		for line := range bytes.Lines(file) {
			if r := (Record{}); len(line) > 1 && json.Unmarshal(line, &r) == nil {
				visit(r)
			}
		}
	}
	return nil
}
