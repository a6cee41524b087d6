package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// slowFile keeps nothing, and takes the given time over each write, unless the test ends first.
type slowFile struct {
	File
	takes time.Duration
	ended <-chan struct{}
}

func (slowFile) Name() string { return "data-00" }

func (f slowFile) WriteAt(p []byte, _ int64) (int, error) {
	select {
	case <-time.After(f.takes):
	case <-f.ended:
	}
	return len(p), nil
}

func TestABackupWaitsForASlowDestinationAndNotForAHungOne(t *testing.T) {
	node := pinValue(t, "100")
	for _, c := range []struct {
		takes, patience time.Duration
		want            error
	}{
		{takes: 100 * time.Millisecond, patience: time.Minute},
		{takes: time.Minute, patience: 100 * time.Millisecond, want: errHung},
	} {
		in := &instant{cluster: &cluster{opts: Options{Timeout: 50 * time.Millisecond, Patience: c.patience}}}
		m := &mark{sources: []*source{{BackupClient: node}, {BackupClient: node}}}
		_, err := in.copyRange(t.Context(), m, &dataFile{File: slowFile{takes: c.takes, ended: t.Context().Done()}}, newMeter(0, new(Progress)))
		// With errPinsLost it would start again at a new instant.
		if !errors.Is(err, c.want) || errors.Is(err, errPinsLost) {
			t.Errorf("with writes of %v, got %v", c.takes, err)
		}
	}
}

func TestAManifestThatCannotBeSavedLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	// The manifest is written beside its place, and then renamed. That fails if a directory is there.
	if err := os.Mkdir(filepath.Join(dir, manifestName), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := (&Manifest{Pieces: []Piece{{}}}).save(dir); err == nil {
		t.Fatal("it was saved")
	}
	if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
		t.Errorf("it left %v: %v", left, err)
	}
}
