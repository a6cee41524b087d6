package lifecycle

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

const (
	// ConflictsName is the directory, beside the log's, of the files that may have writes which the cluster lacks.
	ConflictsName = "conflicts"

	historySuffix = ".history"
	// TailsSuffix ends the name of a file in which release 0.4 saved writes from the ends of logs.
	TailsSuffix = ".jsonl"
)

// shelf tracks the saved files. Only an operator deletes them.
type shelf struct {
	// copying is held while a copy is written, and listing while the files are counted.
	copying, listing sync.Mutex
	count            atomic.Int64
}

func (s *Service) dir(name string) string {
	return s.loop.FS.PathJoin(s.loop.FS.PathDir(s.loop.LogDir), name)
}

// writeFile durably saves a new file, which has its name only once it is whole. The caller holds shelf.copying.
func (s *Service) writeFile(stem string, write func(io.Writer) error) (saved string, _ error) {
	files, temporary := s.loop.FS, s.dir("saving"+historySuffix+".tmp")
	file, err := files.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		saved, err = s.shelve(temporary, stem)
	}
	if err != nil {
		return "", errors.Join(err, files.Remove(temporary))
	}
	_, err = s.Conflicts()
	return saved, err
}

// shelve durably moves a file into ConflictsName. It never replaces one, since two histories can have the same entry's number and term.
func (s *Service) shelve(from, stem string) (to string, _ error) {
	files, dir := s.loop.FS, s.dir(ConflictsName)
	if err := disk.MakeDir(files, dir); err != nil {
		return "", err
	}
	for n, name := 2, stem; ; n, name = n+1, fmt.Sprintf("%s-%d", stem, n) {
		to = files.PathJoin(dir, name+historySuffix)
		if _, err := files.Stat(to); errors.Is(err, fs.ErrNotExist) {
			return to, errors.Join(files.Rename(from, to), disk.SyncDir(files, dir))
		} else if err != nil {
			return "", err
		}
	}
}

// Conflicts lists the files in ConflictsName, and brings the count in Status up to date. It waits for the disk.
func (s *Service) Conflicts() (paths []string, _ error) {
	s.shelf.listing.Lock()
	defer s.shelf.listing.Unlock()
	names, err := s.loop.FS.List(s.dir(ConflictsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if path.Ext(name) == historySuffix || path.Ext(name) == TailsSuffix {
			paths = append(paths, s.loop.FS.PathJoin(s.dir(ConflictsName), name))
		}
	}
	s.shelf.count.Store(int64(len(paths)))
	return paths, nil
}
