package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// A caller may remember a revision of any of these clusters, each of which uses 100,000 a second.
func TestEachRestoreStartsAboveTheRevisionsOfThoseBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reached := int64(7)
		take := func() *Manifest {
			return &Manifest{ID: "id", Began: time.Now(), Pieces: []Piece{{Exported: state.Exported{Revision: reached}}}}
		}
		serve := func(d time.Duration) {
			time.Sleep(d)
			reached += 100_000 * int64(d/time.Second)
		}
		restore := func(what string, m *Manifest) {
			start := m.Layout().Source.Revision
			if start <= reached || start < m.Pieces[0].Revision+revisionGap || start >= 1<<53 {
				t.Errorf("%s starts at %d, after revision %d", what, start, reached)
			}
			reached = start
			serve(time.Minute)
		}
		monday := take()
		serve(24 * time.Hour)
		tuesday := take()
		restore("the first restore", monday)
		restore("the same backup again", monday)
		restore("a later backup", tuesday)
		restore("an earlier backup", monday)
		young := take()
		restore("a backup of a cluster that was just restored", young)
		restore("that backup again", young)
	})
}

func TestTheCheckRefusesABackupThatNoClusterCanBeMadeFrom(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(dir, os.DirFS("testdata/format-2")); err != nil {
		t.Fatal(err)
	}
	m, err := loadManifest(t.Context(), storeAt(t, dir))
	if err != nil {
		t.Fatal(err)
	}
	m.Policies = append(m.Policies, placement.Policy{Prefix: []byte("a{1}/inside"), Regions: []string{"east"}})
	if err := errors.Join(os.Remove(filepath.Join(dir, manifestName)), m.save(t.Context(), storeAt(t, dir))); err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(t.Context(), dir, patient, new(Progress)); !errors.Is(err, ErrUnusable) || !errors.Is(err, placement.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
