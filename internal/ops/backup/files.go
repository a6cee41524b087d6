package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// fileBytes is the size from which a worker puts its next piece in a new file. An upload to a bucket
// needs more memory once it is several times that.
const fileBytes = 1 << 30

func dataName(file int) string { return fmt.Sprintf("data-%02d", file) }

// wrote reports whether name is that of one of the shard's data files.
func (s Shard) wrote(name string) bool {
	var file int
	_, err := fmt.Sscanf(name, "data-%d", &file)
	return err == nil && file%s.count() == s.Index
}

// fileSet has the data files that one command has made.
type fileSet struct {
	// ctx outlasts the workers, since their files are committed after they have ended.
	ctx   context.Context
	store objects.Store
	shard Shard

	mu      sync.Mutex
	writers []objects.Writer
}

// dataFile holds one worker's pieces, end to end.
type dataFile struct {
	writer objects.Writer
	number int
	// end is that of the last whole piece. size also counts what has been written since.
	end, size int64
}

func (s *fileSet) create() (*dataFile, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := len(s.writers)*s.shard.count() + s.shard.Index
	w, err := s.store.Create(s.ctx, dataName(number))
	if err != nil {
		return nil, err
	}
	s.writers = append(s.writers, w)
	return &dataFile{writer: w, number: number}, nil
}

// withRoom returns f, or commits it and returns a new file if it is full.
func (s *fileSet) withRoom(f *dataFile) (*dataFile, error) {
	if f.end < fileBytes {
		return f, nil
	}
	if err := f.writer.Commit(); err != nil {
		return nil, err
	}
	return s.create()
}

// discard removes every file, and leaves the set ready to start again.
func (s *fileSet) discard() error {
	var aborts errgroup.Group
	for _, w := range s.writers {
		aborts.Go(w.Abort)
	}
	s.writers = nil
	return aborts.Wait()
}

func (f *dataFile) Write(p []byte) (int, error) {
	n, err := f.writer.Write(p)
	f.size += int64(n)
	return n, err
}

// dropUnfinished takes back what a broken attempt wrote. Any of it that has
// been uploaded stays in the file, between two pieces, where nothing reads it.
func (f *dataFile) dropUnfinished() (err error) {
	if f.size > f.end {
		f.size, err = f.writer.Truncate(f.end)
		f.end = f.size
	}
	return err
}

// checkEmpty allows only the named folders, and the one that a file system keeps in the root of a volume.
func checkEmpty(ctx context.Context, store objects.Store, allowed ...string) error {
	entries, err := store.List(ctx)
	for _, e := range entries {
		// Another shard may be starting in the same place.
		if harmless := e.Unfinished() || e.Folder && (e.Name == "lost+found" || slices.Contains(allowed, e.Name)); !harmless {
			return fmt.Errorf("%s already has %q, and nothing is ever written over: choose a new or empty directory", store.Path(""), e.Name)
		}
	}
	return err
}

// claimName exists while a backup is being made.
const claimName = "in-progress"

// claim lets one of two commands that found a place empty go on. In a bucket their data files appear
// only at the end, when each would take some of the names, and both would fail.
func claim(ctx context.Context, store objects.Store, opts Options) (release func(), _ error) {
	err := store.Put(ctx, claimName, nil)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("another command is making a backup in %s: choose a new or empty directory", store.Path(""))
	}
	release = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), opts.Timeout)
		defer cancel()
		_ = store.Remove(ctx, claimName) // Only the manifest says whether there is a backup.
	}
	if err != nil {
		release()
	}
	return release, err
}
