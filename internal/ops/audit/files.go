package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// fileBytes is the size at which a kind's file replaces its older one. With five kinds and three
// archives, the log takes about 104 MiB at most, and has at least the last 25,000 or so records of each kind.
const fileBytes = 8 << 20

// files has one kind's records, a line of JSON for each. JSON escapes every line break, so no
// text can pass for another record.
type files struct {
	fs           vfs.FS
	dir          string
	node         string
	kind         Kind
	newer, older string
	// archive takes over from the older file. It is empty for a kind whose old records are dropped.
	archive string
	limit   int64
	// synced is false for a kind that is not worth a sync. A crash of the process still loses none.
	synced bool

	// mu keeps a reader from missing a file that is being renamed. It is held across disk waits.
	mu sync.Mutex
	// nameSynced means that the newer file's entry in the directory is known to be on disk.
	nameSynced bool
}

func newFiles(cfg Config, kind Kind) *files {
	path := func(suffix string) string { return cfg.FS.PathJoin(cfg.Dir, string(kind)+suffix) }
	f := &files{
		fs: cfg.FS, dir: cfg.Dir, node: cfg.Node, kind: kind, newer: path(".jsonl"), older: path(".old.jsonl"),
		limit: cmp.Or(cfg.FileBytes, fileBytes), synced: kind != Query,
	}
	if kind.archived() {
		f.archive = path(".archive.jsonl")
	}
	return f
}

func (f *files) add(records []Record) error {
	// The empty line ends whatever a crash or a full disk has left of the last write.
	lines := bytes.NewBufferString("\n")
	for i, r := range records {
		lines.Write(r.line())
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
		if err = f.archiveOlder(); err == nil {
			err = f.fs.Rename(f.newer, f.older)
		}
	default:
		size = info.Size()
	}
	if err != nil {
		return err
	}
	f.nameSynced = f.nameSynced && size > 0
	file, err := f.fs.OpenReadWrite(f.newer, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(lines, size); err == nil && f.synced {
		if err = file.Sync(); err == nil && !f.nameSynced {
			err = disk.SyncDir(f.fs, f.dir)
			f.nameSynced = err == nil
		}
	}
	return errors.Join(err, file.Close())
}

// archiveOlder moves the older file's records to the archive, before that file is replaced. It needs the lock.
func (f *files) archiveOlder() error {
	if f.archive == "" {
		return nil
	}
	archive, older, err := f.readOld()
	if err != nil {
		return err
	}
	if len(older) == 0 {
		return disk.SyncDir(f.fs, f.dir) // An earlier attempt may have replaced the archive and stopped before this.
	}
	var records []Record
	f.decode(func(r Record) { records = append(records, r) }, archive, older)
	lines := archiveHeader(older)
	for _, r := range compact(records, int(f.limit), f.node, time.Now()) {
		lines = append(lines, r.line()...)
	}
	return disk.WriteFile(f.fs, f.archive, lines)
}

// archiveHeader returns the archive's first line, which names the last file that it took in. A crash
// can leave that file in place, and its records must not be counted twice.
func archiveHeader(older []byte) []byte {
	return fmt.Appendf(nil, "{\"includes_sha256\":\"%x\"}\n", sha256.Sum256(older))
}

// readOld returns the archive, and the older file unless the archive has its records. It needs the lock.
func (f *files) readOld() (archive, older []byte, err error) {
	if older, err = f.readFile(f.older); err != nil || f.archive == "" {
		return nil, older, err
	}
	if archive, err = f.readFile(f.archive); bytes.HasPrefix(archive, archiveHeader(older)) {
		older = nil
	}
	return archive, older, err
}

func (f *files) readFile(path string) ([]byte, error) {
	data, err := disk.ReadFile(f.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (f *files) read(visit func(Record)) error {
	f.mu.Lock()
	archive, older, oldErr := f.readOld()
	newer, newerErr := f.readFile(f.newer)
	f.mu.Unlock()
	if err := cmp.Or(oldErr, newerErr); err != nil {
		return err
	}
	f.decode(visit, archive, older, newer)
	return nil
}
