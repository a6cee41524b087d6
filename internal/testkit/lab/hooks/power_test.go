package hooks

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPowerLossDropsOnlyWhatIsUnsynced(t *testing.T) {
	none := func(int64) int64 { return 0 }
	most := func(n int64) int64 { return n - 1 }
	for _, c := range []struct {
		name  string
		sync  func(vfs.File) error
		below func(int64) int64
		want  string
	}{
		{"synced", vfs.File.Sync, none, "first"},
		{"data synced", vfs.File.SyncData, none, "first"},
		{"torn", vfs.File.Sync, most, "first secon"},
		{"never synced", func(vfs.File) error { return nil }, none, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			var cache pageCache
			disk, dir := cachedFS{vfs.Default, &cache}, t.TempDir()
			f, err := disk.Create(filepath.Join(dir, "old"), vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			write := func(text string) error { _, err := f.Write([]byte(text)); return err }
			path := filepath.Join(dir, "new")
			err = errors.Join(write("first"), c.sync(f), write(" second"), f.Close(), disk.Rename(filepath.Join(dir, "old"), path), cache.drop(dir, c.below))
			if got, readErr := os.ReadFile(path); err != nil || readErr != nil || string(got) != c.want {
				t.Errorf("the file holds %q (%v, %v), want %q", got, err, readErr, c.want)
			}
		})
	}
}

func TestPowerLossPutsBackUnsyncedSectors(t *testing.T) {
	var cache pageCache
	dir := t.TempDir()
	path := filepath.Join(dir, "log")
	f, err := cachedFS{vfs.Default, &cache}.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	write := func(text string, offset int64) error { _, err := f.WriteAt([]byte(text), offset); return err }
	blank := strings.Repeat(".", 2*sectorBytes)
	err = errors.Join(
		write(blank, 0), f.Sync(), write("kept", 0), f.SyncData(),
		write("lost", sectorBytes-2), write("lost again", sectorBytes), f.Close(),
		cache.drop(dir, func(int64) int64 { return 0 }))
	if got, readErr := os.ReadFile(path); err != nil || readErr != nil || string(got) != "kept"+blank[4:] {
		t.Errorf("the file holds %q (%v, %v)", got, err, readErr)
	}
}
