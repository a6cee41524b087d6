package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestWhichIDsABackupInFormat1MayHold(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(dir, os.DirFS("testdata/format-1")); err != nil {
		t.Fatal(err)
	}
	now := time.Now().Truncate(time.Second)
	began := now.Add(-time.Hour)
	for name, c := range map[string]struct{ modified, want time.Time }{
		"the manifest has kept its time": {began.Add(time.Minute), began.Add(time.Minute)},
		"an archiver has cleared it":     {time.Unix(1, 0), now},
		"it is from a clock ahead":       {now.Add(time.Hour), now},
	} {
		if err := os.Chtimes(filepath.Join(dir, manifestName), c.modified, c.modified); err != nil {
			t.Fatal(err)
		}
		if got := (&Manifest{Began: began}).finishedBy(t.Context(), storeAt(t, dir)); got.Before(c.want) || got.After(c.want.Add(batch.IDLifetime/2)) {
			t.Errorf("when %s: got %v, want %v", name, got, c.want)
		}
	}
}
