package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

var patient = Options{Timeout: time.Minute, Patience: time.Minute}

func storeAt(t testing.TB, dir string) objects.Store {
	store, err := patient.open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// memoryFile fails every write if it has an error.
type memoryFile struct {
	objects.Writer
	content bytes.Buffer
	err     error
}

func (f *memoryFile) Write(p []byte) (int, error) {
	if f.err != nil {
		return 0, f.err
	}
	return f.content.Write(p)
}

func (f *memoryFile) Truncate(size int64) (int64, error) {
	f.content.Truncate(int(size))
	return size, nil
}

func TestAHungDestinationEndsTheBackup(t *testing.T) {
	node := pinValue(t, "100")
	in := &instant{cluster: &cluster{opts: patient}}
	m := &mark{sources: []*source{{BackupClient: node}, {BackupClient: node}}}
	hung := &memoryFile{err: &fs.PathError{Op: "write", Path: "data-00", Err: objects.ErrHung}}
	_, err := in.copyRange(t.Context(), m, &dataFile{writer: hung}, newMeter(0, new(Progress)))
	// With errPinsLost it would start again at a new instant.
	if !errors.Is(err, objects.ErrHung) || errors.Is(err, errPinsLost) {
		t.Errorf("got %v", err)
	}
}

func TestAFullFileIsFollowedByOneThatNoOtherShardNames(t *testing.T) {
	dir := t.TempDir()
	set := &fileSet{ctx: t.Context(), store: storeAt(t, dir), shard: Shard{1, 3}}
	f, err := set.create()
	for _, step := range []struct {
		end    int64
		number int
	}{{fileBytes - 1, 1}, {fileBytes, 4}, {fileBytes, 7}} {
		if err != nil {
			t.Fatal(err)
		}
		f.end = step.end
		if f, err = set.withRoom(f); err != nil || f.number != step.number {
			t.Fatalf("after %d bytes the file is %+v, want number %d: %v", step.end, f, step.number, err)
		}
	}
	err = set.discard()
	if left, _ := os.ReadDir(dir); len(left) > 0 || err != nil {
		t.Errorf("discarding them left %v: %v", left, err)
	}
}

func TestAManifestThatCannotBeSavedLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	// The manifest is written beside its place, and then renamed. That fails if a directory is there.
	if err := os.Mkdir(filepath.Join(dir, manifestName), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := (&Manifest{Pieces: []Piece{{}}}).save(t.Context(), storeAt(t, dir)); err == nil {
		t.Fatal("it was saved")
	}
	if left, err := os.ReadDir(dir); len(left) != 1 || !left[0].IsDir() || err != nil {
		t.Errorf("it left %v, and not just what was in its way: %v", left, err)
	}
}
